package backtrail.internal;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.AttributesBuilder;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import io.opentelemetry.instrumentation.api.incubator.instrumenter.InstrumenterCustomizer;
import io.opentelemetry.instrumentation.api.instrumenter.AttributesExtractor;
import io.opentelemetry.sdk.trace.ReadableSpan;

/** Gets what an instrumentation knows as it ends a span. The SDK drops that if the handler has ended the span. */
public final class LateOutcomes implements AttributesExtractor<Object, Object> {
    private LateOutcomes() {}

    /** The instrumenter runs it after its own extractors. */
    public static void addTo(InstrumenterCustomizer instrumenter) {
        instrumenter.addAttributesExtractor(new LateOutcomes());
        Sequels.expect(instrumenter.getInstrumentationName());
    }

    @Override
    public void onStart(AttributesBuilder attributes, Context parent, Object request) {}

    @Override
    public void onEnd(AttributesBuilder attributes, Context context, Object request, Object response, Throwable error) {
        Processor processor = Processor.current();
        try {
            if (processor != null && Span.fromContext(context) instanceof ReadableSpan span && Sequels.isJudged(span)) {
                Attributes outcome = span.hasEnded() ? attributes.build() : null;
                Sequels.noteEnd(processor, span, outcome, error);
            }
        } catch (Throwable problem) {
            processor.link().countLoss(problem);
        }
    }
}
