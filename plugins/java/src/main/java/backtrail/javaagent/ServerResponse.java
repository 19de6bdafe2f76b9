package backtrail.javaagent;

import backtrail.internal.Replies;
import backtrail.internal.Response;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseMutator;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;

/** A server's own response. The plug-in's class loader cannot see its type, so it is asked by reflection. */
final class ServerResponse<R> implements Response {
    private static final String TOMCAT = "org.apache.coyote.Response";
    /** With one of these headers, a proxy supplies the body. */
    private static final List<String> SENDFILE_HEADERS =
            List.of("X-Accel-Redirect", "X-Sendfile", "X-Lighttpd-Send-File");

    private final R response;
    private final String type;
    private final HttpServerResponseMutator<R> mutator;
    private volatile boolean isHeaderFixed;

    ServerResponse(R response, HttpServerResponseMutator<R> mutator) {
        this.response = response;
        this.type = response.getClass().getName();
        this.mutator = mutator;
    }

    /** Adds the trail. Undertow comes here after the handler, as the header leaves. */
    void start(String trail) {
        if (isUndertow()) {
            replaceTrail(trail);
        } else {
            addTrail(trail);
        }
    }

    private void addTrail(String trail) {
        if (!trail.isEmpty()) {
            mutator.appendHeader(response, Replies.HEADER, trail);
        }
    }

    @Override
    public void replaceTrail(String own) {
        if (isHeaderFixed) {
            return;
        }
        isHeaderFixed = true;
        try {
            // The JDK's server gives only the headers.
            Object headers = response instanceof Map
                    ? response
                    : call(response, isUndertow() ? "getResponseHeaders" : "getHeaders");
            if (headers instanceof Map<?, ?> map) {
                map.remove(Replies.HEADER);
            } else {
                call(headers, "remove", Replies.HEADER);
            }
            addTrail(own);
        } catch (ReflectiveOperationException readOnly) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot change a response's headers", readOnly);
        }
    }

    /** Netty makes this object as it writes, and most other servers before their handler. */
    @Override
    public boolean hasBegun() {
        try {
            return Boolean.TRUE.equals(call(response, isUndertow() ? "isResponseStarted" : "isCommitted"));
        } catch (ReflectiveOperationException other) {
            return isHeaderFixed || type.startsWith("io.netty.");
        }
    }

    @Override
    public boolean isEventStream() {
        try {
            return String.valueOf(contentType()).startsWith("text/event-stream");
        } catch (ReflectiveOperationException other) {
            return false;
        }
    }

    private Object contentType() throws ReflectiveOperationException {
        if (isUndertow()) {
            return call(call(response, "getResponseHeaders"), "getFirst", "Content-Type");
        }
        return type.startsWith("org.eclipse.jetty.server.internal.")
                ? call(call(response, "getHeaders"), "get", "Content-Type")
                : call(response, "getContentType");
    }

    /** Only Tomcat is asked. Jetty fails such a response itself. */
    @Override
    public boolean isShort() {
        try {
            long declared = type.equals(TOMCAT) ? (Long) call(response, "getContentLengthLong") : 0;
            return declared > 0
                    && (Long) call(response, "getContentWritten") < declared
                    && owesBody()
                    && !mayHoldRest(declared);
        } catch (ReflectiveOperationException other) {
            return false;
        }
    }

    private boolean owesBody() throws ReflectiveOperationException {
        for (String header : SENDFILE_HEADERS) {
            if ((Boolean) call(response, "containsHeader", header)) {
                return false;
            }
        }
        Object request = call(response, "getRequest");
        int status = (Integer) call(response, "getStatus");
        boolean hasClientLeft = call(response, "getErrorException") != null;
        return status >= 200
                && status != 204
                && status != 205
                && status != 304
                && !hasClientLeft
                && !call(request, "method").toString().equals("HEAD")
                && call(request, "getAttribute", "org.apache.tomcat.sendfile.filename") == null;
    }

    /**
     * An asynchronous request ends before the servlet's buffer is emptied. That counts a writer's characters as bytes.
     */
    private boolean mayHoldRest(long declared) throws ReflectiveOperationException {
        Object servlets = response.getClass().getMethod("getNote", int.class).invoke(response, 1);
        Field usesWriter = servlets.getClass().getDeclaredField("usingWriter");
        return (Long) call(servlets, "getContentWritten") >= declared
                || !usesWriter.trySetAccessible()
                || usesWriter.getBoolean(servlets);
    }

    private boolean isUndertow() {
        return type.startsWith("io.undertow.server.");
    }

    private static Object call(Object target, String method) throws ReflectiveOperationException {
        return target.getClass().getMethod(method).invoke(target);
    }

    private static Object call(Object target, String method, String argument) throws ReflectiveOperationException {
        return target.getClass().getMethod(method, String.class).invoke(target, argument);
    }
}
