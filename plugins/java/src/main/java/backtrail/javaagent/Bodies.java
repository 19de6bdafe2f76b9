package backtrail.javaagent;

import java.util.List;

/** Which responses owe the body that their {@code Content-Length} gives. Not for applications. */
public final class Bodies {
    static final String SHORT = "the response ended before its Content-Length";
    /** With one of these headers, a proxy supplies the body. */
    public static final List<String> SENDFILE_HEADERS =
            List.of("x-accel-redirect", "x-sendfile", "x-lighttpd-send-file");

    private Bodies() {}

    /** Whether a socket's error shows that its peer has gone. */
    public static boolean isReset(Throwable error) {
        return String.valueOf(error.getMessage()).matches(".*(Broken pipe|Connection reset).*");
    }

    public static boolean isOwed(String method, int status) {
        return status >= 200 && status != 204 && status != 205 && status != 304 && !method.equals("HEAD");
    }
}
