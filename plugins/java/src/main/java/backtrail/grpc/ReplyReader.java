package backtrail.grpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.opentelemetry.context.Context;
import java.util.function.BiConsumer;

/** Reads a response's trail, and removes it so that a proxying handler cannot pass it on. */
final class ReplyReader implements ClientInterceptor {
    private final BiConsumer<Context, String> replied;

    ReplyReader(BiConsumer<Context, String> replied) {
        this.replied = replied;
    }

    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
        return new Call<>(next.newCall(method, options), replied);
    }

    static final class Call<Q, A> extends SimpleForwardingClientCall<Q, A> {
        private final BiConsumer<Context, String> replied;

        Call(ClientCall<Q, A> call, BiConsumer<Context, String> replied) {
            super(call);
            this.replied = replied;
        }

        @Override
        public void start(ClientCall.Listener<A> listener, Metadata headers) {
            super.start(new Response<>(listener, replied), headers);
        }
    }

    static final class Response<A> extends SimpleForwardingClientCallListener<A> {
        private final Context call = Context.current();
        private final BiConsumer<Context, String> replied;
        private boolean hasHeaders;

        Response(ClientCall.Listener<A> listener, BiConsumer<Context, String> replied) {
            super(listener);
            this.replied = replied;
        }

        @Override
        public void onHeaders(Metadata headers) {
            hasHeaders = true;
            if (headers.containsKey(ReplyWriter.TRAIL)) {
                read(headers);
            }
            super.onHeaders(headers);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            // A status that the client makes up, as at a deadline, comes with no metadata at all.
            if (hasHeaders || !trailers.keys().isEmpty()) {
                read(trailers);
            }
            super.onClose(status, trailers);
        }

        private void read(Metadata received) {
            replied.accept(call, received.get(ReplyWriter.TRAIL));
            received.discardAll(ReplyWriter.TRAIL);
        }
    }
}
