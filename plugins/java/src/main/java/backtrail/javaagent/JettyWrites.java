package backtrail.javaagent;

import static backtrail.javaagent.Reflection.call;

import java.io.EOFException;
import java.io.IOException;

/** Keeps in a request's attributes how Jetty's writes have gone, which Jetty forgets. Not for applications. */
public final class JettyWrites {
    /** It is set once the socket has taken the whole response. */
    static final String WHOLE = "backtrail.whole";
    /** The response's status as its connection was found closed, or 0 for none. */
    static final String STATUS_AT_CUT = "backtrail.statusAtCut";

    private JettyWrites() {}

    public static void onSuccess(Object response, long written) throws ReflectiveOperationException {
        if ((Boolean) call(response, "hasLastWrite")
                || written == (Long) call(call(response, "getHeaders"), "getLongField", "content-length")) {
            // Jetty also reports success for a write that a closed connection has cancelled.
            if (call(call(response, "getRequest"), "getAttribute", STATUS_AT_CUT) == null) {
                set(response, WHOLE, true);
            }
        }
    }

    /**
     * The connection has refused a write. That can come before Jetty tells the request, and Jetty has not yet wrapped
     * the cause in an {@link EOFException} then. A write that Jetty has cancelled is not awaited, and shows nothing.
     */
    public static void onRefusal(Object response, Throwable cause, boolean isAwaited)
            throws ReflectiveOperationException {
        if (isAwaited && cause instanceof IOException) {
            noteCut(response);
        }
    }

    /** Jetty fails a request. The cause may also be a time limit, or the handler's own. */
    public static void onFailure(Object response, Throwable cause) throws ReflectiveOperationException {
        if (cause instanceof EOFException) {
            noteCut(response);
        }
    }

    private static void noteCut(Object response) throws ReflectiveOperationException {
        // Jetty answers a closed connection with a 500 of its own.
        if (!response.getClass().getSimpleName().equals("ErrorResponse")) {
            int status = (Integer) call(response, "getStatus");
            if (status >= 500 || call(call(response, "getRequest"), "getAttribute", STATUS_AT_CUT) == null) {
                set(response, STATUS_AT_CUT, (Boolean) call(response, "isCommitted") ? status : 0);
            }
        }
    }

    private static void set(Object response, String name, Object value) throws ReflectiveOperationException {
        Object request = call(response, "getRequest");
        Reflection.method(request, "setAttribute", String.class, Object.class).invoke(request, name, value);
    }
}
