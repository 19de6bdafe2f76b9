package backtrail.javaagent;

import backtrail.internal.Ending;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.Headers;
import io.netty.util.AttributeKey;
import io.opentelemetry.context.Context;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The open requests of a server's HTTP/2 connection. The Java agent makes no span for them, so their failures would
 * fire nothing, and their callers would take the server for an outside API. Only the channel's thread uses it. Not for
 * applications.
 */
public final class NettyStreams {
    private static final AttributeKey<NettyStreams> KEY = AttributeKey.valueOf("backtrail streams");
    /** The Java agent traces these servers further in, as it does gRPC. */
    private static final List<String> TRACED = List.of("com.linecorp.armeria.", "com.twitter.finagle.");

    private final Map<Integer, NettyStream> open = new HashMap<>();
    private final boolean isTraced;
    private int lastId;

    private NettyStreams(Channel channel) {
        isTraced = channel.pipeline().toMap().values().stream()
                .anyMatch(handler -> TRACED.stream().anyMatch(handler.getClass().getName()::startsWith));
        NettyConnection connection = NettyConnection.on(channel);
        channel.closeFuture().addListener(closed -> open.values().forEach(stream -> stream.cut(connection.ending())));
    }

    private static NettyStreams on(Channel channel) {
        if (channel.attr(KEY).get() == null) {
            channel.attr(KEY).set(new NettyStreams(channel));
        }
        return channel.attr(KEY).get();
    }

    /** The request that upgrades a connection is answered in its first stream. */
    static void adopt(Channel channel, Context request, String method) {
        if (!on(channel).isTraced) {
            on(channel).open.put(1, new NettyStream(request, method));
        }
    }

    public static void onHeadersRead(ChannelHandlerContext at, int id, Headers<CharSequence, CharSequence, ?> headers) {
        boolean isGrpc = String.valueOf(headers.get("content-type")).startsWith("application/grpc");
        if (headers.contains(":method")
                && !isGrpc
                && at.channel().isOpen()
                && !on(at.channel()).isTraced
                && id > on(at.channel()).lastId) {
            on(at.channel()).lastId = id;
            on(at.channel()).open.computeIfAbsent(id, absent -> NettyStream.start(headers));
        }
    }

    public static void onHeadersWritten(
            ChannelHandlerContext at, int id, Headers<CharSequence, CharSequence, ?> headers, boolean isLast) {
        NettyStream stream = find(at, id, isLast);
        if (stream != null) {
            stream.respond(headers);
            stream.write(0, isLast);
        }
    }

    public static void onDataWritten(ChannelHandlerContext at, int id, int length, boolean isLast) {
        NettyStream stream = find(at, id, isLast);
        if (stream != null) {
            stream.write(length, isLast);
        }
    }

    public static void onReset(ChannelHandlerContext at, int id, boolean isByClient) {
        NettyStream stream = find(at, id, true);
        if (stream != null) {
            String closed = NettyConnection.on(at.channel()).ending();
            stream.cut(isByClient ? Ending.CLIENT : Objects.requireNonNullElse(closed, Ending.SERVER));
        }
    }

    private static NettyStream find(ChannelHandlerContext at, int id, boolean isLast) {
        if (!at.channel().hasAttr(KEY)) {
            return null;
        }
        return isLast ? on(at.channel()).open.remove(id) : on(at.channel()).open.get(id);
    }
}
