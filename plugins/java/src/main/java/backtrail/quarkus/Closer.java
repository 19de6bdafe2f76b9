package backtrail.quarkus;

import backtrail.internal.Ending;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.vertx.core.http.HttpConnection;
import java.io.IOException;

/** Notes which side ends a connection. It lies next to Vert.x's own handler, so it sees every close of the server's. */
final class Closer extends ChannelDuplexHandler {
    private static final String VERTX_HANDLER = "handler";

    private final Channel channel;
    private volatile String side;

    private Closer(Channel channel) {
        this.channel = channel;
    }

    /** Returns null for a connection that has no such pipeline, as in a serverless function. */
    static Closer of(HttpConnection connection) {
        try {
            // The class that declares it has another name in each major version of Vert.x.
            Channel channel =
                    (Channel) connection.getClass().getMethod("channel").invoke(connection);
            Closer closer = channel.pipeline().get(Closer.class);
            if (closer == null) {
                closer = new Closer(channel);
                channel.pipeline().addBefore(VERTX_HANDLER, null, closer);
            }
            return closer;
        } catch (ReflectiveOperationException | RuntimeException misfit) {
            return null;
        }
    }

    @Override
    public void close(ChannelHandlerContext at, ChannelPromise promise) {
        note(Ending.SERVER);
        at.close(promise);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext at, Throwable error) {
        if (error instanceof IOException) {
            note(Ending.CLIENT);
        }
        at.fireExceptionCaught(error);
    }

    private void note(String first) {
        if (side == null && channel.isOpen()) {
            side = first;
        }
    }

    /** Null while the connection is sound. */
    String ending() {
        if (side != null || channel.isActive()) {
            return side;
        }
        // Netty closes a socket past its pipeline only at the end of its input, for a refused write, or as it stops.
        return channel.eventLoop().isShuttingDown() ? Ending.UNKNOWN : Ending.CLIENT;
    }
}
