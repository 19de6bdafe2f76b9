package backtrail.javaagent;

import static backtrail.javaagent.Reflection.call;
import static backtrail.javaagent.Reflection.field;

import backtrail.internal.Ending;
import io.netty.channel.Channel;
import io.opentelemetry.context.Context;
import java.io.IOException;
import java.util.Objects;

/** Asks Armeria's log how a response has ended. Not for applications. */
public final class ArmeriaEnds {
    private ArmeriaEnds() {}

    public static void watch(ClassLoader armeria) throws ReflectiveOperationException {
        Object served = Class.forName("com.linecorp.armeria.server.ServiceRequestContext", true, armeria)
                .getMethod("currentOrNull")
                .invoke(null);
        Context request = Context.current();
        if (served != null) {
            Object log = call(call(served, "log"), "partial");
            NettyConnection connection = NettyConnection.on((Channel) call(log, "channel"));
            Hooks.ASK_AT_END.accept(request, () -> reportEnd(request, served, log, connection));
            Hooks.OWES.accept(request, () -> owed(served, log));
        }
    }

    /** Runs as the span ends. */
    private static int reportEnd(Context request, Object served, Object log, NettyConnection connection) {
        try {
            Object cause = call(log, "responseCause");
            if (cause == null && owed(served, log) > 0) {
                Hooks.FAIL.accept(request, Bodies.SHORT);
            } else if (cause instanceof IOException
                    || cause != null && cause.getClass().getSimpleName().startsWith("Closed")) {
                reportClose(request, served, cause, connection.ending());
                // The log has a 500 for a request that was cancelled before its response.
                if ((connection.ending() != null || cause == call(served, "cancellationCause"))
                        && call(log, "responseFirstBytesTransferredTimeNanos") == null) {
                    return 0;
                }
            }
            return (Integer) call(call(call(log, "responseHeaders"), "status"), "code");
        } catch (ReflectiveOperationException otherVersion) {
            return -1;
        }
    }

    /** A callee's closed connection has the same exceptions, but neither cancels the request nor closes its channel. */
    private static void reportClose(Context request, Object served, Object cause, String closed)
            throws ReflectiveOperationException {
        if (cause == call(served, "cancellationCause") && cause.toString().contains("received a RST_STREAM")) {
            Hooks.ENDED.accept(request, Ending.CLIENT);
        } else if (closed != null
                || cause == call(served, "cancellationCause")
                || cause.getClass().getSimpleName().equals("ClosedStreamException")) {
            Hooks.ENDED.accept(request, Objects.requireNonNullElse(closed, Ending.UNKNOWN));
        }
    }

    private static long owed(Object served, Object log) {
        try {
            Object headers = call(log, "responseHeaders");
            // The log tells its count only once the response has ended.
            long owed = (Long) call(headers, "contentLength") - (Long) field(call(served, "log"), "responseLength");
            return owed > 0
                            && Bodies.isOwed(
                                    call(served, "method").toString(), (Integer) call(call(headers, "status"), "code"))
                            && Bodies.SENDFILE_HEADERS.stream()
                                    .noneMatch(call(headers, "names").toString()::contains)
                    ? owed
                    : 0;
        } catch (ReflectiveOperationException otherVersion) {
            return 0;
        }
    }
}
