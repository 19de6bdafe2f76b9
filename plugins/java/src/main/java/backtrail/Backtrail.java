package backtrail;

import backtrail.internal.Processor;
import backtrail.internal.Replies;
import backtrail.internal.TrailPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SdkTracerProviderBuilder;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Adds Backtrail to an SDK that is built by hand. An SDK that configures itself, like the Java agent's, needs none of
 * this.
 *
 * <pre>{@code
 * OpenTelemetrySdk.builder()
 *     .setTracerProvider(Backtrail.build(SdkTracerProvider.builder().setResource(resource)))
 *     .setPropagators(ContextPropagators.create(Backtrail.propagator()))
 *     .buildAndRegisterGlobal();
 * }</pre>
 */
public final class Backtrail {
    /** The header that carries a response's trail. */
    public static final String REPLY_HEADER = Replies.HEADER;

    private Backtrail() {}

    /**
     * Takes the place of the builder's own {@code build}. Call it once. The provider needs no exporter. It waits about
     * 2 s at most for the agent.
     */
    public static SdkTracerProvider build(SdkTracerProviderBuilder builder) {
        Function<String, String> setting = name ->
                System.getProperty(name, System.getenv(name.replace('.', '_').toUpperCase(Locale.ROOT)));
        Processor.install(builder, Processor.Settings.read(setting, Set.of())).doubtPropagator();
        return builder.build();
    }

    /** Takes the place of the W3C Trace Context propagator. */
    public static TextMapPropagator propagator() {
        return new TrailPropagator();
    }

    /**
     * The value of {@link #REPLY_HEADER}, if it needs one, for the response that the context's request is about to
     * begin.
     */
    public static Optional<String> replyTrail(Context request) {
        return Optional.of(Replies.respond(request, true)).filter(trail -> !trail.isEmpty());
    }

    /**
     * Records that the last call of the context's span has been answered. Call it before that span ends.
     *
     * @param trail the response's {@link #REPLY_HEADER}, or null
     * @param isProxied whether the response has a {@code via} or an {@code x-envoy-upstream-service-time} header
     */
    public static void replied(Context call, String trail, boolean isProxied) {
        Replies.replied(call, trail, isProxied);
    }
}
