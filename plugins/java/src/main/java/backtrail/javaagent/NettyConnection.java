package backtrail.javaagent;

import backtrail.internal.Ending;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FileRegion;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;

/**
 * A server's connection or HTTP/2 stream: how much of each response is written, and which side ended it. The stock span
 * shows neither. Not for applications.
 */
public final class NettyConnection {
    private static final AttributeKey<NettyConnection> KEY = AttributeKey.valueOf("backtrail");
    /** The stock handler keeps no more. */
    private static final int MAX_PIPELINED = 1000;

    private static final Set<String> FAREWELLS =
            Set.of("SslCloseCompletionEvent", "ChannelInputShutdownEvent", "DefaultHttp2ResetFrame");
    /** The stock handler passes each message on in its request's context. */
    private static final ClassValue<Boolean> IS_STOCK = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> handler) {
            return handler.getName().matches("io\\.opentelemetry\\.javaagent\\..*\\.HttpServer\\w*TracingHandler");
        }
    };

    private final Channel channel;
    /** Only the channel's thread uses it. */
    private final Deque<Exchange> unanswered = new ArrayDeque<>(2);

    /** The side that was first seen to end the connection, or null. */
    private volatile String closer;

    private NettyConnection(Channel channel) {
        this.channel = channel;
    }

    public static void onRead(ChannelHandlerContext from, Object message) {
        if (message instanceof HttpRequest request && isStock(from.handler())) {
            on(from.channel()).begin(request);
        }
    }

    private void begin(HttpRequest request) {
        // A pipeline may have two stock handlers.
        if (unanswered.isEmpty()
                || unanswered.getLast().request != Context.current() && unanswered.size() < MAX_PIPELINED) {
            Exchange exchange = new Exchange(request.method().name());
            unanswered.add(exchange);
            Hooks.ASK_AT_END.accept(exchange.request, exchange::reportEnd);
        }
    }

    /** Servers close the channel themselves when they learn of its client's leaving in one of these ways. */
    public static void onEvent(ChannelHandlerContext from, Object event) {
        // Only the pipeline's head, which passes on the socket's errors, is its own handler.
        if (of(from) != null
                && (event instanceof IOException && from.handler() == from
                        || FAREWELLS.contains(event.getClass().getSimpleName()))) {
            of(from).noteCloser(Ending.CLIENT);
        }
    }

    public static void onWrite(ChannelHandlerContext from, Object message) {
        NettyConnection connection = isStock(from.handler()) ? of(from) : null;
        if (connection != null && !connection.unanswered.isEmpty()) {
            connection.unanswered.element().write(message);
        }
    }

    public static void onClose(ChannelHandlerContext from) {
        if (of(from) != null) {
            of(from).noteCloser(Ending.SERVER);
        }
    }

    /** The socket has given the end of its input, or has refused a write. */
    public static void onPeerGone(Channel channel) {
        if (channel.hasAttr(KEY)) {
            on(channel).noteCloser(Ending.CLIENT);
        }
    }

    /** What happens to a channel that is closed already shows nothing. */
    private void noteCloser(String side) {
        if (closer == null && channel.isOpen()) {
            closer = side;
        }
    }

    static boolean isStock(ChannelHandler handler) {
        return IS_STOCK.get(handler.getClass());
    }

    static NettyConnection on(Channel channel) {
        if (channel.attr(KEY).get() == null) {
            channel.attr(KEY).set(new NettyConnection(channel));
        }
        return channel.attr(KEY).get();
    }

    /** Null for a channel that has served no request. */
    private static NettyConnection of(ChannelHandlerContext handler) {
        return handler.channel().hasAttr(KEY) ? handler.channel().attr(KEY).get() : null;
    }

    /** The {@link Ending} of a response that is not whole by now, or null while the connection is sound. */
    String ending() {
        if (closer != null || channel.isActive()) {
            return closer;
        }
        // An HTTP/2 stream ends with its connection.
        return channel.parent() != null
                        && channel.parent().hasAttr(KEY)
                        && Ending.CLIENT.equals(on(channel.parent()).closer)
                ? Ending.CLIENT
                : Ending.UNKNOWN;
    }

    private final class Exchange {
        final Context request = Context.current();

        private final String method;
        private int status;
        /** Negative if no length is owed, or the body cannot be counted. */
        private volatile long declared = -1;

        private volatile long written;

        private volatile boolean isWhole;

        Exchange(String method) {
            this.method = method;
        }

        void write(Object message) {
            if (message instanceof HttpResponse response) {
                if (response.status().code() == 101) {
                    upgrade(response);
                    return;
                }
                start(response);
            }
            if (message instanceof HttpContent part) {
                written += part.content().readableBytes();
            } else if (message instanceof ByteBuf bytes) {
                written += bytes.readableBytes();
            } else if (message instanceof FileRegion file) {
                written += file.count();
            } else if (!(message instanceof HttpResponse)) {
                declared = -1;
                if (FAREWELLS.contains(message.getClass().getSimpleName())) {
                    noteCloser(Ending.SERVER);
                }
            }
            boolean isLast = message instanceof LastHttpContent && status >= 200;
            isWhole |= ending() == null && (written == declared || isLast);
            if (isLast) {
                finish();
            }
        }

        private void start(HttpResponse response) {
            status = response.status().code();
            if (Bodies.isOwed(method, status)
                    && Bodies.SENDFILE_HEADERS.stream().noneMatch(response.headers()::contains)) {
                declared = HttpUtil.getContentLength(response, -1L);
                Hooks.OWES.accept(request, () -> declared - written);
            }
        }

        /** The stock span would end with the connection, as an error, or never. */
        private void upgrade(HttpResponse response) {
            unanswered.remove();
            if (response.headers().contains("upgrade", "h2c", true)) {
                NettyStreams.adopt(channel, request, method);
            } else {
                status = 101;
                isWhole = true;
                Span.fromContext(request)
                        .setAttribute("http.response.status_code", 101)
                        .end();
            }
        }

        private void finish() {
            unanswered.remove();
            if (written < declared && ending() == null) {
                Hooks.FAIL.accept(request, Bodies.SHORT);
            }
        }

        int reportEnd() {
            if (ending() != null) {
                Hooks.ENDED.accept(request, isWhole ? Ending.WHOLE : ending());
            }
            return status;
        }
    }
}
