package backtrail.javaagent;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;

import backtrail.grpc.Injected;
import io.grpc.ClientInterceptor;
import io.grpc.ServerBuilder;
import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import java.util.List;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;

/** Adds the plug-in's interceptors to every gRPC server and channel, inside OpenTelemetry's own. */
public final class GrpcModule extends InstrumentationModule {
    /** The Java agent makes it. */
    public GrpcModule() {
        super("backtrail-grpc");
    }

    /** The stock module adds its client interceptor in the same method, and must do so first. */
    @Override
    public int order() {
        return 1;
    }

    @Override
    public List<String> getAdditionalHelperClassNames() {
        Stream<String> own = Stream.of(
                "ReplyWriter",
                "ReplyWriter$Call",
                "ReplyReader",
                "ReplyReader$Call",
                "ReplyReader$Response",
                "CallEnds",
                "CallEnds$Call",
                "CallEnds$Getter",
                "Injected");
        return Stream.concat(own.map(name -> "backtrail.grpc." + name), Stream.of(Hook.HOOKS))
                .toList();
    }

    @Override
    public List<TypeInstrumentation> typeInstrumentations() {
        return List.of(
                Hook.onClass("io.grpc.internal.ServerImplBuilder", isConstructor(), "GrpcModule$ServerAdvice"),
                Hook.onClass("io.grpc.internal.ManagedChannelImplBuilder", named("build"), "GrpcModule$ClientAdvice"));
    }

    /** A server's first interceptor is its innermost. */
    public static final class ServerAdvice {
        private ServerAdvice() {}

        /** Runs in the builder. */
        @Advice.OnMethodExit(suppress = Throwable.class)
        public static void onExit(@Advice.This ServerBuilder<?> builder) {
            builder.intercept(Injected.SERVER);
            builder.addStreamTracerFactory(Injected.ENDS);
        }
    }

    /** So is a channel's. */
    public static final class ClientAdvice {
        private ClientAdvice() {}

        /** Runs in the builder, which may build several channels. */
        @Advice.OnMethodEnter(suppress = Throwable.class)
        public static void onEnter(@Advice.FieldValue("interceptors") List<ClientInterceptor> interceptors) {
            interceptors.remove(Injected.CLIENT);
            interceptors.add(0, Injected.CLIENT);
        }
    }
}
