package backtrail.internal;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.sdk.trace.data.DelegatingSpanData;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Looks after the spool, and the spans that stay open. */
final class Watcher {
    /** About a second. Younger spans are left alone, so that an ordinary request costs nothing here. */
    private static final int YOUNG_LOOKS = 1000 / Link.INTERVAL_MS;
    /** An inner request is marked too, since it may be a queue's delivery. Few last this long. */
    private static final int INNER_LOOKS = 5 * YOUNG_LOOKS;

    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(30);

    /** The agent takes a request that has an {@code http send} span with a status for a stream, and not for hung. */
    private static final Attributes STREAMING =
            Attributes.builder().put("http.response.status_code", 200).build();

    private final ScheduledExecutorService thread = Link.newThread("backtrail-watcher");
    private final Map<Id, Place> places;
    private final Link link;
    private final Source own;
    private final Set<String> hidden;

    Watcher(Map<Id, Place> places, Link link, Source own, Set<String> hidden) {
        this.places = places;
        this.link = link;
        this.own = own;
        this.hidden = hidden;
        BootClock.adjust();
        thread.scheduleWithFixedDelay(BootClock::adjust, 1, 1, TimeUnit.SECONDS);
        thread.scheduleWithFixedDelay(
                () -> look(YOUNG_LOOKS), Link.INTERVAL_MS, Link.INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    void close() {
        thread.shutdown();
        recordForgotten();
    }

    /** Keeps forgotten spans from making an orderly exit a crash. Work that the exit cuts short still is one. */
    void recordForgotten() {
        if (!places.isEmpty()) {
            look(0);
            System.gc();
            look(0);
        }
    }

    private synchronized void look(int youngLooks) {
        try {
            link.maintain();
            for (Place open : places.values()) {
                if (++open.looks > youngLooks) {
                    lookAt(open);
                }
            }
        } catch (Throwable problem) {
            link.countLoss(problem);
        }
    }

    private void lookAt(Place open) {
        PollLoops.endIfThreadIsDead(open);
        // A request that is dropped has hung, so its own span never counts as forgotten.
        if (open.role != Visit.Role.ENTRY && !open.takesRequest()) {
            recordIfForgotten(open);
        } else if (open.isStream) {
            if (open.looks % YOUNG_LOOKS == 0
                    && !open.isStalled
                    && (open.role == Visit.Role.ENTRY || Deliveries.isOne(open.span))) {
                markIfStalled(open);
            }
        } else if (open.takesRequest()
                && (open.role == Visit.Role.ENTRY || open.looks > INNER_LOOKS || Deliveries.isOne(open.span))) {
            open.isStream = Outcomes.hasBegun(open);
            if (open.isStream) {
                open.visit.noteResponse();
                addChild(open, "http send", STREAMING);
            } else if (!open.span.getName().equals(open.name)) {
                open.name = open.span.getName();
                // Redaction finds a value in a name by the span's own attributes.
                addChild(
                        open,
                        open.name,
                        open.span.getAttributes().toBuilder()
                                .put("backtrail.names_request", true)
                                .build());
            }
        }
    }

    /** A response that owes bytes and sends none is no stream, and has hung. */
    private void markIfStalled(Place open) {
        long owed = open.owed == null ? open.response.owed() : open.owed.getAsLong();
        if (owed <= 0 || owed != open.lastOwed) {
            open.lastOwed = owed;
            open.lastWriteNs = System.nanoTime();
        } else if (System.nanoTime() - open.lastWriteNs >= STALL_NS) {
            open.isStalled = true;
            // Redaction finds a value in a name by the span's own attributes.
            addChild(
                    open,
                    open.span.getName(),
                    open.span.getAttributes().toBuilder()
                            .put("backtrail.stalled", true)
                            .build());
        }
    }

    /**
     * A span that nothing can end would keep its visit open for ever. The first look lets it be freed, and later ones
     * find out whether it has been.
     */
    private void recordIfForgotten(Place open) {
        if (open.span != null) {
            SpanData data = open.span.toSpanData();
            Attributes marked = data.getAttributes().toBuilder()
                    .put("backtrail.unended", true)
                    .build();
            open.sketch =
                    Otlp.span(new Proto(), new Sketch(data, marked), "", hidden).copyFrom(0);
            open.weakSpan = new WeakReference<>(open.span);
            open.span = null;
        } else if (open.weakSpan.refersTo(null) && places.remove(Id.of(open.context)) != null) {
            open.visit.endSpan(open.role, open.source, open.sketch);
        }
    }

    /** Records a span of the plug-in's own, which lasts no time. No exporter gets it. */
    private void addChild(Place request, String name, Attributes attributes) {
        long startNs = request.span.toSpanData().getStartEpochNanos();
        Proto child = new Proto()
                .id(1, request.context.getTraceId())
                .id(2, MarkedIds.next())
                .id(4, request.context.getSpanId());
        child.text(5, name).number(6, 1).fixed64(7, startNs).fixed64(8, startNs);
        Otlp.attributes(child, 9, attributes.toBuilder().remove(Otlp.STAMP).build(), 0);
        if (request.visit.enter()) {
            request.visit.endSpan(Visit.Role.SPAN, own, child.copyFrom(0));
        }
    }

    /** An open span, as if it had ended as it started. */
    private static final class Sketch extends DelegatingSpanData {
        private final Attributes attributes;

        Sketch(SpanData span, Attributes attributes) {
            super(span);
            this.attributes = attributes;
        }

        @Override
        public Attributes getAttributes() {
            return attributes;
        }

        @Override
        public long getEndEpochNanos() {
            return getStartEpochNanos();
        }
    }
}
