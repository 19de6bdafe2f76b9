package backtrail.internal;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.sdk.trace.ReadableSpan;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;

/**
 * Notices work that has lost its context in a thread that its request made. Such work begins a trace of its own, so the
 * request gets a call that nothing answers.
 *
 * <p>The thread is not given the context: it may be a worker, which goes on to do other requests' jobs.
 */
final class StartedThreads {
    private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();
    private static final ThreadLocal<Maker> MAKER = new InheritableThreadLocal<>() {
        /** Runs in the thread that makes another. */
        @Override
        protected Maker childValue(Maker parents) {
            Processor processor = Processor.current();
            Place open =
                    processor == null ? null : processor.placeOf(Span.current().getSpanContext());
            return open == null ? null : new Maker(open.visit, open.context);
        }
    };

    private StartedThreads() {}

    private record Maker(Visit visit, SpanContext span) {}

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
        Processor.current().recordLostWork(maker.visit, maker.span);
        if (!HAS_WARNED.getAndSet(true)) {
            Logger.getLogger("backtrail")
                    .warning(
                            "a thread that a request made has begun a trace of its own; give it its task through Context.current().wrap");
        }
    }
}
