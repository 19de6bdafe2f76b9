package backtrail.javaagent;

import static net.bytebuddy.matcher.ElementMatchers.named;

import io.opentelemetry.context.Context;
import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import java.util.List;
import net.bytebuddy.asm.Advice;

/** Hooks for the HTTP servers that have no servlets, and that give a response its trail before their handler runs. */
public final class ServersModule extends InstrumentationModule {
    /** The Java agent makes it. */
    public ServersModule() {
        super("backtrail-servers");
    }

    @Override
    public List<String> getAdditionalHelperClassNames() {
        return List.of(Hook.HOOKS);
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        String header = "ServersModule$HeaderAdvice";
        return List.of(
                Hook.onClass("sun.net.httpserver.ExchangeImpl", named("sendResponseHeaders"), header),
                Hook.onClass(
                        "org.eclipse.jetty.server.internal.HttpChannelState$ChannelResponse", named("write"), header),
                Hook.onClass(
                        "org.eclipse.jetty.server.internal.HttpChannelState$ChannelCallback",
                        named("succeeded"),
                        header),
                Hook.onClass(
                        "sun.net.httpserver.FixedLengthOutputStream", named("close"), "ServersModule$ShortAdvice"));
    }

    /** Runs just before a response's header is fixed. */
    public static final class HeaderAdvice {
        private HeaderAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter() {
            Hooks.RESTORE.accept(Context.current());
        }
    }

    /** The JDK's server drops this exception and closes the connection. */
    public static final class ShortAdvice {
        private ShortAdvice() {}

        @Advice.OnMethodExit(onThrowable = Throwable.class, suppress = Throwable.class)
        public static void onExit(@Advice.Thrown Throwable thrown) {
            if (thrown != null && String.valueOf(thrown.getMessage()).startsWith("insufficient bytes")) {
                Hooks.FAIL.accept(Context.current(), thrown.getMessage());
            }
        }
    }
}
