package backtrail.internal;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.data.DelegatingSpanData;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.data.StatusData;
import java.net.ConnectException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The failures that a client sees and the stock span does not show. The hooks report them here. */
public final class Outcomes {
    private static final AttributeKey<String> ERROR_TYPE = AttributeKey.stringKey("error.type");
    private static final Broken SHORT = new Broken("ShortResponse", "the response ended before its Content-Length");
    /** What Spring, Tomcat, Jetty and Undertow throw at a write to a client that has left. */
    private static final Pattern CLIENT_HAS_LEFT = Pattern.compile(
            "^[\\w.]*\\.((AsyncRequestNotUsable|ClientAbort|CloseNow|Eof|ClosedChannel)Exception|IOException: (Broken pipe|Connection reset by peer))");

    private static final int MAX_CAUSES = 16;

    private Outcomes() {}

    record Broken(String type, String message) {}

    /** Fails the context's request. */
    public static void fail(Context context, String message) {
        fail(Processor.requestIn(context), new Broken("BrokenResponse", message));
    }

    static void fail(Place request, Broken failure) {
        if (request != null && request.failure == null) {
            request.failure = failure;
            if (request.liveSpan() instanceof Span span) {
                span.setAttribute(ERROR_TYPE, failure.type()).setStatus(StatusCode.ERROR, failure.message());
            }
        }
    }

    /** An asynchronous request has reached its time limit. Until its response has begun, the status will tell. */
    static void timedOut(Context context) {
        Place request = Processor.requestIn(context);
        if (hasBegun(request) && !request.response.isEventStream()) {
            fail(request, new Broken("AsyncTimeout", "the server's time limit broke the response off"));
        }
    }

    /** A framework has caught its handler's exception. Once the response has begun, no status can tell of it. */
    static void caught(Context context, Throwable thrown) {
        Place request = Processor.requestIn(context);
        if (thrown.getClass().getSimpleName().equals("AsyncRequestTimeoutException")) {
            timedOut(context);
        } else if (hasBegun(request) && !hasClientLeft(thrown)) {
            fail(request, new Broken(thrown.getClass().getName(), Objects.toString(thrown.getMessage(), "")));
        }
    }

    static boolean hasBegun(Place request) {
        return request != null && request.response != null && request.response.hasBegun();
    }

    static boolean hasClientLeft(Throwable thrown) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSES)
                // The JDK's client gives a closed channel as the cause of a callee's refusal.
                .takeWhile(cause -> !(cause instanceof ConnectException))
                .map(Throwable::toString)
                .anyMatch(CLIENT_HAS_LEFT.asPredicate());
    }

    /** The ended span, with any failure that it does not show. The SDK lets nothing replace the status OK. */
    static SpanData judged(Place ended, SpanData span) {
        if (span.getStatus().getStatusCode() == StatusCode.ERROR) {
            return span;
        }
        Broken failure =
                ended.failure == null && ended.response != null && ended.response.isShort() ? SHORT : ended.failure;
        return failure == null ? span : new Failed(span, failure);
    }

    private static final class Failed extends DelegatingSpanData {
        private final Broken failure;

        Failed(SpanData span, Broken failure) {
            super(span);
            this.failure = failure;
        }

        @Override
        public Attributes getAttributes() {
            return super.getAttributes().toBuilder()
                    .put(ERROR_TYPE, failure.type())
                    .build();
        }

        @Override
        public StatusData getStatus() {
            return StatusData.create(StatusCode.ERROR, failure.message());
        }
    }
}
