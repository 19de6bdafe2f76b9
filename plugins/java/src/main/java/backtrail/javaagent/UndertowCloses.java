package backtrail.javaagent;

import static backtrail.javaagent.Reflection.call;
import static backtrail.javaagent.Reflection.field;

import backtrail.internal.Ending;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import java.util.Map;

/** Tells why Undertow closes a connection, which its request's span does not show. Not for applications. */
public final class UndertowCloses {
    /** It closes the connection only if a write has failed. */
    private static final String WRITER = "io.undertow.server.protocol.http.HttpResponseConduit";

    /** It closes the connection after a short body. */
    private static final String COUNTER = "io.undertow.conduits.AbstractFixedLengthStreamSinkConduit";

    private static final int MAX_FRAMES = 16;

    private UndertowCloses() {}

    public static void onClose(Object connection, boolean wasOpen) throws ReflectiveOperationException {
        Object exchange =
                field(connection, connection.getClass().getSimpleName().startsWith("Http2") ? "exchange" : "current");
        if (exchange != null && field(exchange, "attachments") instanceof Map<?, ?> attachments) {
            for (Object attached : attachments.values()) {
                if (attached instanceof Context request) {
                    report(request, exchange, wasOpen);
                }
            }
        }
    }

    private static void report(Context request, Object exchange, boolean wasOpen) throws ReflectiveOperationException {
        if (isCalledBy(WRITER)) {
            // A stopping worker closes each socket before it tells the connection, which till then seems open.
            boolean isStopping = (Boolean) call(call(call(exchange, "getConnection"), "getWorker"), "isShutdown");
            int status = (Integer) call(exchange, "getStatusCode");
            Hooks.ASK_AT_END.accept(request, () -> status);
            Hooks.ENDED.accept(request, !wasOpen ? Ending.UNKNOWN : isStopping ? Ending.SERVER : Ending.CLIENT);
        } else if (wasOpen && Span.current().getSpanContext().isValid()) {
            // A handler closes it, which may be another request's.
            Hooks.DROPPED.accept(request);
        } else if (!(Boolean) call(exchange, "isResponseComplete") && !isCalledBy(COUNTER)) {
            Hooks.ENDED.accept(request, Ending.UNKNOWN);
        }
    }

    private static boolean isCalledBy(String type) {
        return StackWalker.getInstance()
                .walk(frames -> frames.limit(MAX_FRAMES)
                        .anyMatch(frame -> frame.getClassName().equals(type)));
    }
}
