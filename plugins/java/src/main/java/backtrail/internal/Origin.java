package backtrail.internal;

import io.opentelemetry.api.trace.SpanContext;

/**
 * How a visit began.
 *
 * <p>The sampler writes it into the bt member of the first span's tracestate, which the SDK copies to every descendant.
 * So work that outlives its request finds its visit from a bare span context, and the plug-in keeps nothing for it.
 */
record Origin(String text) {
    /** No trail has this version, so an origin that a stock propagator sends on is ignored. */
    private static final String VERSION = "0";

    private static final int ID_END = 17;

    static Origin fresh(String traceId, String inbound, boolean isSigned) {
        return new Origin(VERSION + MarkedIds.ofVisit(traceId) + (isSigned ? "s" : "u") + inbound);
    }

    /** Returns null for a context that has no origin. */
    static Origin of(SpanContext span) {
        String text = span.isRemote() ? null : span.getTraceState().get(Headers.MEMBER);
        return text != null && text.length() > ID_END && text.startsWith(VERSION) ? new Origin(text) : null;
    }

    String visitId() {
        return text.substring(1, ID_END);
    }

    boolean isSigned() {
        return text.charAt(ID_END) == 's';
    }

    /** The request's trail, or nothing. It has its signature only if the agent is to check that. */
    String inbound() {
        return text.substring(ID_END + 1);
    }
}
