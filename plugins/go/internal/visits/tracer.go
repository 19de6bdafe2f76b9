package visits

import (
	"cmp"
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
func (p *Processor) StartRequest(ctx context.Context, header http.Header, name string, pairs []attribute.KeyValue, isStandIn bool) (context.Context, *Span) {
	if trace.SpanContextFromContext(ctx).IsValid() {
		// The server runs inside a span of its own, which must not gather every request.
		ctx = trace.ContextWithSpanContext(ctx, trace.SpanContext{})
	}
	global := otel.GetTextMapPropagator()
	isSeen := p.settings.Sampler != nil || p.settings.IDs != nil || len(*p.listeners.Load()) > 0
	var family ancestry
	if _, isUsual := global.(*WithBaggage); !isUsual || isSeen || header["Baggage"] != nil || p.isShutDown.Load() {
		ctx = global.Extract(ctx, &Headers{Header: header})
		family = p.ancestryOf(ctx, trace.SpanFromContext(ctx), trace.SpanKindServer, &trace.SpanConfig{})
	} else {
		// No code of the application's would see a context with the remote parent, so none is made.
		parent := trail.Read(strings.Join(header["Traceparent"], ","), strings.Join(header["Tracestate"], ","), p.Link.State().Key)
		family = ancestry{ctx: ctx, given: parent, parent: parent, read: &noReading}
	}
	ctx, span := p.ownTracer.startIn(ctx, &family, name, trace.SpanKindServer, pairs, &trace.SpanConfig{}, isStandIn && isSeen)
	if isStandIn && span.parent.IsValid() {
		ctx = &reading{Context: ctx, parent: readingIn(ctx).parent, standIn: span.place}
	}
	return ctx, span
}

func (t *tracer) start(ctx context.Context, name string, kind trace.SpanKind, pairs []attribute.KeyValue, config *trace.SpanConfig) (context.Context, *Span) {
	above, under := trace.SpanFromContext(ctx), ctx
	if parent, isOwn := above.(*Span); isOwn {
		parent.addChild()
	}
	if config.NewRoot() {
		above, under = nonRecording, trace.ContextWithSpanContext(ctx, trace.SpanContext{})
	}
	family := t.processor.ancestryOf(under, above, kind, config)
	if parent := family.open; parent != nil && parent.withheld != nil {
		family.given = parent.withheld.decide()
		family.ctx = trace.ContextWithSpan(family.ctx, parent.span)
	}
	return t.startIn(ctx, &family, name, kind, pairs, config, false)
}

func (t *tracer) startIn(ctx context.Context, family *ancestry, name string, kind trace.SpanKind, pairs []attribute.KeyValue, config *trace.SpanConfig, isWithheld bool) (context.Context, *Span) {
	p, s := t.processor, &Span{place: &place{source: t.source}}
	s.tracer, s.parent, s.name, s.kind = t, family.given, name, trace.ValidateSpanKind(kind)
	key := spanKey{s.parent.TraceID(), markedSpanID()}
	family.hasClaimed = s.kind == trace.SpanKindServer && cmp.Or(family.leaves, family.standIn).claim()
	if family.hasClaimed && family.leaves == nil {
		key = family.standIn.key
	} else if !key.trace.IsValid() {
		key.trace = p.newTraceID(family.ctx)
	}

	// The application's sampler decides only what its exporters get.
	decided := sdktrace.SamplingResult{Decision: sdktrace.RecordAndSample, Tracestate: s.parent.TraceState()}
	if isWithheld {
		s.place.withheld = &withheld{span: s, ctx: family.ctx}
	} else if p.settings.Sampler != nil {
		decided = p.settings.Sampler.ShouldSample(sdktrace.SamplingParameters{
			ParentContext: family.ctx, TraceID: key.trace, Name: name, Kind: kind, Attributes: slices.Clone(pairs), Links: config.Links(),
		})
	}
	from, member := p.originFor(family, key.trace, s.kind, pairs, config)
	s.own = s.contextFor(key, &decided, member)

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
		if !isWithheld {
			s.announce(ctx)
		}
		p.join(s, family, &from)
	}
	return trace.ContextWithSpan(ctx, s), s
}

// contextFor takes the sampler's decision, and the bt member that the span's tracestate must have.
func (s *Span) contextFor(key spanKey, decided *sdktrace.SamplingResult, member string) trace.SpanContext {
	state := decided.Tracestate
	if state.Get(trail.Member) != member {
		state = trail.WithMember(state, member)
	}
	flags := s.parent.TraceFlags().WithSampled(decided.Decision == sdktrace.RecordAndSample)
	return trace.NewSpanContext(trace.SpanContextConfig{TraceID: key.trace, SpanID: key.span, TraceFlags: flags, TraceState: state})
}

func (s *Span) announce(ctx context.Context) {
	for _, listener := range *s.tracer.processor.listeners.Load() {
		listener.OnStart(ctx, s)
	}
}
