package cases;

import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http2.api.Stream;
import org.eclipse.jetty.http2.api.server.ServerSessionListener;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Callback;

/** Jetty fails a stream first and tells its request next. This lets a handler write and end between the two. */
final class JettyHttp2 extends HTTP2CServerConnectionFactory {
    private static final String FAILURE = "cases.failure";

    JettyHttp2() {
        super(new HttpConfiguration());
    }

    /** Returns once the request's stream has failed. The request is never told. */
    static void awaitUntoldFailure(Request request) {
        CompletableFuture<Void> failure = new CompletableFuture<>();
        request.getConnectionMetaData().setAttribute(FAILURE, failure);
        System.out.println("hanging");
        failure.join();
    }

    @Override
    protected ServerSessionListener newSessionListener(Connector connector, EndPoint endPoint) {
        return new HTTPServerSessionListener(endPoint) {
            @Override
            public void onFailure(Stream stream, int error, String reason, Throwable failure, Callback callback) {
                if (((ConnectionMetaData) endPoint.getConnection()).getAttribute(FAILURE)
                        instanceof CompletableFuture<?> awaited) {
                    awaited.complete(null);
                    callback.succeeded();
                } else {
                    super.onFailure(stream, error, reason, failure, callback);
                }
            }
        };
    }
}
