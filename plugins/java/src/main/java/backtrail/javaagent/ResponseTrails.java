package backtrail.javaagent;

import backtrail.internal.Replies;
import io.opentelemetry.context.Context;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseCustomizer;
import io.opentelemetry.javaagent.bootstrap.http.HttpServerResponseMutator;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Gives the responses of every HTTP server that the Java agent knows their trails. */
public final class ResponseTrails implements HttpServerResponseCustomizer {
    /** Netty's interface for a message, if a response's class has it. The plug-in's class loader cannot see Netty. */
    private static final ClassValue<Optional<Class<?>>> NETTY_MESSAGE = new ClassValue<>() {
        @Override
        protected Optional<Class<?>> computeValue(Class<?> type) {
            try {
                Class<?> message =
                        Class.forName("io.netty.handler.codec.http.HttpMessage", false, type.getClassLoader());
                return message.isAssignableFrom(type) ? Optional.of(message) : Optional.empty();
            } catch (ClassNotFoundException other) {
                return Optional.empty();
            }
        }
    };

    @Override
    public <R> void customize(Context request, R response, HttpServerResponseMutator<R> mutator) {
        NETTY_MESSAGE.get(response.getClass()).ifPresent(message -> removeCopiedTrail(message, response));
        ServerResponse<R> seen = new ServerResponse<>(response, mutator);
        seen.start(Replies.prepare(request, seen));
    }

    /** Netty comes here after the handler, which may have copied another response's headers. */
    private static void removeCopiedTrail(Class<?> message, Object response) {
        try {
            Method headers = message.getMethod("headers");
            headers.getReturnType().getMethod("remove", String.class).invoke(headers.invoke(response), Replies.HEADER);
        } catch (ReflectiveOperationException readOnly) {
            Logger.getLogger("backtrail").log(Level.FINE, "cannot change a response's headers", readOnly);
        }
    }
}
