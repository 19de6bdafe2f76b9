package backtrail.grpc;

import backtrail.internal.Outcomes;
import backtrail.internal.Replies;
import io.grpc.ClientInterceptor;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.opentelemetry.api.OpenTelemetry;

/**
 * Carries trails on gRPC responses, for a program that does not run under the Java agent.
 *
 * <p>Add each interceptor to its builder before OpenTelemetry's own, so that it runs inside that one.
 */
public final class BacktrailGrpc {
    private BacktrailGrpc() {}

    /** Gives responses their trails. */
    public static ServerInterceptor server() {
        return new ReplyWriter(Replies::respond);
    }

    /** Fails the calls that the server itself ends, such as those to a method that it lacks. */
    public static ServerStreamTracer.Factory serverTracer(OpenTelemetry telemetry) {
        return new CallEnds(telemetry, Outcomes::fail, Outcomes::ended);
    }

    /** Reads responses' trails, and removes them. */
    public static ClientInterceptor client() {
        return new ReplyReader(Replies::repliedToClient);
    }
}
