package backtrail.javaagent;

import static backtrail.javaagent.Reflection.call;
import static backtrail.javaagent.Reflection.field;

import backtrail.internal.Ending;
import io.opentelemetry.context.Context;
import java.net.SocketException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Compares the body of Helidon's HTTP/1 response with its {@code Content-Length}. Not for applications. */
public final class HelidonBodies {
    private static final int MAX_CAUSES = 16;

    private HelidonBodies() {}

    /** The handler gives its whole body at once. */
    public static void onSend(Object response, int length) throws ReflectiveOperationException {
        if (owed(response, length) > 0) {
            Hooks.FAIL.accept(Context.current(), Bodies.SHORT);
        }
    }

    /** A stream's write has thrown this. Only the peer can reset a socket, and either side can close one. */
    public static void onFailure(Throwable thrown) {
        Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSES)
                .filter(SocketException.class::isInstance)
                .findFirst()
                .ifPresent(cause ->
                        Hooks.ENDED.accept(Context.current(), Bodies.isReset(cause) ? Ending.CLIENT : Ending.UNKNOWN));
    }

    /** It is 0 for a response that has no stream. */
    static long owedByStream(Object response) throws ReflectiveOperationException {
        Object buffered = field(response, "outputStream");
        return buffered == null ? 0 : owed(response, (Long) field(field(buffered, "closingDelegate"), "bytesWritten"));
    }

    private static long owed(Object response, long written) throws ReflectiveOperationException {
        Object headers = call(response, "headers");
        long owed = ((OptionalLong) call(headers, "contentLength")).orElse(0) - written;
        if (owed <= 0) {
            return 0;
        }
        String method =
                call(call(field(response, "request"), "prologue"), "method").toString();
        String names = ((Map<?, ?>) call(headers, "toMap")).keySet().toString().toLowerCase(Locale.ROOT);
        return Bodies.isOwed(method, (Integer) call(call(response, "status"), "code"))
                        && Bodies.SENDFILE_HEADERS.stream().noneMatch(names::contains)
                ? owed
                : 0;
    }
}
