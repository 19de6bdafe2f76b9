package backtrail.javaagent;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import io.opentelemetry.context.Context;
import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import java.nio.channels.Channel;
import java.util.List;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;

/** Hooks for the HTTP servers that have no servlets, and that give a response its trail before their handler runs. */
public final class ServersModule extends InstrumentationModule {
    /** The Java agent makes it. */
    public ServersModule() {
        super("backtrail-servers");
    }

    @Override
    public List<String> getAdditionalHelperClassNames() {
        return Stream.of("Hooks", "Reflection", "Bodies", "UndertowCloses", "JettyWrites", "HelidonBodies")
                .map(Hook.PACKAGE::concat)
                .toList();
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        String header = "ServersModule$HeaderAdvice";
        return List.of(
                Hook.onClass(
                        "org.glassfish.jersey.server.internal.MappableExceptionWrapperInterceptor",
                        named("aroundWriteTo"),
                        "ServersModule$BodyAdvice"),
                Hook.onClass(
                        "org.eclipse.jetty.server.internal.HttpChannelState$ChannelResponse",
                        named("succeeded"),
                        "ServersModule$WrittenAdvice"),
                Hook.onClass(
                        "sun.net.httpserver.FixedLengthOutputStream",
                        named("write").or(isConstructor()),
                        "ServersModule$OwedAdvice"),
                Hook.onClass(
                        "org.eclipse.jetty.server.internal.HttpChannelState$ChannelResponse",
                        named("failed"),
                        "ServersModule$RefusedWriteAdvice"),
                Hook.onClass(
                        "org.eclipse.jetty.server.internal.HttpChannelState$ChannelResponse",
                        named("lockedFailWrite"),
                        "ServersModule$WriteFailureAdvice"),
                Hook.onClass(
                        "io.helidon.webserver.http1.Http1ServerResponse",
                        named("responseBuffer").and(takesArguments(3)),
                        "ServersModule$SendAdvice"),
                Hook.onClass(
                        "io.helidon.webserver.http1.Http1ServerResponse$BlockingOutputStream",
                        namedOneOf("write", "commit"),
                        "ServersModule$StreamAdvice"),
                Hook.onClass("sun.net.httpserver.ExchangeImpl", named("sendResponseHeaders"), header),
                Hook.onClass(
                        "org.eclipse.jetty.server.internal.HttpChannelState$ChannelResponse", named("write"), header),
                Hook.onClass(
                        "org.eclipse.jetty.server.internal.HttpChannelState$ChannelCallback",
                        named("succeeded"),
                        header),
                Hook.onClass("sun.net.httpserver.FixedLengthOutputStream", named("close"), "ServersModule$ShortAdvice"),
                Hook.onClass(
                        "io.undertow.server.AbstractServerConnection$CloseSetter",
                        named("handleEvent"),
                        "ServersModule$ClosedAdvice"),
                Hook.onClass("io.undertow.server.AbstractServerConnection", named("close"), "ServersModule$DropAdvice"),
                Hook.onClass(
                        "io.undertow.server.protocol.http2.Http2ServerConnection",
                        named("close"),
                        "ServersModule$DropAdvice"));
    }

    /** Jetty forgets why a write has failed, and would blame a handler that then gives up for its short body. */
    public static final class RefusedWriteAdvice {
        private RefusedWriteAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(
                @Advice.This Object response,
                @Advice.Argument(0) Throwable cause,
                @Advice.FieldValue("_writeCallback") Object writer)
                throws ReflectiveOperationException {
            JettyWrites.onRefusal(response, cause, writer != null);
        }
    }

    /** Runs as Jetty fails a request, whether or not a write is under way. */
    public static final class WriteFailureAdvice {
        private WriteFailureAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This Object response, @Advice.Argument(0) Throwable cause)
                throws ReflectiveOperationException {
            JettyWrites.onFailure(response, cause);
        }
    }

    /** Runs as the socket has taken one of Jetty's writes. */
    public static final class WrittenAdvice {
        private WrittenAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(
                @Advice.This Object response, @Advice.FieldValue("_contentBytesWritten") long written)
                throws ReflectiveOperationException {
            JettyWrites.onSuccess(response, written);
        }
    }

    /** Runs as the JDK's server begins a body that has a length, and at each write to it. */
    public static final class OwedAdvice {
        private OwedAdvice() {}

        @Advice.OnMethodExit(suppress = Throwable.class)
        public static void onExit(@Advice.FieldValue("remaining") long remaining) {
            Hooks.noteOwed(remaining);
        }
    }

    /** Runs as Helidon sends a body that it was given whole. */
    public static final class SendAdvice {
        private SendAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This Object response, @Advice.Argument(2) int length)
                throws ReflectiveOperationException {
            HelidonBodies.onSend(response, length);
        }
    }

    /** Runs in the stream of Helidon's response. */
    public static final class StreamAdvice {
        private StreamAdvice() {}

        @Advice.OnMethodExit(onThrowable = Throwable.class, suppress = Throwable.class)
        public static void onExit(@Advice.Thrown Throwable thrown) {
            if (thrown != null) {
                HelidonBodies.onFailure(thrown);
            }
        }
    }

    /** Jersey only logs what a body's writer throws once the response has begun. */
    public static final class BodyAdvice {
        private BodyAdvice() {}

        @Advice.OnMethodExit(onThrowable = Throwable.class, suppress = Throwable.class)
        public static void onExit(@Advice.Thrown Throwable thrown) {
            if (thrown != null) {
                Hooks.CAUGHT.accept(Context.current(), thrown);
            }
        }
    }

    /** If a handler closes its connection in place of an answer, Undertow's span has the status 200. */
    public static final class DropAdvice {
        private DropAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This Channel connection) throws ReflectiveOperationException {
            UndertowCloses.onClose(connection, connection.isOpen());
        }
    }

    /** Runs once Undertow's socket has closed, for whatever reason. Undertow then ends the exchange as usual. */
    public static final class ClosedAdvice {
        private ClosedAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.FieldValue("this$0") Object connection) throws ReflectiveOperationException {
            UndertowCloses.onClose(connection, false);
        }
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
