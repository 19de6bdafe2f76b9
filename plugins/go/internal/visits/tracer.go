package visits

import (
	"context"
	rt "runtime/trace"
	"slices"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/embedded"
	"go.opentelemetry.io/otel/trace/noop"

	"backtrail/internal/otlp"
	"backtrail/internal/trail"
)

// spareAttributes is room for the stamp, and for what most spans are given as they end.
const spareAttributes = 5

// copyStamp tells the agent to ignore an exporter's copy of a span.
var copyStamp = []attribute.KeyValue{attribute.String(otlp.StampKey, "copy")}

var nonRecording trace.Span = noop.Span{}

type tracer struct {
	embedded.Tracer
	processor *Processor
	source    *otlp.Source
	scope     instrumentation.Scope
	// stock has the application's limits, and no processor.
	stock trace.Tracer
}

type scopeKey struct {
	name, version, schemaURL string
	attributes               attribute.Distinct
}

// Tracer is as [trace.TracerProvider.Tracer]. Some instrumentations ask for theirs at each request.
func (p *Processor) Tracer(name string, options ...trace.TracerOption) trace.Tracer {
	if p.isShutDown.Load() {
		return noop.Tracer{}
	}
	config := trace.NewTracerConfig(options...)
	attributes := config.InstrumentationAttributes()
	key := scopeKey{name, config.InstrumentationVersion(), config.SchemaURL(), attributes.Equivalent()}
	p.tracersMu.RLock()
	found := p.tracers[key]
	p.tracersMu.RUnlock()
	if found != nil {
		return found
	}
	p.tracersMu.Lock()
	defer p.tracersMu.Unlock()
	if p.tracers[key] == nil {
		p.tracers[key] = p.newTracer(name, options...)
	}
	return p.tracers[key]
}

func (p *Processor) newTracer(name string, options ...trace.TracerOption) *tracer {
	t := &tracer{processor: p, source: p.own, stock: p.stock.Tracer(name, options...)}
	sample := t.stockSpan()
	defer sample.End()
	if t.scope = sample.InstrumentationScope(); name != ScopeName {
		t.source = otlp.NewSource(p.settings.Resource, t.scope)
	}
	return t
}

func (t *tracer) stockSpan() sdktrace.ReadWriteSpan {
	_, made := t.stock.Start(context.Background(), "backtrail details")
	return made.(sdktrace.ReadWriteSpan)
}

// limited returns the attribute as the SDK's limits leave it.
func (t *tracer) limited(pair attribute.KeyValue) attribute.KeyValue {
	scratch := t.stockSpan()
	defer scratch.End()
	scratch.SetAttributes(pair)
	return scratch.Attributes()[0]
}

// Start implements [trace.Tracer].
func (t *tracer) Start(ctx context.Context, name string, options ...trace.SpanStartOption) (context.Context, trace.Span) {
	if ctx == nil {
		ctx = context.Background()
	}
	if name == probeName && t.processor.answersProbe(ctx) {
		return ctx, nonRecording
	}
	config := trace.NewSpanStartConfig(options...)
	return t.start(ctx, name, config.SpanKind(), config.Attributes(), &config)
}

// StartSpan starts a span of the plug-in's own. It does not keep the attributes, so they may be on the stack.
func (p *Processor) StartSpan(ctx context.Context, name string, kind trace.SpanKind, pairs []attribute.KeyValue) (context.Context, *Span) {
	return p.ownTracer.start(ctx, name, kind, pairs, &trace.SpanConfig{})
}

func (t *tracer) start(ctx context.Context, name string, kind trace.SpanKind, pairs []attribute.KeyValue, config *trace.SpanConfig) (context.Context, *Span) {
	p, above, under := t.processor, trace.SpanFromContext(ctx), ctx
	if parent, isOwn := above.(*Span); isOwn {
		parent.addChild()
	}
	if config.NewRoot() {
		above, under = nonRecording, trace.ContextWithSpanContext(ctx, trace.SpanContext{})
	}
	s := &Span{place: &place{source: t.source}}
	s.tracer, s.parent, s.name, s.kind = t, above.SpanContext(), name, trace.ValidateSpanKind(kind)
	family := p.ancestryOf(under, above, s.kind)
	key, isSuccessor := family.claim()
	if !isSuccessor {
		if key = (spanKey{s.parent.TraceID(), markedSpanID()}); !key.trace.IsValid() {
			key.trace = p.newTraceID(under)
		}
	}

	// The application's sampler decides only what its exporters get.
	decided := sdktrace.SamplingResult{Decision: sdktrace.RecordAndSample, Tracestate: s.parent.TraceState()}
	if p.settings.Sampler != nil {
		decided = p.settings.Sampler.ShouldSample(sdktrace.SamplingParameters{
			ParentContext: under, TraceID: key.trace, Name: name, Kind: kind, Attributes: slices.Clone(pairs), Links: config.Links(),
		})
	}
	from, member := p.originFor(&family, key.trace, s.kind, pairs)
	if decided.Tracestate.Get(trail.Member) != member {
		// An origin is always a valid member.
		decided.Tracestate, _ = decided.Tracestate.Insert(trail.Member, member)
	}
	flags := s.parent.TraceFlags().WithSampled(decided.Decision == sdktrace.RecordAndSample)
	s.own = trace.NewSpanContext(trace.SpanContextConfig{TraceID: key.trace, SpanID: key.span, TraceFlags: flags, TraceState: decided.Tracestate})

	if s.start = config.Timestamp(); s.start.IsZero() {
		s.start = time.Now()
	}
	for _, link := range config.Links() {
		s.AddLink(link)
	}
	s.attributes = make([]attribute.KeyValue, 0, len(pairs)+spareAttributes)
	if p.Link.State().Delivers {
		s.set(copyStamp)
	}
	s.set(decided.Attributes)
	s.set(pairs)
	if rt.IsEnabled() {
		ctx, s.task = rt.NewTask(ctx, name)
	}
	if !p.isShutDown.Load() {
		for _, listener := range *p.listeners.Load() {
			listener.OnStart(ctx, s)
		}
		p.join(s, &family, &from)
	}
	return trace.ContextWithSpan(ctx, s), s
}
