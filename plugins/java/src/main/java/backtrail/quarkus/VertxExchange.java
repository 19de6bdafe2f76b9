package backtrail.quarkus;

import backtrail.internal.Ending;
import backtrail.internal.Replies;
import backtrail.internal.Response;
import backtrail.javaagent.Bodies;
import io.opentelemetry.context.Context;
import io.vertx.core.VertxException;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.StreamResetException;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.util.OptionalInt;

/** How much of a response is written, and which side ended it. Quarkus's span shows neither. */
final class VertxExchange implements Response {
    private static final String KEY = "backtrail";

    private final Context request = Context.current();
    private final HttpServerResponse response;
    private final String method;
    /** May be null. */
    private final Closer closer;

    private volatile int status;
    /** Negative if no length is owed. */
    private volatile long declared = -1;

    private volatile boolean wasReset;
    /** The side to blame for a failure amid the body, or null. */
    private volatile String brokenBy;

    private VertxExchange(RoutingContext at) {
        response = at.response();
        method = at.request().method().name();
        closer = Closer.of(at.request().connection());
    }

    static void watchAll(Object router) {
        Route all = ((Router) router).route().order(Integer.MIN_VALUE);
        all.handler(at -> {
            watch(at);
            at.next();
        });
        all.failureHandler(at -> {
            if (at.data().get(KEY) instanceof VertxExchange exchange) {
                exchange.noteFailure(at.failure());
            }
            at.next();
        });
    }

    private static void watch(RoutingContext at) {
        // A request that is rerouted comes here again, and has lost its handlers for the header's end.
        VertxExchange exchange = (VertxExchange) at.data().computeIfAbsent(KEY, key -> new VertxExchange(at));
        Replies.prepare(exchange.request, exchange);
        at.addHeadersEndHandler(nothing -> exchange.begin());
        at.addEndHandler(end -> exchange.wasReset |= end.cause() instanceof StreamResetException);
    }

    /** Quarkus ends such a response as if it were whole. The cause may be null. */
    private void noteFailure(Throwable cause) {
        if (hasBegun() && !response.ended()) {
            // A write to a client that has left fails in these ways too.
            brokenBy = cause instanceof IOException || cause instanceof VertxException ? Ending.UNKNOWN : Ending.SERVER;
        }
    }

    private void begin() {
        // A handler may have copied a callee's trail.
        response.headers().remove(Replies.HEADER);
        String trail = Replies.prepare(request, this);
        if (!trail.isEmpty()) {
            response.headers().set(Replies.HEADER, trail);
        }
        status = response.getStatusCode();
        String length = response.headers().get("content-length");
        if (length != null
                && length.matches("\\d{1,18}")
                && Bodies.isOwed(method, status)
                && Bodies.SENDFILE_HEADERS.stream().noneMatch(response.headers()::contains)) {
            declared = Long.parseLong(length);
        }
    }

    @Override
    public boolean hasBegun() {
        return status != 0;
    }

    @Override
    public boolean isShort() {
        return response.ended() && owed() > 0;
    }

    @Override
    public long owed() {
        return declared < 0 ? 0 : declared - response.bytesWritten();
    }

    @Override
    public OptionalInt statusAtCut() {
        return OptionalInt.of(status);
    }

    @Override
    public String ending() {
        String side = wasReset ? Ending.CLIENT : closer == null ? null : closer.ending();
        side = side == null ? brokenBy : side;
        if (side == null) {
            return response.ended() ? null : Ending.UNKNOWN;
        }
        return declared >= 0 && owed() == 0 ? Ending.WHOLE : side;
    }
}
