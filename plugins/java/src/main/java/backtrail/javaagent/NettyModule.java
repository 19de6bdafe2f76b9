package backtrail.javaagent;

import static io.opentelemetry.javaagent.extension.matcher.AgentElementMatchers.hasClassesNamed;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import java.util.List;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.matcher.ElementMatcher;

/** Shows {@link NettyConnection} what passes through Netty's pipelines, and leaves their handlers as they are. */
public final class NettyModule extends InstrumentationModule {
    private static final String CONTEXT = "io.netty.channel.AbstractChannelHandlerContext";
    private static final String GONE = "NettyModule$EndOfInputAdvice";
    private static final String READER = "io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder$FrameReadListener";
    private static final String WRITER = "io.netty.handler.codec.http2.DefaultHttp2FrameWriter";

    /** The Java agent makes it. */
    public NettyModule() {
        super("backtrail-netty");
    }

    @Override
    public ElementMatcher.Junction<ClassLoader> classLoaderMatcher() {
        // It came with Netty 4.1.
        return hasClassesNamed("io.netty.handler.codec.http.HttpUtil");
    }

    @Override
    public List<String> getAdditionalHelperClassNames() {
        return Stream.of(
                        "Hooks",
                        "Bodies",
                        "Reflection",
                        "ArmeriaEnds",
                        "NettyConnection",
                        "NettyConnection$1",
                        "NettyConnection$Exchange",
                        "NettyInterim",
                        "NettyStreams",
                        "NettyStream",
                        "NettyStream$Getter")
                .map(Hook.PACKAGE::concat)
                .toList();
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        return List.of(
                Hook.onClass(CONTEXT, named("fireChannelRead"), "NettyModule$ReadAdvice"),
                Hook.onClass(
                        CONTEXT,
                        namedOneOf("fireExceptionCaught", "fireUserEventTriggered"),
                        "NettyModule$EventAdvice"),
                Hook.onClass(CONTEXT, named("write").and(takesArguments(3)), "NettyModule$WriteAdvice"),
                Hook.onClass(CONTEXT, named("close").and(takesArguments(1)), "NettyModule$CloseAdvice"),
                Hook.onClass("io.netty.channel.nio.AbstractNioByteChannel$NioByteUnsafe", named("closeOnRead"), GONE),
                Hook.onClass(
                        "io.netty.channel.epoll.AbstractEpollChannel$AbstractEpollUnsafe",
                        named("shutdownInput"),
                        GONE),
                Hook.onClass(
                        "io.netty.channel.uring.AbstractIoUringChannel$AbstractUringUnsafe",
                        named("shutdownInput"),
                        GONE),
                Hook.onClass(
                        "io.netty.channel.AbstractChannel$AbstractUnsafe",
                        named("handleWriteError"),
                        "NettyModule$WriteErrorAdvice"),
                Hook.onClass(
                        "com.linecorp.armeria.common.FilteredHttpResponse",
                        isConstructor(),
                        "NettyModule$ArmeriaAdvice"),
                Hook.onClass(READER, named("onHeadersRead").and(takesArguments(8)), "NettyFrames$HeadersRead"),
                Hook.onClass(READER, named("onRstStreamRead"), "NettyFrames$Reset"),
                Hook.onClass(WRITER, named("writeHeadersInternal"), "NettyFrames$HeadersWritten"),
                Hook.onClass(WRITER, named("writeData"), "NettyFrames$DataWritten"),
                Hook.onClass(WRITER, named("writeRstStream"), "NettyFrames$Reset"));
    }

    /** Runs as a handler passes on what it has read. */
    public static final class ReadAdvice {
        private ReadAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This ChannelHandlerContext from, @Advice.Argument(0) Object message) {
            NettyConnection.onRead(from, message);
        }
    }

    /** Runs as a handler passes on an event or an exception. */
    public static final class EventAdvice {
        private EventAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This ChannelHandlerContext from, @Advice.Argument(0) Object event) {
            NettyConnection.onEvent(from, event);
        }
    }

    /** Runs as a handler passes on a write. */
    public static final class WriteAdvice {
        private WriteAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(0))
        @Advice.AssignReturned.AsScalar
        public static Object onEnter(@Advice.This ChannelHandlerContext from, @Advice.Argument(0) Object message)
                throws NoSuchMethodException {
            NettyConnection.onWrite(from, message);
            return NettyInterim.pass(from, message);
        }
    }

    /** The Java agent filters each response, with both the request's span and Armeria's context current. */
    public static final class ArmeriaAdvice {
        private ArmeriaAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.Origin Class<?> type) throws ReflectiveOperationException {
            ArmeriaEnds.watch(type.getClassLoader());
        }
    }

    /** Runs as the socket gives the end of its input. Netty then closes the channel past the pipeline. */
    public static final class EndOfInputAdvice {
        private EndOfInputAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This Channel.Unsafe socket) {
            NettyConnection.onPeerGone(socket.voidPromise().channel());
        }
    }

    /** Runs as a write fails. A file that cannot be read fails one too, so only the peer's reset counts. */
    public static final class WriteErrorAdvice {
        private WriteErrorAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This Channel.Unsafe socket, @Advice.Argument(0) Throwable cause) {
            if (Bodies.isReset(cause)) {
                NettyConnection.onPeerGone(socket.voidPromise().channel());
            }
        }
    }

    /** Runs as a handler passes on the wish to close. */
    public static final class CloseAdvice {
        private CloseAdvice() {}

        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.This ChannelHandlerContext from) {
            NettyConnection.onClose(from);
        }
    }
}
