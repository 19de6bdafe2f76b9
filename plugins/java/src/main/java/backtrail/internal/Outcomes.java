package backtrail.internal;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.AttributesBuilder;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.data.DelegatingSpanData;
import io.opentelemetry.sdk.trace.data.EventData;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.data.StatusData;
import java.net.ConnectException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Puts on a request's span what the hooks have seen of its response's end. The agent judges it. */
public final class Outcomes {
    private static final AttributeKey<Long> GRPC_CODE = AttributeKey.longKey("rpc.grpc.status_code");
    private static final AttributeKey<String> RPC_CODE = AttributeKey.stringKey("rpc.response.status_code");
    private static final AttributeKey<String> ERROR_TYPE = AttributeKey.stringKey("error.type");
    private static final AttributeKey<Long> STATUS = AttributeKey.longKey("http.response.status_code");
    static final Broken ANSWERED_ERROR = new Broken("ServerError", "the server answered with an error");
    private static final Broken SHORT = new Broken("ShortResponse", "the response ended before its Content-Length");
    private static final Broken BROKEN_OFF = new Broken("BrokenResponse", "the server broke the response off");
    private static final AttributeKey<String> ENDED_BY = AttributeKey.stringKey("backtrail.ended_by");
    /** What only Spring, Tomcat and Jetty throw, at a write to a client that has left. */
    private static final Pattern CLIENT_HAS_LEFT =
            Pattern.compile("^[\\w.]*\\.(AsyncRequestNotUsable|ClientAbort|CloseNow|Eof)Exception");
    /** What Undertow throws then, and so does a write to a callee or to a child process. */
    private static final Pattern BROKEN_PIPE = Pattern.compile(
            "^[\\w.]*\\.(ClosedChannelException|IOException: (Broken pipe|Connection reset by peer|Client reset the stream))");

    /** The same and more, by type alone, for a connection that is known to be closed. */
    private static final Predicate<String> CLOSED_CONNECTION = Pattern.compile(
                    ".*(\\.IO|NativeIo|\\.Socket|Closed(Channel|Session|Stream)|Eof|EOF|ClientAbort|Close(Now|Connection)|ServerConnection|SslClosedEngine|HttpClosed|StreamReset|QuietException.Runtime)Exception")
            .asMatchPredicate();

    /** Those of them that only a server's own connection throws. */
    private static final Set<String> ABORTS = Set.of(
            "org.apache.catalina.connector.ClientAbortException",
            "org.eclipse.jetty.io.EofException",
            "io.helidon.webserver.ServerConnectionException");

    private static final Predicate<String> JETTYS_CUT_UPLOAD =
            Pattern.compile("org.eclipse.jetty.server.*HttpEofException").asMatchPredicate();

    private static final int MAX_CAUSES = 16;

    private Outcomes() {}

    record Broken(String type, String message) {
        static Broken by(Throwable thrown) {
            return new Broken(thrown.getClass().getName(), Objects.toString(thrown.getMessage(), ""));
        }
    }

    /**
     * The supplier is asked as the request's span ends, and may report its ending then. It gives the status that was
     * sent, or 0 for none.
     */
    static void askAtEnd(Context context, IntSupplier status) {
        Optional.ofNullable(Processor.requestIn(context)).ifPresent(request -> request.sentStatus = status);
    }

    /** Notes an {@link Ending}. The first report stands. */
    public static void ended(Context context, String ending) {
        Place request = Processor.requestIn(context);
        if (request != null && request.ending == null) {
            request.ending = ending;
            if (ending.equals(Ending.SERVER)) {
                fail(request, BROKEN_OFF);
            }
        }
    }

    /** The supplier tells any thread how many bytes of its {@code Content-Length} the response has yet to send. */
    static void owes(Context context, LongSupplier bytes) {
        Optional.ofNullable(Processor.requestIn(context)).ifPresent(request -> request.owed = bytes);
    }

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

    /** The server closes a connection. That fails a request whose response has no header yet. */
    static void dropped(Context context) {
        Place request = Processor.requestIn(context);
        if (request != null && request.response == null) {
            fail(context, "the server closed the connection with no response");
        }
    }

    /**
     * Ends a span that is still open. If a dispatch races with a failed write, Tomcat may tell no listener of the end.
     */
    static void isOver(Context context) {
        Place request = Processor.requestIn(context);
        if (request != null && request.response != null && request.liveSpan() instanceof Span span) {
            request.response.status().ifPresent(status -> span.setAttribute(STATUS, status));
            request.hasOutcome = true;
            span.end();
        }
    }

    /** A framework has caught its handler's exception. Once the response has begun, no status can tell of it. */
    static void caught(Context context, Throwable thrown) {
        Place request = Processor.requestIn(context);
        if (thrown.getClass().getSimpleName().equals("AsyncRequestTimeoutException")) {
            timedOut(context);
        } else if (hasBegun(request) && !hasClientLeft(thrown)) {
            if (mayClientHaveLeft(thrown)) {
                request.brokenPipe = Broken.by(thrown);
            } else {
                fail(request, Broken.by(thrown));
            }
        }
    }

    /** Returns whether the error of an asynchronous request is only its client's leaving, and notes that. */
    static boolean noteIfLeft(Context context, Throwable thrown) {
        Place request = Processor.requestIn(context);
        boolean hasLeft = mayClientHaveLeft(thrown);
        if (hasLeft && request != null) {
            ended(context, Ending.CLIENT);
            request.sentStatus = hasBegun(request) ? null : () -> 0;
        }
        return hasLeft;
    }

    static boolean hasBegun(Place request) {
        return request != null && request.response != null && request.response.hasBegun();
    }

    static boolean hasClientLeft(Throwable thrown) {
        return hasCause(thrown, CLIENT_HAS_LEFT);
    }

    static boolean mayClientHaveLeft(Throwable thrown) {
        return hasClientLeft(thrown) || hasCause(thrown, BROKEN_PIPE);
    }

    private static boolean hasCause(Throwable thrown, Pattern text) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSES)
                // The JDK's client gives a closed channel as the cause of a callee's refusal.
                .takeWhile(cause -> !(cause instanceof ConnectException))
                .map(Throwable::toString)
                .anyMatch(text.asPredicate());
    }

    record Judged(Visit.Role role, SpanData span) {}

    /** The ended span, with the facts of its response's end. */
    static Judged judge(Place ended, SpanData stock) {
        int status = statusOf(ended, stock);
        String ending = ended.failure == null ? endingOf(ended, stock) : null;
        if (Ending.SERVER.equals(ending)) {
            ended.failure = BROKEN_OFF;
        }
        if (ending == null && ended.failure == null && ended.brokenPipe != null) {
            // A server still has its status only if none of its own writes has failed.
            if (ended.response.status().isPresent()) {
                ended.failure = ended.brokenPipe;
            } else {
                ending = Ending.UNKNOWN;
            }
        }
        if (ending == null || ended.failure != null) {
            return new Judged(ended.role, withFailure(ended, stock));
        }
        SpanData span = withStatus(stock, status);
        if (ending.equals(Ending.WHOLE)) {
            return new Judged(ended.role, span);
        }
        boolean isAnswered = status < 0 ? hasBegun(ended) : status > 0;
        boolean isCancelled = ending.equals(Ending.UNKNOWN) || !isAnswered;
        AttributesBuilder attributes = span.getAttributes().toBuilder().put(ENDED_BY, ending);
        if (isCancelled && ended.role != Visit.Role.ENTRY) {
            // An inner request fires only if the agent takes it for a queue's delivery.
            attributes.put("backtrail.cancelled", true);
        }
        return new Judged(
                isCancelled && ended.role == Visit.Role.ENTRY ? Visit.Role.CANCELLED : ended.role,
                new Changed(span, attributes, span.getStatus()));
    }

    /** The status that was sent, 0 for none, or a negative number if nothing shows it. */
    private static int statusOf(Place ended, SpanData span) {
        if (ended.sentStatus != null) {
            return ended.sentStatus.getAsInt();
        }
        Long status = span.getAttributes().get(STATUS);
        return ended.response == null
                ? -1
                : isCutUpload(span) ? 0 : ended.response.statusAtCut().orElse(status == null ? -1 : status.intValue());
    }

    /** Returns null if nothing was seen to befall the response's connection. */
    private static String endingOf(Place ended, SpanData span) {
        String seen = Optional.ofNullable(ended.response).map(Response::ending).orElse(ended.ending);
        if (seen != null || !ended.takesRequest()) {
            return seen;
        }
        if (isCancelledRpc(span.getAttributes()) && !hasBegun(ended)) {
            return Ending.UNKNOWN;
        }
        if (ended.response == null) {
            return null;
        }
        // Jetty's client has the same exception as its server.
        if (isCutUpload(span)
                || threwOnly(span, "type", ABORTS::contains)
                        && threwOnly(span, "stacktrace", trace -> !trace.contains(".jetty.client."))) {
            return Ending.CLIENT;
        }
        return hasUnreadBody(ended, span) ? Ending.WHOLE : null;
    }

    private static boolean isCutUpload(SpanData span) {
        return threwOnly(span, "type", JETTYS_CUT_UPLOAD);
    }

    /** Jetty ends a whole response with an exception if the rest of its request has not come. */
    private static boolean hasUnreadBody(Place ended, SpanData span) {
        return threwOnly(span, "type", type -> type.startsWith("org.eclipse.jetty.io.QuietException"))
                && threwOnly(span, "message", message -> message.matches(".*(Unconsumed|Early EOF)"))
                && !ended.response.isShort();
    }

    /** Whether the span has exceptions, and this part of each fits. Two threads may each record one as they end it. */
    private static boolean threwOnly(SpanData span, String part, Predicate<String> fits) {
        return !span.getEvents().isEmpty()
                && thrown(span, part).findAny().isPresent()
                && thrown(span, part).allMatch(fits);
    }

    private static Stream<String> thrown(SpanData span, String part) {
        return span.getEvents().stream()
                .map(event -> event.getAttributes().get(AttributeKey.stringKey("exception." + part)))
                .filter(Objects::nonNull);
    }

    private static boolean isCancelledRpc(Attributes attributes) {
        return Objects.equals(attributes.get(GRPC_CODE), 1L) || "CANCELLED".equals(attributes.get(RPC_CODE));
    }

    /** Adds any failure that the span does not show. The SDK lets nothing replace the status OK. */
    private static SpanData withFailure(Place ended, SpanData span) {
        boolean isShown = span.getStatus().getStatusCode() == StatusCode.ERROR;
        Broken failure =
                ended.failure == null && ended.response != null && ended.response.isShort() ? SHORT : ended.failure;
        if (failure == null) {
            return span;
        }
        AttributesBuilder attributes = span.getAttributes().toBuilder();
        if (ended.takesRequest()) {
            attributes.put(ENDED_BY, Ending.SERVER);
        }
        return isShown
                ? new Changed(span, attributes, span.getStatus())
                : new Changed(
                        span,
                        attributes.put(ERROR_TYPE, failure.type()),
                        StatusData.create(StatusCode.ERROR, failure.message()));
    }

    /** Takes off the error that the stock span has for a closed connection, and leaves any of the application's. */
    private static SpanData withStatus(SpanData span, int status) {
        AttributesBuilder attributes = span.getAttributes().toBuilder();
        boolean isFailedWrite = threwOnly(span, "type", CLOSED_CONNECTION);
        if (status == 0 && isFailedWrite) {
            // An exception fails a request that has no status.
            List<EventData> others = span.getEvents().stream()
                    .filter(event -> !event.getName().equals("exception"))
                    .toList();
            return new Changed(span, attributes.remove(STATUS).remove(ERROR_TYPE), StatusData.unset(), others);
        }
        if (status > 0) {
            attributes.put(STATUS, status);
        }
        String type = Objects.toString(span.getAttributes().get(ERROR_TYPE), "");
        if (isFailedWrite && thrown(span, "type").anyMatch(type::equals) || type.equals("_OTHER")) {
            attributes.remove(ERROR_TYPE);
        }
        return new Changed(span, attributes, isFailedWrite && status < 500 ? StatusData.unset() : span.getStatus());
    }

    private static final class Changed extends DelegatingSpanData {
        private final Attributes attributes;
        private final StatusData status;
        private final List<EventData> events;

        Changed(SpanData span, AttributesBuilder attributes, StatusData status) {
            this(span, attributes, status, span.getEvents());
        }

        Changed(SpanData span, AttributesBuilder attributes, StatusData status, List<EventData> events) {
            super(span);
            this.events = events;
            this.attributes = attributes.build();
            this.status = status;
        }

        @Override
        public Attributes getAttributes() {
            return attributes;
        }

        @Override
        public int getTotalAttributeCount() {
            return super.getTotalAttributeCount() - super.getAttributes().size() + attributes.size();
        }

        @Override
        public List<EventData> getEvents() {
            return events;
        }

        @Override
        public StatusData getStatus() {
            return status;
        }
    }
}
