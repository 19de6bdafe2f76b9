package backtrail.grpc;

import backtrail.javaagent.Hooks;
import io.grpc.ClientInterceptor;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.opentelemetry.api.GlobalOpenTelemetry;

/** The hooks, as the Java agent injects them into the application's class loader. Not for applications. */
public final class Injected {
    /** Gives responses their trails. */
    public static final ServerInterceptor SERVER = new ReplyWriter(Hooks.RESPOND);

    /** Sees the calls that the server itself fails. */
    public static final ServerStreamTracer.Factory ENDS =
            new CallEnds(GlobalOpenTelemetry.get(), Hooks.FAIL, Hooks.ENDED);

    /** Reads responses' trails. */
    public static final ClientInterceptor CLIENT = new ReplyReader(Hooks.REPLIED);

    private Injected() {}
}
