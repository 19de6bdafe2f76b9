package backtrail.internal;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.sdk.trace.ReadableSpan;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Logger;

/**
 * Notices work that has lost its context, and so begins a trace of its own. Each request that may own it gets a call
 * that nothing answers: the one that made its thread, and if the work is a bare call, every one that is open.
 *
 * <p>A thread is not given the context: it may be a worker, which goes on to do other requests' jobs.
 */
final class LostWork {
    private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();
    private static final AtomicLong BARE_CALLS = new AtomicLong();
    private static final ThreadLocal<Maker> MAKER = new InheritableThreadLocal<>() {
        /** Runs in the thread that makes another. */
        @Override
        protected Maker childValue(Maker parents) {
            Processor processor = Processor.current();
            Place open =
                    processor == null ? null : processor.placeOf(Span.current().getSpanContext());
            return open == null ? parents : new Maker(open.visit, open.context, new AtomicBoolean());
        }
    };

    private LostWork() {}

    private record Maker(Visit visit, SpanContext span, AtomicBoolean hasGap) {}

    /** Watches the threads that this one makes, and theirs. */
    static void watch() {
        MAKER.get();
    }

    /** Call it for each span. */
    static void noteStart(ReadableSpan span) {
        Maker maker = MAKER.get();
        if (maker == null
                || span.getParentSpanContext().isValid()
                || span.getKind() == SpanKind.SERVER
                || span.getKind() == SpanKind.CONSUMER) {
            return;
        }
        MAKER.set(null);
        if (!maker.hasGap.getAndSet(true)) {
            Processor.current().recordLostWork(maker.visit, maker.span);
            warn("a thread that a request made has begun a trace of its own");
        }
    }

    /** How many calls have been made with no context at all. */
    static long bareCalls() {
        return BARE_CALLS.get();
    }

    /** Call it for each call. The span may be null. */
    static void noteCall(ReadableSpan span) {
        if (span != null && isBareCall(span)) {
            BARE_CALLS.incrementAndGet();
            warn("a call has no context, so each open request gets a gap");
        }
    }

    /** Call it as each span ends, under its visit's lock. */
    static void declareDoubt(Place ended, ReadableSpan span) {
        if (ended.role != Visit.Role.SPAN && ended.earlierBareCalls != bareCalls() && !isBareCall(span)) {
            ended.visit.addCall(ended.context.getSpanId(), false, "");
        }
    }

    private static boolean isBareCall(ReadableSpan span) {
        return !span.getParentSpanContext().isValid()
                && (span.getKind() == SpanKind.CLIENT || span.getKind() == SpanKind.PRODUCER);
    }

    private static void warn(String what) {
        if (!HAS_WARNED.getAndSet(true)) {
            Logger.getLogger("backtrail").warning(what + "; give the thread its task through Context.current().wrap");
        }
    }
}
