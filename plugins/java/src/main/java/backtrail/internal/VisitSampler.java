package backtrail.internal;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.opentelemetry.sdk.trace.samplers.SamplingDecision;
import io.opentelemetry.sdk.trace.samplers.SamplingResult;
import java.util.List;
import java.util.Map;

/**
 * Records every span, and decides which spans begin visits.
 *
 * @param own the application's sampler, which decides what the application's exporters get
 */
record VisitSampler(Sampler own, Processor processor) implements Sampler {
    /** Tells the agent to ignore an exporter's copy of a span. */
    private static final Attributes COPY = Attributes.of(Otlp.STAMP, "copy");

    @Override
    public SamplingResult shouldSample(
            Context context, String traceId, String name, SpanKind kind, Attributes attributes, List<LinkData> links) {
        SamplingResult result = own.shouldSample(context, traceId, name, kind, attributes, links);
        SpanContext parent = Span.fromContext(context).getSpanContext();
        Map<String, String> vendors = Headers.vendors(result.getUpdatedTraceState(parent.getTraceState()));
        Attributes added = result.getAttributes();
        if (processor.link().state().delivers()) {
            AttributeRoom.makeForOne(attributes);
            added = added.isEmpty() ? COPY : added.toBuilder().putAll(COPY).build();
        }
        SamplingDecision decision =
                result.getDecision() == SamplingDecision.DROP ? SamplingDecision.RECORD_ONLY : result.getDecision();
        Origin origin = originFor(context, traceId, parent, kind);
        return new Result(decision, added, Headers.state(origin.text(), vendors));
    }

    private Origin originFor(Context context, String traceId, SpanContext parent, SpanKind kind) {
        if (parent.isRemote()) {
            Down inbound = Down.parse(TrailPropagator.trailOf(parent, context));
            String right = inbound == Down.NONE
                    ? ""
                    : Down.sign(processor.link().state().key(), parent.getTraceId());
            String unchecked = right.isEmpty() && kind == SpanKind.SERVER ? inbound.wholeSignature() : "";
            return Origin.fresh(
                    traceId, inbound.isForeign(right) ? "" : inbound.text() + unchecked, inbound.hasSignature(right));
        }
        Origin inherited = Origin.of(parent);
        // A request that finds some other span current, such as the one that started its server, is new all the same.
        boolean isNew = inherited == null || kind == SpanKind.SERVER && processor.requestOf(parent) == null;
        return isNew ? Origin.fresh(traceId, "", false) : inherited;
    }

    @Override
    public String getDescription() {
        return "Backtrail{" + own.getDescription() + "}";
    }

    private record Result(SamplingDecision getDecision, Attributes getAttributes, TraceState state)
            implements SamplingResult {
        @Override
        public TraceState getUpdatedTraceState(TraceState parent) {
            return state;
        }
    }
}
