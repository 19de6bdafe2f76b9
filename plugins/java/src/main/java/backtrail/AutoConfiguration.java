package backtrail;

import backtrail.internal.Processor;
import backtrail.internal.Replies;
import backtrail.internal.TrailPropagator;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizer;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigProperties;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.ReadWriteSpan;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SdkTracerProviderBuilder;
import io.opentelemetry.sdk.trace.SpanProcessor;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Adds Backtrail to an SDK that configures itself: the Java agent's, or the Spring Boot starter's. */
final class AutoConfiguration {
    private static final String CAPTURE = "otel.instrumentation.http.client.capture-response-headers";

    /** The attributes of the headers that are captured for the plug-in alone. */
    private final Set<String> hidden = new HashSet<>();

    private Processor processor;
    private boolean needsExitHook;

    void customize(AutoConfigurationCustomizer sdk) {
        needsExitHook = Exit.removeStockHook(sdk);
        sdk.addPropertiesCustomizer(this::captureHeaders);
        sdk.addPropagatorCustomizer(
                (stock, config) -> stock instanceof W3CTraceContextPropagator ? new TrailPropagator() : stock);
        sdk.addSpanProcessorCustomizer((stock, config) -> exportsOtlp(stock) ? new UnlessDelivered(stock) : stock);
        sdk.addTracerProviderCustomizer(this::install);
    }

    void onBuilt(OpenTelemetrySdk sdk) {
        if (needsExitHook) {
            Exit.addHook(sdk, processor);
        }
    }

    private Map<String, String> captureHeaders(ConfigProperties config) {
        List<String> names = new ArrayList<>(config.getList(CAPTURE));
        for (String name : Replies.CAPTURED_HEADERS) {
            if (names.stream().noneMatch(name::equalsIgnoreCase)) {
                names.add(name);
                hidden.add(Replies.CAPTURED_PREFIX + name);
            }
        }
        return Map.of(CAPTURE, String.join(",", names));
    }

    private SdkTracerProviderBuilder install(SdkTracerProviderBuilder builder, ConfigProperties config) {
        processor = Processor.install(builder, Processor.Settings.read(config::getString, hidden));
        if (!config.getList("otel.propagators", List.of("tracecontext")).contains("tracecontext")) {
            processor.reportUnfit("OTEL_PROPAGATORS lacks tracecontext");
        }
        return builder;
    }

    private static boolean exportsOtlp(SpanProcessor processor) {
        return processor instanceof BatchSpanProcessor batches
                && batches.getSpanExporter().getClass().getSimpleName().matches("Otlp(Http|Grpc)SpanExporter");
    }

    /** Saves the stock exporter from sending the agent a copy of each span. */
    private record UnlessDelivered(SpanProcessor batches) implements SpanProcessor {
        @Override
        public void onEnd(ReadableSpan span) {
            if (!Processor.isDeliveredToEndpoint(span)) {
                batches.onEnd(span);
            }
        }

        @Override
        public boolean isEndRequired() {
            return true;
        }

        @Override
        public void onStart(Context context, ReadWriteSpan span) {}

        @Override
        public boolean isStartRequired() {
            return false;
        }

        @Override
        public CompletableResultCode forceFlush() {
            return batches.forceFlush();
        }

        @Override
        public CompletableResultCode shutdown() {
            return batches.shutdown();
        }
    }
}
