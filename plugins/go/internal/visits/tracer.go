package visits

import (
	"context"
	"net/http"
	"reflect"
	rt "runtime/trace"
	"slices"
	"strings"
	"time"
	"unsafe"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/embedded"
	"go.opentelemetry.io/otel/trace/noop"

	"backtrail/internal/otlp"
	"backtrail/internal/trail"
)

var nonRecording trace.Span = noop.Span{}

// attributesOption is the type of [trace.WithAttributes], or nil if that is no longer a plain list.
var attributesOption = func() reflect.Type {
	if found := reflect.TypeOf(trace.WithAttributes()); found.Kind() == reflect.Slice && found.Elem() == reflect.TypeFor[attribute.KeyValue]() {
		return found
	}
	return nil
}()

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
	if kept := scratch.Attributes(); len(kept) > 0 {
		return kept[0]
	}
	return pair
}

// Start implements [trace.Tracer].
func (t *tracer) Start(ctx context.Context, name string, options ...trace.SpanStartOption) (context.Context, trace.Span) {
	if ctx == nil {
		ctx = context.Background()
	}
	if name == probeName && t.processor.answersProbe(ctx) {
		return ctx, nonRecording
	}
	var config trace.SpanConfig
	pairs, others := splitOptions(options, make([]trace.SpanStartOption, 0, 4))
	if len(others) > 0 {
		config = trace.NewSpanStartConfig(others...)
	}
	if pairs == nil {
		pairs = config.Attributes()
	}
	return t.start(ctx, name, config.SpanKind(), pairs, &config)
}

// splitOptions takes the attributes out of their options, since the API's config would copy them.
func splitOptions(options, others []trace.SpanStartOption) (pairs []attribute.KeyValue, _ []trace.SpanStartOption) {
	for _, option := range options {
		if reflect.TypeOf(option) != attributesOption {
			others = append(others, option)
			continue
		}
		list := reflect.ValueOf(option)
		if given := unsafe.Slice((*attribute.KeyValue)(list.UnsafePointer()), list.Len()); pairs == nil {
			pairs = given
		} else {
			pairs = append(pairs, given...)
		}
	}
	return pairs, others
}

// StartSpan starts a span of the plug-in's own. It does not keep the attributes, so they may be on the stack.
func (p *Processor) StartSpan(ctx context.Context, name string, kind trace.SpanKind, pairs []attribute.KeyValue) (context.Context, *Span) {
	return p.ownTracer.start(ctx, name, kind, pairs, &trace.SpanConfig{})
}

// StartRequest starts the plug-in's own span for an HTTP request, under the parent that its headers name.
func (p *Processor) StartRequest(ctx context.Context, header http.Header, name string, pairs []attribute.KeyValue) (context.Context, *Span) {
	if trace.SpanContextFromContext(ctx).IsValid() {
		// The server runs inside a span of its own, which must not gather every request.
		ctx = trace.ContextWithSpanContext(ctx, trace.SpanContext{})
	}
	global := otel.GetTextMapPropagator()
	isSeen := p.settings.Sampler != nil || p.settings.IDs != nil || len(*p.listeners.Load()) > 0
	if _, isUsual := global.(*WithBaggage); !isUsual || isSeen || header["Baggage"] != nil || p.isShutDown.Load() {
		return p.StartSpan(global.Extract(ctx, &Headers{Header: header}), name, trace.SpanKindServer, pairs)
	}
	// No code of the application's would see a context with the remote parent, so none is made.
	parent := trail.Read(strings.Join(header["Traceparent"], ","), strings.Join(header["Tracestate"], ","), p.Link.State().Key)
	return p.ownTracer.startIn(ctx, &ancestry{ctx: ctx, given: parent, parent: parent, read: &noReading}, name, trace.SpanKindServer, pairs, &trace.SpanConfig{})
}

func (t *tracer) start(ctx context.Context, name string, kind trace.SpanKind, pairs []attribute.KeyValue, config *trace.SpanConfig) (context.Context, *Span) {
	above, under := trace.SpanFromContext(ctx), ctx
	if parent, isOwn := above.(*Span); isOwn {
		parent.addChild()
	}
	if config.NewRoot() {
		above, under = nonRecording, trace.ContextWithSpanContext(ctx, trace.SpanContext{})
	}
	family := t.processor.ancestryOf(under, above, kind)
	return t.startIn(ctx, &family, name, kind, pairs, config)
}

func (t *tracer) startIn(ctx context.Context, family *ancestry, name string, kind trace.SpanKind, pairs []attribute.KeyValue, config *trace.SpanConfig) (context.Context, *Span) {
	p, s := t.processor, &Span{place: &place{source: t.source}}
	s.tracer, s.parent, s.name, s.kind = t, family.given, name, trace.ValidateSpanKind(kind)
	key, isSuccessor := family.claim()
	if !isSuccessor {
		if key = (spanKey{s.parent.TraceID(), markedSpanID()}); !key.trace.IsValid() {
			key.trace = p.newTraceID(family.ctx)
		}
	}

	// The application's sampler decides only what its exporters get.
	decided := sdktrace.SamplingResult{Decision: sdktrace.RecordAndSample, Tracestate: s.parent.TraceState()}
	if p.settings.Sampler != nil {
		decided = p.settings.Sampler.ShouldSample(sdktrace.SamplingParameters{
			ParentContext: family.ctx, TraceID: key.trace, Name: name, Kind: kind, Attributes: slices.Clone(pairs), Links: config.Links(),
		})
	}
	from, member := p.originFor(family, key.trace, s.kind, pairs, config)
	if decided.Tracestate.Get(trail.Member) != member {
		decided.Tracestate = trail.WithMember(decided.Tracestate, member)
	}
	flags := s.parent.TraceFlags().WithSampled(decided.Decision == sdktrace.RecordAndSample)
	s.own = trace.NewSpanContext(trace.SpanContextConfig{TraceID: key.trace, SpanID: key.span, TraceFlags: flags, TraceState: decided.Tracestate})

	if s.start = config.Timestamp(); s.start.IsZero() {
		s.start = time.Now()
	}
	for _, link := range config.Links() {
		s.AddLink(link)
	}
	s.attributes, s.isCopy = otlp.PairsFor(pairs), p.Link.State().Delivers
	s.set(decided.Attributes)
	s.set(pairs)
	if rt.IsEnabled() {
		ctx, s.task = rt.NewTask(ctx, name)
	}
	if !p.isShutDown.Load() {
		for _, listener := range *p.listeners.Load() {
			listener.OnStart(ctx, s)
		}
		p.join(s, family, &from)
	}
	return trace.ContextWithSpan(ctx, s), s
}
