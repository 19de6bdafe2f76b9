package cases;

import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The gRPC server and client of a service. Each list of interceptors has the innermost first. */
record Rpc(List<ServerInterceptor> serving, List<ServerStreamTracer.Factory> tracers, List<ClientInterceptor> calling) {
    private static final MethodDescriptor.Marshaller<StringValue> TEXT =
            ProtoUtils.marshaller(StringValue.getDefaultInstance());
    private static final MethodDescriptor<StringValue, StringValue> RUN = MethodDescriptor.newBuilder(TEXT, TEXT)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("cases.Plans/Run")
            .build();
    private static final Map<String, ?> TWO_ATTEMPTS = Map.of(
            "maxAttempts",
            2.0,
            "initialBackoff",
            "0.01s",
            "maxBackoff",
            "0.01s",
            "backoffMultiplier",
            1.0,
            "retryableStatusCodes",
            List.of("UNAVAILABLE"));

    /** Starts the server, and prints both of the service's addresses. */
    void listen(Plans plans, int httpPort) throws IOException {
        NettyServerBuilder builder = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0));
        if (System.getenv("SHORT_LIVES") != null) {
            builder.maxConnectionAge(2, TimeUnit.SECONDS).maxConnectionAgeGrace(1, TimeUnit.SECONDS);
        }
        CompletableFuture<Server> server = new CompletableFuture<>();
        ServerCallHandler<StringValue, StringValue> handler = ServerCalls.asyncUnaryCall((plan, response) -> {
            if (plan.getValue().equals("stop")) {
                server.join().shutdownNow();
            } else {
                answer(plans.run(plan.getValue()), response);
            }
        });
        builder.addService(ServerServiceDefinition.builder("cases.Plans")
                .addMethod(RUN, handler)
                .build());
        serving.forEach(builder::intercept);
        tracers.forEach(builder::addStreamTracerFactory);
        server.complete(builder.build().start());
        System.out.println("listening 127.0.0.1:" + httpPort + " 127.0.0.1:"
                + server.join().getPort());
    }

    private static void answer(Plans.Answer answer, StreamObserver<StringValue> response) {
        if (answer.status() == 200) {
            response.onNext(StringValue.of(answer.body()));
            response.onCompleted();
        } else if (answer.status() == 204) {
            response.onCompleted();
        } else if (answer.status() == 206) {
            response.onNext(StringValue.of(answer.body()));
        } else {
            response.onError(Status.UNAVAILABLE.asException());
        }
    }

    Plans.Answer call(String address, String plan) {
        Map<String, ?> method = Map.of("name", List.of(Map.of()), "retryPolicy", TWO_ATTEMPTS);
        ManagedChannel channel = ManagedChannelBuilder.forTarget(address)
                .usePlaintext()
                .defaultServiceConfig(Map.of("methodConfig", List.of(method)))
                .intercept(calling)
                .build();
        try {
            return new Plans.Answer(
                    200,
                    ClientCalls.blockingUnaryCall(channel, RUN, CallOptions.DEFAULT, StringValue.of(plan))
                            .getValue());
        } catch (StatusRuntimeException failed) {
            return Plans.FAILED;
        } finally {
            channel.shutdown();
        }
    }
}
