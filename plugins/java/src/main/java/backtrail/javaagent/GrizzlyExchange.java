package backtrail.javaagent;

import backtrail.internal.Ending;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.glassfish.grizzly.CloseListener;
import org.glassfish.grizzly.CloseType;
import org.glassfish.grizzly.Closeable;
import org.glassfish.grizzly.Connection;
import org.glassfish.grizzly.filterchain.FilterChainContext;
import org.glassfish.grizzly.http.HttpContent;
import org.glassfish.grizzly.http.HttpPacket;
import org.glassfish.grizzly.http.HttpPacketParsing;
import org.glassfish.grizzly.http.HttpResponsePacket;

/** Follows a request of Grizzly's to the end of its body. The stock span ends with the header. Not for applications. */
public final class GrizzlyExchange implements CloseListener<Closeable, CloseType> {
    private static final String KEY = "backtrail";
    /** The Java agent keeps a connection's request and its context under names with this word. */
    private static final String STOCK = "GrizzlyStateStorage";

    private final Connection<?> connection;
    private final Context request;
    /** Null once the response has ended. */
    private volatile Runnable release;

    private volatile int status;
    /** Negative if no length is owed, or the body cannot be counted. */
    private volatile long declared = -1;

    private volatile long written;

    private GrizzlyExchange(Connection<?> connection, Context request) {
        this.connection = connection;
        this.request = request;
        release = Hooks.HOLD.apply(request);
        Hooks.ASK_AT_END.accept(request, () -> status);
        Hooks.OWES.accept(request, () -> declared - written);
    }

    /**
     * The stock advice would begin a span for each part of a body that comes once its response has begun. It begins
     * none inside the request's own context. Returns null for any other read.
     */
    public static Scope beforeRead(FilterChainContext at, Object reading) {
        boolean isBody = reading instanceof HttpPacketParsing packet && packet.isHeaderParsed();
        // A read that the handler does not make has attributes of its own, so the connection keeps that context.
        return isBody && at.getConnection().getAttributes().getAttribute(KEY) instanceof Context request
                ? request.makeCurrent()
                : null;
    }

    public static void onRead(FilterChainContext at) {
        GrizzlyExchange last = of(at);
        if ((last == null || last.release == null)
                && stockContext(at) instanceof Context request
                && (last == null || last.request != request)) {
            GrizzlyExchange exchange = new GrizzlyExchange(at.getConnection(), request);
            at.getAttributes().setAttribute(KEY, exchange);
            at.getConnection().getAttributes().setAttribute(KEY, request);
            at.getConnection().addCloseListener(exchange);
        }
    }

    /** Takes the request from the stock advice, which would end its span with {@code 100 Continue}. */
    public static Map<String, Object> hide(FilterChainContext at) {
        Map<String, Object> hidden = new HashMap<>();
        stockNames(at).forEach(name -> hidden.put(name, at.getAttributes().removeAttribute(name)));
        return hidden;
    }

    public static void onWrite(FilterChainContext at) {
        GrizzlyExchange exchange = of(at);
        if (exchange == null) {
            return;
        }
        if (!(at.getMessage() instanceof HttpPacket packet)) {
            // A file goes straight to the socket.
            exchange.declared = -1;
        } else if (packet.getHttpHeader() instanceof HttpResponsePacket response && !response.isAcknowledgement()) {
            exchange.write(response, packet);
        }
    }

    /** The handler is done. */
    public static void onComplete(FilterChainContext at) {
        GrizzlyExchange exchange = of(at);
        if (exchange != null) {
            exchange.end();
            // The stock span never ends if its connection has closed before the header.
            Span.fromContext(exchange.request).end();
        }
    }

    private static List<String> stockNames(FilterChainContext at) {
        return at.getAttributes().getAttributeNames().stream()
                .filter(name -> name.contains(STOCK))
                .toList();
    }

    private static Object stockContext(FilterChainContext at) {
        return stockNames(at).stream()
                .map(at.getAttributes()::getAttribute)
                .filter(Context.class::isInstance)
                .findAny()
                .orElse(null);
    }

    private static GrizzlyExchange of(FilterChainContext at) {
        return (GrizzlyExchange) at.getAttributes().getAttribute(KEY);
    }

    private void write(HttpResponsePacket response, HttpPacket packet) {
        if (!connection.isOpen()) {
            end();
            return;
        }
        if (status == 0) {
            status = response.getStatus();
            if (Bodies.isOwed(response.getRequest().getMethod().toString(), status)
                    && Bodies.SENDFILE_HEADERS.stream().noneMatch(response::containsHeader)) {
                declared = response.getContentLength();
            }
        }
        if (packet instanceof HttpContent part) {
            written += part.getContent().remaining();
        }
        if (status == 101 || written == declared || packet instanceof HttpContent part && part.isLast()) {
            end();
        }
    }

    @Override
    public void onClosed(Closeable closed, CloseType type) {
        end();
    }

    private synchronized void end() {
        if (release == null) {
            return;
        }
        connection.removeCloseListener(this);
        if (!connection.isOpen()) {
            boolean isClients = connection.getCloseReason().getType() == CloseType.REMOTELY;
            Hooks.ENDED.accept(request, isClients ? Ending.CLIENT : Ending.UNKNOWN);
            if (!isClients) {
                // A server that has stopped may never finish the request.
                Span.fromContext(request).end();
            }
        } else if (written < declared) {
            Hooks.FAIL.accept(request, Bodies.SHORT);
        }
        release.run();
        release = null;
    }
}
