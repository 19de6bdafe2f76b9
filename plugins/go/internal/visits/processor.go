// Package visits sorts the SDK's spans into visits, counts their calls and replies, and records each span as it ends.
package visits

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/agent"
	"backtrail/internal/otlp"
)

// ScopeName is the scope of the spans that the plug-in makes.
const ScopeName = "backtrail"

// Current is the processor that the HTTP and gRPC hooks report to. They do nothing while it is nil.
var Current atomic.Pointer[Processor]

// Processor is the plug-in's span processor.
type Processor struct {
	Link *agent.Link
	// Tracer makes the plug-in's own spans.
	Tracer trace.Tracer
	// Marks is nil in a build with no overlay.
	Marks   Marks
	own     *otlp.Source
	places  places
	leaving leaving
	// sources has an *otlp.Source for each scopeKey.
	sources      sync.Map
	boot         atomic.Pointer[time.Time]
	stop         context.CancelFunc
	isShutDown   atomic.Bool
	warnOfClient sync.Once
	// isReplaced keeps the watcher from sending another provider a probe at each look.
	isReplaced bool
}

type scopeKey struct {
	name, version, schemaURL string
	attributes               attribute.Distinct
}

// NewProcessor connects to the agent. The plug-in's own records have this source.
func NewProcessor(own *otlp.Source) *Processor {
	p := &Processor{Link: agent.Connect(own), own: own}
	p.readBootClock()
	return p
}

// Start begins the work in the background. Call it once the global provider and propagator are set.
func (p *Processor) Start(provider *sdktrace.TracerProvider) {
	ctx, stop := context.WithCancel(context.Background())
	p.stop, p.Tracer = stop, provider.Tracer(ScopeName)
	go p.Link.Run(ctx)
	go p.watch(ctx, provider)
	Current.Store(p)
}

// guard keeps a panic of the plug-in's from the application. It must be deferred.
func (p *Processor) guard() {
	if problem := recover(); problem != nil {
		p.Link.CountLoss()
		otel.Handle(fmt.Errorf("the Backtrail plug-in has lost a record: %v", problem))
	}
}

// OnStart implements [sdktrace.SpanProcessor].
func (p *Processor) OnStart(ctx context.Context, span sdktrace.ReadWriteSpan) {
	defer p.guard()
	own, parent, kind := span.SpanContext(), localParent(ctx, span.Parent()), span.SpanKind()
	added := &place{key: keyOf(own), source: p.sourceOf(span), span: span, name: span.Name(), role: roleSpan}
	from, above := originOf(own), p.places.get(parent)
	if standIn := standInFor(ctx); standIn != nil && standIn.visit.origin.visit == from.visit {
		if standIn.key == added.key && added.succeed(standIn) {
			p.places.put(added)
			return
		}
		above, parent = standIn, standIn.span.SpanContext()
	}
	switch {
	case above != nil && above.visit.origin.visit == from.visit && above.visit.enter():
		added.visit, added.request = above.visit, above.request
	case originOf(parent).visit == from.visit:
		added.visit, added.role = p.lateVisit(own, added.source, added.name, span.StartTime()), roleTop
	default:
		// A span of any kind may continue a message's trace. No caller waits for it, so its failure is its own to fire.
		isEntry := kind != trace.SpanKindServer || !from.isSigned
		added.visit, added.role = p.newVisit(own.TraceID(), from.visit, from, added.source), either(isEntry, roleEntry, roleTop)
		added.visit.begin(isEntry || from.isDelivery, span.StartTime(), p.bootMs(), number(parent.SpanID()), from.inbound.Text+from.inbound.Unchecked(), added.name)
		if kind == trace.SpanKindServer {
			added.request = added.key
		}
	}
	if kind == trace.SpanKindConsumer {
		added.role = roleEntry
	}
	if kind == trace.SpanKindServer {
		if added.outer = p.outerOf(ctx, added); added.outer != nil {
			p.passName(span, added.outer)
		}
	}
	p.places.put(added)
}

func (p *Processor) newVisit(id trace.TraceID, number uint64, from origin, source *otlp.Source) *visit {
	return &visit{id: agent.VisitID{Trace: id, Number: number}, origin: from, source: source, outlet: p.Link.State().Outlet, bootMs: p.bootMs}
}

// lateVisit begins a visit for work under a span that has ended. Its parent is the visit that the work came from.
func (p *Processor) lateVisit(span trace.SpanContext, source *otlp.Source, operation string, start time.Time) *visit {
	late := p.newVisit(span.TraceID(), markedID(), originOf(span), source)
	late.begin(false, start, p.bootMs(), late.origin.visit, "", operation)
	return late
}

// OnEnd implements [sdktrace.SpanProcessor].
func (p *Processor) OnEnd(span sdktrace.ReadOnlySpan) {
	defer p.guard()
	if open := p.places.get(span.SpanContext()); open != nil && open.holds(span) {
		return
	}
	ended := p.places.take(keyOf(span.SpanContext()))
	if ended == nil {
		return
	}
	if ended.outer != nil {
		p.passOutcome(span, ended)
	}
	v := ended.visit
	v.mu.Lock()
	defer v.mu.Unlock()
	if ended.isRecorded = true; ended.failure != nil || ended.facts != nil {
		span = amendedSpan{span, ended.failure, ended.facts}
	}
	ended.settleCalls(span)
	v.records++
	v.leave()
	v.write(ended.role, ended.source, span)
}

// ForceFlush implements [sdktrace.SpanProcessor].
func (p *Processor) ForceFlush(ctx context.Context) error {
	return p.Link.Flush(ctx)
}

// Shutdown implements [sdktrace.SpanProcessor].
func (p *Processor) Shutdown(ctx context.Context) error {
	p.isShutDown.Store(true)
	p.stop()
	p.lookAtLeaving()
	p.recordAbandoned()
	return p.Link.Flush(ctx)
}

func (p *Processor) sourceOf(span sdktrace.ReadOnlySpan) *otlp.Source {
	scope := span.InstrumentationScope()
	if scope.Name == ScopeName {
		return p.own
	}
	key := scopeKey{scope.Name, scope.Version, scope.SchemaURL, scope.Attributes.Equivalent()}
	source, found := p.sources.Load(key)
	if !found {
		source, _ = p.sources.LoadOrStore(key, otlp.NewSource(span.Resource(), scope))
	}
	return source.(*otlp.Source)
}
