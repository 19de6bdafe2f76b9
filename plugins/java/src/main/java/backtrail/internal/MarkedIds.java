package backtrail.internal;

import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.TraceId;
import io.opentelemetry.sdk.trace.IdGenerator;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes IDs that show a span or a trace to be the fleet's own.
 *
 * @param own the application's generator, whose trace IDs are left alone unless it is the stock one
 */
record MarkedIds(IdGenerator own, Link link) implements IdGenerator {
    static final String MARK = "b7ac";

    /** The trace ID that this thread has made since it last began a root. */
    private static final ThreadLocal<String> JUST_MADE = new ThreadLocal<>();

    @Override
    public String generateTraceId() {
        if (own != IdGenerator.random()) {
            return own.generateTraceId();
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Link.State state = link.state();
        String marked = TraceId.fromLongs(random.nextLong() << 32 | 0xb7acb7acL, random.nextLong());
        String id = Down.nameEntry(state.key(), marked, state.crumb());
        JUST_MADE.set(id);
        return id;
    }

    @Override
    public String generateSpanId() {
        return next();
    }

    /** A root that has just made its trace ID takes its own from that, which shows that no older record exists. */
    static String ofVisit(String traceId) {
        if (!traceId.equals(JUST_MADE.get())) {
            return next();
        }
        JUST_MADE.set(null);
        return SpanId.fromLong(0xb7acL << 48 | Long.parseLong(traceId, 20, 32, 16) & ((1L << 47) - 1));
    }

    /** The ID of a span or a visit. */
    static String next() {
        return SpanId.fromLong(0xb7acL << 48 | ThreadLocalRandom.current().nextLong() >>> 16);
    }
}
