package backtrail.javaagent;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import io.opentelemetry.context.Scope;
import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;
import org.glassfish.grizzly.attributes.Attribute;
import org.glassfish.grizzly.filterchain.FilterChainContext;
import org.glassfish.grizzly.filterchain.FilterChainEvent;
import org.glassfish.grizzly.http.HttpServerFilter;

/** Shows {@link GrizzlyExchange} what passes through Grizzly's HTTP filter. */
public final class GrizzlyModule extends InstrumentationModule {
    private static final String SERVER = "org.glassfish.grizzly.http.HttpServerFilter";

    /** The Java agent makes it. */
    public GrizzlyModule() {
        super("backtrail-grizzly");
    }

    @Override
    public List<String> getAdditionalHelperClassNames() {
        return Stream.of("Hooks", "Bodies", "GrizzlyExchange")
                .map(Hook.PACKAGE::concat)
                .toList();
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        return List.of(
                Hook.onClass(SERVER, named("handleRead").and(takesArguments(1)), "GrizzlyModule$ReadAdvice"),
                Hook.onClass(
                        "org.glassfish.grizzly.http.io.OutputBuffer",
                        named("acknowledge"),
                        "GrizzlyModule$InterimAdvice"),
                Hook.onClass(SERVER, named("handleEvent"), "GrizzlyModule$EventAdvice"),
                Hook.onClass(
                        "org.glassfish.grizzly.http.HttpCodecFilter",
                        named("handleWrite"),
                        "GrizzlyModule$WriteAdvice"));
    }

    /** Runs around the stock advice, which begins a request's span. */
    public static final class ReadAdvice {
        private ReadAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static Scope onEnter(
                @Advice.Argument(0) FilterChainContext at,
                @Advice.FieldValue("httpRequestInProcessAttr") Attribute<?> reading) {
            return GrizzlyExchange.beforeRead(at, reading.get(at.getConnection()));
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class, suppress = Throwable.class)
        public static void onExit(@Advice.Argument(0) FilterChainContext at, @Advice.Enter Scope scope) {
            if (scope != null) {
                scope.close();
            }
            GrizzlyExchange.onRead(at);
        }
    }

    /** Runs before each write. */
    public static final class WriteAdvice {
        private WriteAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.Argument(0) FilterChainContext at) {
            GrizzlyExchange.onWrite(at);
        }
    }

    /** Runs around the sending of {@code 100 Continue}. */
    public static final class InterimAdvice {
        private InterimAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static Map<String, Object> onEnter(@Advice.FieldValue("ctx") FilterChainContext at) {
            return GrizzlyExchange.hide(at);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class, suppress = Throwable.class)
        public static void onExit(
                @Advice.FieldValue("ctx") FilterChainContext at, @Advice.Enter Map<String, Object> hidden) {
            for (Map.Entry<String, Object> each : hidden.entrySet()) {
                at.getAttributes().setAttribute(each.getKey(), each.getValue());
            }
        }
    }

    /** Runs as the filter hears that a handler is done. */
    public static final class EventAdvice {
        private EventAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(
                @Advice.Argument(0) FilterChainContext at, @Advice.Argument(1) FilterChainEvent event) {
            if (event.type() == HttpServerFilter.RESPONSE_COMPLETE_EVENT.type()) {
                GrizzlyExchange.onComplete(at);
            }
        }
    }
}
