package visits

import (
	"context"
	"sync/atomic"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

// withheld keeps a stand-in from the application while a middleware's span may still replace it.
//
// The sampler is asked when a child or a call needs the answer, as the stock SDK would ask for that child.
// The processors hear of the start only once it is sure that they will hear of the end.
type withheld struct {
	span *Span
	// ctx is the context in which the span began.
	ctx     context.Context
	decided atomic.Pointer[trace.SpanContext]
	isShown atomic.Bool
}

// current returns the span's context, which counts as sampled until the sampler has decided.
func (w *withheld) current() trace.SpanContext {
	if decided := w.decided.Load(); decided != nil {
		return *decided
	}
	return w.span.own
}

// decide holds no lock, since the sampler is the application's code. If two goroutines ask, the first answer stays.
func (w *withheld) decide() trace.SpanContext {
	s := w.span
	if sampler := s.tracer.processor.settings.Sampler; sampler == nil {
		w.decided.CompareAndSwap(nil, &s.own)
	} else if w.decided.Load() == nil {
		result := sampler.ShouldSample(sdktrace.SamplingParameters{
			ParentContext: w.ctx, TraceID: s.own.TraceID(), Name: s.Name(), Kind: s.kind, Attributes: s.Attributes(),
		})
		if w.decided.CompareAndSwap(nil, new(s.contextFor(keyOf(s.own), &result, s.own.TraceState().Get(trail.Member)))) {
			s.setIfOpen(result.Attributes)
		}
	}
	return w.current()
}

// show gives the span to the application. It takes nil too.
func (w *withheld) show() {
	if w != nil && !w.span.tracer.processor.isShutDown.Load() && !w.isShown.Swap(true) {
		w.decide()
		w.span.announce(w.ctx)
	}
}
