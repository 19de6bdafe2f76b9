package backtrail.javaagent;

import backtrail.internal.Replies;
import io.opentelemetry.context.Context;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseCustomizer;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseMutator;

/** Gives the responses of every HTTP server that the Java agent knows their trails. */
public final class ResponseTrails implements HttpServerResponseCustomizer {
    @Override
    public <R> void customize(Context request, R response, HttpServerResponseMutator<R> mutator) {
        // Grizzly's interim response has no context.
        if (request == null) {
            return;
        }
        ServerResponse<R> seen = new ServerResponse<>(request, response, mutator);
        seen.start(Replies.prepare(request, seen));
    }
}
