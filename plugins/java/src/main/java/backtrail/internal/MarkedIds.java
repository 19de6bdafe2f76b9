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
record MarkedIds(IdGenerator own) implements IdGenerator {
    static final String MARK = "b7ac";

    @Override
    public String generateTraceId() {
        if (own != IdGenerator.random()) {
            return own.generateTraceId();
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return TraceId.fromLongs(random.nextLong() << 32 | 0xb7acb7acL, random.nextLong());
    }

    @Override
    public String generateSpanId() {
        return next();
    }

    /** The ID of a span or a visit. */
    static String next() {
        return SpanId.fromLong(0xb7acL << 48 | ThreadLocalRandom.current().nextLong() >>> 16);
    }
}
