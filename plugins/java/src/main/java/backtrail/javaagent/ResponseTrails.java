package backtrail.javaagent;

import backtrail.internal.Replies;
import io.opentelemetry.context.Context;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseCustomizer;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseMutator;

/** Gives the responses of every HTTP server that the Java agent knows their trails. */
public final class ResponseTrails implements HttpServerResponseCustomizer {
    @Override
    public <R> void customize(Context request, R response, HttpServerResponseMutator<R> mutator) {
        String trail = Replies.prepare(request, () -> hasBegun(response));
        if (!trail.isEmpty()) {
            mutator.appendHeader(response, Replies.HEADER, trail);
        }
    }

    /**
     * Servlet containers and Undertow come here before the handler, and Netty as it writes. Any other response may not
     * have begun.
     */
    private static boolean hasBegun(Object response) {
        String type = response.getClass().getName();
        try {
            return Boolean.TRUE.equals(response.getClass()
                    .getMethod(type.startsWith("io.undertow.server.") ? "isResponseStarted" : "isCommitted")
                    .invoke(response));
        } catch (ReflectiveOperationException other) {
            return type.startsWith("io.netty.");
        }
    }
}
