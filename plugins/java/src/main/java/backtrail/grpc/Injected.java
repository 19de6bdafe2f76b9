package backtrail.grpc;

import backtrail.internal.TrailPropagator;
import io.grpc.ClientInterceptor;
import io.grpc.ServerInterceptor;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.context.Context;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The interceptors, as the Java agent injects them into the application's class loader. Not for applications. */
public final class Injected {
    private static final Object[] HOOKS = askForHooks();

    /** Gives responses their trails. */
    public static final ServerInterceptor SERVER = new ReplyWriter(hook(1));

    /** Reads responses' trails. */
    public static final ClientInterceptor CLIENT = new ReplyReader(hook(2));

    private Injected() {}

    /**
     * The functions that do nothing stay if the plug-in's propagator is not in use. The agent has then been told so.
     */
    private static Object[] askForHooks() {
        Function<Context, String> respond = request -> "";
        BiConsumer<Context, String> replied = (call, trail) -> {};
        Object[] asking = {TrailPropagator.ASKS_FOR_HOOKS, respond, replied};
        GlobalOpenTelemetry.getPropagators()
                .getTextMapPropagator()
                .inject(Context.root(), asking, (carrier, key, value) -> {});
        return asking;
    }

    @SuppressWarnings("unchecked")
    private static <T> T hook(int place) {
        return (T) HOOKS[place];
    }
}
