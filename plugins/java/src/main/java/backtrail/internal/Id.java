package backtrail.internal;

import io.opentelemetry.api.trace.SpanContext;

/** Names a span or a visit, in hex. */
record Id(String trace, String own) {
    static Id of(SpanContext span) {
        return new Id(span.getTraceId(), span.getSpanId());
    }
}
