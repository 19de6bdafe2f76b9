package backtrail.internal;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.data.DelegatingSpanData;
import io.opentelemetry.sdk.trace.data.EventData;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.data.StatusData;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;

/** Fails a request or a message whose handler has ended its span, by one more span of the same name. */
final class Sequels {
    /** The instrumentations that tell of their own ends. */
    private static final Set<String> SCOPES = ConcurrentHashMap.newKeySet();
    /** The roles of the sound spans that have ended before their instrumentation ended them. */
    private static final Map<ReadableSpan, Visit.Role> EARLY = Collections.synchronizedMap(new WeakHashMap<>());

    private Sequels() {}

    static void expect(String scope) {
        SCOPES.add(scope);
    }

    static boolean isJudged(ReadableSpan span) {
        return span.getKind() == SpanKind.SERVER || span.getKind() == SpanKind.CONSUMER;
    }

    /** Call it before the span is recorded as judged. */
    static void noteRecord(Place ended, ReadableSpan span, Outcomes.Judged judged) {
        boolean isOwed = !ended.hasOutcome && judged.role() != Visit.Role.SPAN && isJudged(span);
        if (isOwed && SCOPES.contains(span.getInstrumentationScopeInfo().getName())) {
            if (judged.role() != Visit.Role.CANCELLED && !Failure.hasFailed(judged.span())) {
                EARLY.put(span, judged.role());
            }
        }
    }

    /** Takes the instrumentation's own end. The outcome is null if the span is still open, and so will have it. */
    static void noteEnd(Processor processor, ReadableSpan span, Attributes outcome, Throwable error) {
        Place open = processor.placeOf(span.getSpanContext());
        if (open != null) {
            open.hasOutcome = true;
        }
        Visit.Role role = outcome == null ? null : EARLY.remove(span);
        if (outcome == null || error != null && Outcomes.hasClientLeft(error)) {
            return;
        }
        // Some other connection may have broken, so such an error leaves the judging to the status.
        boolean hasThrown = error != null && !Outcomes.mayClientHaveLeft(error);
        if (!Failure.hasFailed(Failure.words(outcome), StatusCode.UNSET, hasThrown)) {
            return;
        }
        if (open != null) {
            // A hook still holds the record.
            Outcomes.fail(open, error == null ? Outcomes.ANSWERED_ERROR : Outcomes.Broken.by(error));
        } else if (role != null) {
            SpanData request = span.toSpanData();
            Attributes all = request.getAttributes().toBuilder().putAll(outcome).build();
            processor.recordSequel(role, new Sequel(request, all, error == null ? "" : error.toString()));
        }
    }

    /**
     * A failed child that lasts no time. It has the request's attributes, by which redaction finds a value in its name.
     */
    private static final class Sequel extends DelegatingSpanData {
        private final SpanContext own;
        private final Attributes attributes;
        private final StatusData status;

        Sequel(SpanData request, Attributes attributes, String message) {
            super(request);
            SpanContext parent = request.getSpanContext();
            this.own = SpanContext.create(
                    parent.getTraceId(), MarkedIds.next(), parent.getTraceFlags(), parent.getTraceState());
            this.attributes = attributes;
            this.status = StatusData.create(StatusCode.ERROR, message);
        }

        @Override
        public SpanContext getSpanContext() {
            return own;
        }

        @Override
        public SpanContext getParentSpanContext() {
            return super.getSpanContext();
        }

        @Override
        public SpanKind getKind() {
            return SpanKind.INTERNAL;
        }

        @Override
        public long getStartEpochNanos() {
            return getEndEpochNanos();
        }

        @Override
        public Attributes getAttributes() {
            return attributes;
        }

        @Override
        public int getTotalAttributeCount() {
            return attributes.size();
        }

        @Override
        public List<EventData> getEvents() {
            return List.of();
        }

        @Override
        public int getTotalRecordedEvents() {
            return 0;
        }

        @Override
        public StatusData getStatus() {
            return status;
        }
    }
}
