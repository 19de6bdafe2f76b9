package backtrail.javaagent;

import static backtrail.javaagent.Reflection.call;

import backtrail.internal.Replies;
import backtrail.internal.Response;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseMutator;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.logging.Level;
import java.util.logging.Logger;

/** A server's own response. The plug-in's class loader cannot see its type, so it is asked by reflection. */
final class ServerResponse<R> implements Response {
    private static final String JETTY = "org.eclipse.jetty.server.internal.";
    private static final String ARMERIA = "com.linecorp.armeria.common.";
    private static final String GRIZZLY = "org.glassfish.grizzly.http.HttpResponsePacket";
    /** Whether a response's server hands it over after the handler, as its header leaves. Most do so before. */
    private static final ClassValue<Boolean> COMES_LAST = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            List<String> kinds = List.of(ARMERIA, GRIZZLY, "io.undertow.server.", "io.netty.handler.codec.http.");
            return Reflection.supertypes(type).anyMatch(each -> kinds.stream().anyMatch(each.getName()::startsWith));
        }
    };

    private final R response;
    private final String type;
    private final HttpServerResponseMutator<R> mutator;
    private volatile boolean isHeaderFixed;

    ServerResponse(R response, HttpServerResponseMutator<R> mutator) {
        this.response = response;
        this.type = response.getClass().getName();
        this.mutator = mutator;
    }

    /** Adds the trail. */
    void start(String trail) {
        if (COMES_LAST.get(response.getClass())) {
            replaceTrail(trail);
            return;
        }
        addTrail(trail);
        try {
            if (isHelidon()) {
                Runnable restore = () -> replaceTrail(trail);
                Reflection.method(response, "beforeSend", Runnable.class).invoke(response, restore);
            }
        } catch (ReflectiveOperationException other) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot watch a response's headers", other);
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
            removeTrail();
        } catch (ReflectiveOperationException readOnly) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot change a response's headers", readOnly);
            return;
        }
        addTrail(own);
    }

    private void removeTrail() throws ReflectiveOperationException {
        if (response instanceof Map<?, ?> jdkHeaders) {
            jdkHeaders.remove(Replies.HEADER);
        } else if (type.startsWith(ARMERIA)) {
            Reflection.method(response, "remove", CharSequence.class).invoke(response, Replies.HEADER);
        } else if (type.startsWith(GRIZZLY)) {
            call(call(response, "getHeaders"), "removeHeader", Replies.HEADER);
        } else if (isHelidon()) {
            Method name = Class.forName(
                            "io.helidon.http.HeaderNames",
                            true,
                            response.getClass().getClassLoader())
                    .getMethod("create", String.class);
            Object headers = call(response, "headers");
            Reflection.method(headers, "remove", name.getReturnType())
                    .invoke(headers, name.invoke(null, Replies.HEADER));
        } else {
            String getter = isUndertow()
                    ? "getResponseHeaders"
                    : COMES_LAST.get(response.getClass()) ? "headers" : "getHeaders";
            call(call(response, getter), "remove", Replies.HEADER);
        }
    }

    @Override
    public boolean hasBegun() {
        try {
            return Boolean.TRUE.equals(call(response, isUndertow() ? "isResponseStarted" : "isCommitted"));
        } catch (ReflectiveOperationException other) {
            return isHeaderFixed;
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
        return type.startsWith(JETTY)
                ? call(call(response, "getHeaders"), "get", "Content-Type")
                : call(response, "getContentType");
    }

    @Override
    public boolean isShort() {
        try {
            return new BodyEnd(response).isShort();
        } catch (ReflectiveOperationException other) {
            return false;
        }
    }

    @Override
    public String ending() {
        try {
            return new BodyEnd(response).ending();
        } catch (ReflectiveOperationException other) {
            return null;
        }
    }

    @Override
    public OptionalInt statusAtCut() {
        try {
            return new BodyEnd(response).statusAtCut();
        } catch (ReflectiveOperationException other) {
            return OptionalInt.empty();
        }
    }

    @Override
    public long owed() {
        try {
            return new BodyEnd(response).owed();
        } catch (ReflectiveOperationException other) {
            return 0;
        }
    }

    @Override
    public OptionalInt status() {
        try {
            // Tomcat sets 500 after a failed write, whatever it had sent.
            return call(response, "getErrorException") != null
                    ? OptionalInt.empty()
                    : OptionalInt.of((Integer) call(response, "getStatus"));
        } catch (ReflectiveOperationException other) {
            return OptionalInt.empty();
        }
    }

    private boolean isHelidon() {
        return type.startsWith("io.helidon.webserver.");
    }

    private boolean isUndertow() {
        return type.startsWith("io.undertow.server.");
    }
}
