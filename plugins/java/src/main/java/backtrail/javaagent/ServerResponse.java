package backtrail.javaagent;

import static backtrail.javaagent.Reflection.call;

import backtrail.internal.Replies;
import backtrail.internal.Response;
import io.opentelemetry.context.Context;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseMutator;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    private static final String STATE = "tracestate";

    private final Context request;
    private final R response;
    private final String type;
    private final HttpServerResponseMutator<R> mutator;
    private volatile boolean isHeaderFixed;

    ServerResponse(Context request, R response, HttpServerResponseMutator<R> mutator) {
        this.request = request;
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
            remove(Replies.HEADER);
        } catch (ReflectiveOperationException readOnly) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot change a response's headers", readOnly);
            return;
        }
        addTrail(own);
        if (Replies.mayHaveInjected(request)) {
            takeBackCall();
        }
    }

    private void takeBackCall() {
        try {
            if (header(STATE) instanceof String tracestate) {
                remove(STATE);
                Optional.of(Replies.takeBack(request, tracestate))
                        .filter(others -> !others.isEmpty())
                        .ifPresent(others -> mutator.appendHeader(response, STATE, others));
            }
        } catch (ReflectiveOperationException other) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot read a response's headers", other);
        }
    }

    private Object header(String name) throws ReflectiveOperationException {
        if (response instanceof Map<?, ?>) {
            return call(response, "getFirst", name);
        } else if (type.startsWith(ARMERIA)) {
            return Reflection.method(response, "get", CharSequence.class).invoke(response, name);
        } else if (isHelidon()) {
            return ((Optional<?>) callInHelidon("first", name)).orElse(null);
        }
        return call(headers(), type.startsWith(GRIZZLY) ? "getHeader" : isUndertow() ? "getFirst" : "get", name);
    }

    private void remove(String name) throws ReflectiveOperationException {
        if (response instanceof Map<?, ?> jdkHeaders) {
            jdkHeaders.remove(name);
        } else if (type.startsWith(ARMERIA)) {
            Reflection.method(response, "remove", CharSequence.class).invoke(response, name);
        } else if (isHelidon()) {
            callInHelidon("remove", name);
        } else {
            call(headers(), type.startsWith(GRIZZLY) ? "removeHeader" : "remove", name);
        }
    }

    private Object headers() throws ReflectiveOperationException {
        boolean isNetty = COMES_LAST.get(response.getClass()) && !type.startsWith(GRIZZLY);
        return call(response, isUndertow() ? "getResponseHeaders" : isNetty ? "headers" : "getHeaders");
    }

    private Object callInHelidon(String method, String header) throws ReflectiveOperationException {
        Method name = Class.forName(
                        "io.helidon.http.HeaderNames", true, response.getClass().getClassLoader())
                .getMethod("create", String.class);
        Object headers = call(response, "headers");
        return Reflection.method(headers, method, name.getReturnType()).invoke(headers, name.invoke(null, header));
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
