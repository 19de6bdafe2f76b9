package backtrail.grpc;

import backtrail.internal.Replies;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.opentelemetry.context.Context;
import java.util.function.BiFunction;

/**
 * Gives a response its trail. One with no header has it in the trailer, since a header would stop the client from
 * retrying.
 */
final class ReplyWriter implements ServerInterceptor {
    static final Metadata.Key<String> TRAIL = Metadata.Key.of(Replies.HEADER, Metadata.ASCII_STRING_MARSHALLER);

    private final BiFunction<Context, Boolean, String> respond;

    ReplyWriter(BiFunction<Context, Boolean, String> respond) {
        this.respond = respond;
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        return next.startCall(new Call<>(call, respond), headers);
    }

    static final class Call<Q, A> extends SimpleForwardingServerCall<Q, A> {
        private final Context request = Context.current();
        private final BiFunction<Context, Boolean, String> respond;
        private final CallEnds.Call end = CallEnds.noteRequest();
        private boolean hasReplied;

        Call(ServerCall<Q, A> call, BiFunction<Context, Boolean, String> respond) {
            super(call);
            this.respond = respond;
        }

        @Override
        public void sendHeaders(Metadata headers) {
            // A client that awaits one message gets nothing until the call is closed.
            super.sendHeaders(
                    withTrail(headers, !getMethodDescriptor().getType().serverSendsOneMessage()));
        }

        @Override
        public void close(Status status, Metadata trailers) {
            if (end != null) {
                end.isClosed = true;
            }
            super.close(status, withTrail(trailers, true));
        }

        private Metadata withTrail(Metadata given, boolean isSent) {
            String trail = isCancelled() ? "" : respond.apply(request, isSent);
            if (hasReplied || trail.isEmpty() || given == null) {
                return given;
            }
            hasReplied = true;
            // The application may use its own metadata for other calls too.
            Metadata copy = new Metadata();
            copy.merge(given);
            copy.discardAll(TRAIL);
            copy.put(TRAIL, trail);
            return copy;
        }
    }
}
