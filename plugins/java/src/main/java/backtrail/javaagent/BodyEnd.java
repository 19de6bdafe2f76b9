package backtrail.javaagent;

import static backtrail.javaagent.Reflection.call;
import static backtrail.javaagent.Reflection.field;

import backtrail.internal.Ending;
import java.util.OptionalInt;

/** How the body of a server's own response has ended. */
record BodyEnd(Object response) {
    private static final String TOMCAT = "org.apache.coyote.Response";
    private static final String JETTY = "org.eclipse.jetty.server.internal.HttpChannelState$ChannelResponse";
    private static final String HELIDON = "io.helidon.webserver.http1.Http1ServerResponse";
    private static final String UNDERTOW = "io.undertow.server.HttpServerExchange";

    /** Whether it has ended before its {@code Content-Length} while its client waited. */
    boolean isShort() throws ReflectiveOperationException {
        return owed() > 0 && !(response.getClass().getName().equals(TOMCAT) && mayHoldRest());
    }

    /** How many bytes of its {@code Content-Length} it has yet to send. */
    long owed() throws ReflectiveOperationException {
        return switch (response.getClass().getName()) {
            case TOMCAT -> owedInTomcat();
            case UNDERTOW -> owedInUndertow();
            case JETTY -> owedInJetty();
            case HELIDON -> HelidonBodies.owedByStream(response);
            default -> 0;
        };
    }

    /**
     * Its {@link Ending}, or null. A write to a connection that a stopping server has closed fails just as if the
     * client had left, so a stop leaves the side unknown.
     */
    String ending() throws ReflectiveOperationException {
        return switch (response.getClass().getName()) {
            case TOMCAT -> endingInTomcat();
            case UNDERTOW -> isResetInUndertow() ? Ending.CLIENT : null;
            case JETTY -> endingInJetty();
            default -> null;
        };
    }

    OptionalInt statusAtCut() throws ReflectiveOperationException {
        return response.getClass().getName().equals(JETTY)
                        && noteInJetty(JettyWrites.STATUS_AT_CUT) instanceof Integer status
                ? OptionalInt.of(status)
                : OptionalInt.empty();
    }

    private String endingInTomcat() throws ReflectiveOperationException {
        Object processor = field(response, "hook");
        Object socket = processor == null ? null : field(processor, "socketWrapper");
        if (socket == null) {
            return null;
        }
        boolean isStopped =
                (Boolean) call(socket, "isClosed") && !(Boolean) call(field(socket, "endpoint"), "isRunning");
        if (!isStopped && !isResetInTomcat(processor)) {
            return null;
        }
        long declared = (Long) call(response, "getContentLengthLong");
        boolean isWhole = (Boolean) call(response, "isCommitted")
                && call(response, "getErrorException") == null
                && (!hasBodyInTomcat()
                        || declared >= 0 && (Long) call(response, "getContentWritten") >= declared
                        || (Boolean) call(servletResponse(), "isClosed"));
        // Tomcat resets the streams of any HTTP/2 connection that ends, as if their client had.
        return isWhole ? Ending.WHOLE : isStopped || hasLostHttp2(processor) ? Ending.UNKNOWN : Ending.CLIENT;
    }

    private static boolean isResetInTomcat(Object processor) throws ReflectiveOperationException {
        return processor.getClass().getSimpleName().equals("StreamProcessor")
                && field(field(field(processor, "stream"), "state"), "state")
                        .toString()
                        .equals("CLOSED_RST_RX");
    }

    private static boolean hasLostHttp2(Object processor) throws ReflectiveOperationException {
        return field(field(processor, "handler"), "connectionState").toString().equals("CLOSED");
    }

    private String endingInJetty() throws ReflectiveOperationException {
        Object connection = call(call(response, "getRequest"), "getConnectionMetaData");
        boolean isRunning = (Boolean) call(call(connection, "getConnector"), "isRunning");
        if (isRunning && statusAtCut().isEmpty()) {
            return null;
        }
        return noteInJetty(JettyWrites.WHOLE) != null ? Ending.WHOLE : isRunning ? Ending.CLIENT : Ending.UNKNOWN;
    }

    private Object noteInJetty(String name) throws ReflectiveOperationException {
        return call(call(response, "getRequest"), "getAttribute", name);
    }

    private long owedInTomcat() throws ReflectiveOperationException {
        long owed = (Long) call(response, "getContentLengthLong") - (Long) call(response, "getContentWritten");
        return owed > 0 && isOwedInTomcat() ? owed : 0;
    }

    private boolean isOwedInTomcat() throws ReflectiveOperationException {
        for (String header : Bodies.SENDFILE_HEADERS) {
            if ((Boolean) call(response, "containsHeader", header)) {
                return false;
            }
        }
        Object request = call(response, "getRequest");
        boolean hasClientLeft = call(response, "getErrorException") != null;
        return hasBodyInTomcat()
                && !hasClientLeft
                && call(request, "getAttribute", "org.apache.tomcat.sendfile.filename") == null;
    }

    private boolean hasBodyInTomcat() throws ReflectiveOperationException {
        return Bodies.isOwed(
                call(call(response, "getRequest"), "method").toString(), (Integer) call(response, "getStatus"));
    }

    /**
     * An asynchronous request ends before the servlet's buffer is emptied. That counts a writer's characters as bytes.
     */
    private boolean mayHoldRest() throws ReflectiveOperationException {
        return (Long) call(servletResponse(), "getContentWritten") >= (Long) call(response, "getContentLengthLong")
                || (Boolean) field(servletResponse(), "usingWriter");
    }

    private Object servletResponse() throws ReflectiveOperationException {
        return response.getClass().getMethod("getNote", int.class).invoke(response, 1);
    }

    private long owedInUndertow() throws ReflectiveOperationException {
        Object headers = call(response, "getResponseHeaders");
        long owed = (Long) call(response, "getResponseContentLength") - (Long) call(response, "getResponseBytesSent");
        // The length of a body that Undertow has compressed need not be the count of what it was given.
        return owed > 0
                        && isOwed(call(response, "getRequestMethod"), call(response, "getStatusCode"), headers)
                        && !(Boolean) call(headers, "contains", "content-encoding")
                ? owed
                : 0;
    }

    /** Whether the client has reset its HTTP/2 stream. {@link UndertowCloses} sees an HTTP/1 client leave. */
    private boolean isResetInUndertow() throws ReflectiveOperationException {
        Object connection = call(response, "getConnection");
        return connection.getClass().getSimpleName().startsWith("Http2")
                && (Boolean) field(field(connection, "responseChannel"), "broken");
    }

    private long owedInJetty() throws ReflectiveOperationException {
        Object headers = call(response, "getHeaders");
        long owed = (Long) call(headers, "getLongField", "content-length")
                - (Long) call(response, "getContentBytesWritten");
        return owed > 0 && isOwed(call(call(response, "getRequest"), "getMethod"), call(response, "getStatus"), headers)
                ? owed
                : 0;
    }

    private static boolean isOwed(Object method, Object status, Object headers) throws ReflectiveOperationException {
        for (String header : Bodies.SENDFILE_HEADERS) {
            if ((Boolean) call(headers, "contains", header)) {
                return false;
            }
        }
        return Bodies.isOwed(method.toString(), (Integer) status);
    }
}
