package backtrail.grpc;

import backtrail.internal.Ending;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Sees the calls that the server itself fails. No interceptor gets a call to an unknown method. A call that the server
 * resets, as when its handler gives no answer or one that cannot be encoded, seems to them to be cancelled by its
 * client.
 */
final class CallEnds extends ServerStreamTracer.Factory {
    static final io.grpc.Context.Key<Call> CURRENT = io.grpc.Context.key("backtrail-call");

    final OpenTelemetry telemetry;
    final BiConsumer<Context, String> fail;
    final BiConsumer<Context, String> ended;

    CallEnds(OpenTelemetry telemetry, BiConsumer<Context, String> fail, BiConsumer<Context, String> ended) {
        this.ended = ended;
        this.telemetry = telemetry;
        this.fail = fail;
    }

    /** Call it from an interceptor inside OpenTelemetry's. It returns null if the server lacks this tracer. */
    static Call noteRequest() {
        Call call = CURRENT.get();
        if (call != null) {
            call.request = Context.current();
        }
        return call;
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return new Call(headers);
    }

    final class Call extends ServerStreamTracer {
        volatile Context request;
        /** Whether the application has given a status. */
        volatile boolean isClosed;

        private final Metadata headers;
        private volatile boolean hasMethod;

        Call(Metadata headers) {
            this.headers = headers;
        }

        @Override
        public io.grpc.Context filterContext(io.grpc.Context context) {
            return context.withValue(CURRENT, this);
        }

        @Override
        public void serverCallStarted(ServerCallInfo<?, ?> call) {
            hasMethod = true;
        }

        @Override
        public void streamClosed(Status status) {
            String message = Objects.toString(status.getDescription(), "");
            // A lost connection is UNAVAILABLE too, so only the text shows that the server has cut the call off.
            boolean isStopped = status.getCode() == Status.Code.UNAVAILABLE && message.contains("shutdownNow");
            if (request != null && (status.getCode() == Status.Code.INTERNAL || isStopped)) {
                fail.accept(request, message);
            } else if (request != null && !isClosed) {
                // A reset and a deadline come from the client. A connection may be lost, or closed for its age.
                boolean isClients =
                        status.getCode() == Status.Code.CANCELLED || status.getCode() == Status.Code.DEADLINE_EXCEEDED;
                ended.accept(request, isClients ? Ending.CLIENT : Ending.UNKNOWN);
            } else if (!hasMethod && status.getCode() == Status.Code.UNIMPLEMENTED) {
                // A client may ask for any number of methods, so none gives the span its name.
                telemetry
                        .getTracer("backtrail")
                        .spanBuilder("grpc")
                        .setParent(telemetry
                                .getPropagators()
                                .getTextMapPropagator()
                                .extract(Context.root(), headers, new Getter()))
                        .setSpanKind(SpanKind.SERVER)
                        .setAttribute("rpc.system.name", "grpc")
                        .setAttribute(
                                "rpc.response.status_code", status.getCode().name())
                        .startSpan()
                        .setStatus(StatusCode.ERROR, message)
                        .end();
            }
        }
    }

    static final class Getter implements TextMapGetter<Metadata> {
        @Override
        @SuppressWarnings("deprecation")
        public Iterable<String> keys(Metadata headers) {
            return headers.keys();
        }

        @Override
        public String get(Metadata headers, String key) {
            return headers.get(Metadata.Key.of(key, Metadata.ASCII_STRING_MARSHALLER));
        }
    }
}
