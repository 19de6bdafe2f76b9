package backtrail.internal;

import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.sdk.trace.ReadableSpan;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** An open span's part in its visit. */
final class Place {
    final SpanContext context;
    final Visit visit;
    final Visit.Role role;
    final Source source;
    /** The span itself or its nearest ancestor that takes a request, or null. */
    final Id request;

    /** {@link LostWork#bareCalls} as the span began. */
    final long earlierBareCalls = LostWork.bareCalls();

    /** Null once the watcher has let the span be freed. */
    volatile ReadableSpan span;
    /** Null until a hook has asked for a request's trail. */
    volatile Response response;
    /** A failure that a hook has seen, or null. */
    volatile Outcomes.Broken failure;
    /** A handler's exception for a closed connection, which may or may not be its client's. It may be null. */
    volatile Outcomes.Broken brokenPipe;
    /** The {@link Ending} that a hook has reported, or null. */
    volatile String ending;
    /** See {@link Outcomes#askAtEnd}. It may be null. */
    volatile IntSupplier sentStatus;
    /** See {@link Outcomes#owes}. It may be null. */
    volatile LongSupplier owed;
    /** How many ends its record awaits: the span's own, and its response's if a hook holds it for that. */
    final AtomicInteger awaitedEnds = new AtomicInteger(1);
    /** Whether the span is an HTTP client's, or lies in one. */
    volatile boolean isInHttpCall;

    /** The thread whose loop over polled messages has begun this span, or null. */
    volatile Thread looper;
    /** How the message has failed if that loop is left at it, or null. */
    volatile Outcomes.Broken failureIfLeft;

    volatile boolean hasChildren;
    /** Whether its instrumentation, or a hook in its place, is what ends the span. */
    volatile boolean hasOutcome;

    // The visit's lock guards these. The awaited call is the span's last, until that is answered.
    int awaited;
    boolean hasCalled;
    String dialled = "";

    // Only the watcher uses these, once the place is in the table.
    WeakReference<ReadableSpan> weakSpan;
    byte[] sketch;
    String name;
    int looks;
    boolean isStream;
    long lastOwed;
    long lastWriteNs;
    boolean isStalled;

    Place(ReadableSpan span, Visit visit, Visit.Role role, Source source, Id request) {
        this.context = span.getSpanContext();
        this.visit = visit;
        this.role = span.getKind() == SpanKind.CONSUMER ? Visit.Role.ENTRY : role;
        this.source = source;
        this.request = request;
        this.span = span;
        this.name = span.getName();
    }

    boolean takesRequest() {
        return request != null && request.own().equals(context.getSpanId());
    }

    /** Returns null for a span that has been freed. */
    ReadableSpan liveSpan() {
        ReadableSpan held = span;
        return held == null ? weakSpan.get() : held;
    }

    int awaitedCall() {
        synchronized (visit) {
            return awaited;
        }
    }

    /** Records the answer to the span's last call, if that is still awaited. */
    void replied(String header, boolean isProxied, String own) {
        synchronized (visit) {
            if (awaited != 0) {
                visit.addReply(
                        awaited,
                        Back.parse(header, context.getTraceId(), context.getSpanId()),
                        isProxied ? "" : dialled,
                        own);
                awaited = 0;
            }
        }
    }
}
