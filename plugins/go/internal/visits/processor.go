// Package visits makes spans, sorts them into visits, counts their calls and replies, and records each span as it ends.
package visits

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/sdk/instrumentation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/agent"
	"backtrail/internal/otlp"
)

// ScopeName is the scope of the spans that the plug-in makes.
const ScopeName = "backtrail"

// Current is the processor that the HTTP and gRPC hooks report to. They do nothing while it is nil.
var Current atomic.Pointer[Processor]

// Settings are what the application has asked of the SDK.
type Settings struct {
	// Provider is what a span gives as its own.
	Provider trace.TracerProvider
	Resource *resource.Resource
	// Sampler and IDs are nil unless the application has its own.
	Sampler       sdktrace.Sampler
	IDs           sdktrace.IDGenerator
	Limits        sdktrace.SpanLimits
	RecordsPanics bool
}

// Processor has the state of the plug-in.
type Processor struct {
	Link *agent.Link
	// Marks is nil in a build with no overlay.
	Marks             Marks
	settings          Settings
	listeners         atomic.Pointer[[]sdktrace.SpanProcessor]
	own               *otlp.Source
	ownTracer         *tracer
	stock             *sdktrace.TracerProvider
	tracersMu         sync.RWMutex
	tracers           map[scopeKey]*tracer
	places            places
	leaving           leaving
	boot              atomic.Pointer[time.Time]
	stop              context.CancelFunc
	isShutDown        atomic.Bool
	hasWarnedOfClient atomic.Bool
	// isReplaced keeps the watcher from sending another provider a probe at each look.
	isReplaced bool
}

// NewProcessor connects to the agent.
func NewProcessor(settings Settings) *Processor {
	own := otlp.NewSource(settings.Resource, instrumentation.Scope{Name: ScopeName})
	p := &Processor{Link: agent.Connect(own), settings: settings, own: own, tracers: map[scopeKey]*tracer{}}
	p.stock = sdktrace.NewTracerProvider(sdktrace.WithRawSpanLimits(settings.Limits), sdktrace.WithSampler(sdktrace.AlwaysSample()))
	p.ownTracer = p.newTracer(ScopeName)
	p.SetListeners(nil)
	p.readBootClock()
	return p
}

// SetListeners sets the application's span processors.
func (p *Processor) SetListeners(listeners []sdktrace.SpanProcessor) { p.listeners.Store(&listeners) }

// Start begins the work in the background. Call it once the global provider and propagator are set.
func (p *Processor) Start() {
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	go p.Link.Run(ctx)
	go p.watch(ctx)
	Current.Store(p)
}

// guard keeps a panic of the plug-in's from the application. It must be deferred.
func (p *Processor) guard() {
	if problem := recover(); problem != nil {
		p.Link.CountLoss()
		Warn(fmt.Errorf("the Backtrail plug-in has lost a record: %v", problem))
	}
}

// Warn tells the application's error handler from another goroutine. The caller may hold a lock that the handler
// needs, as when a logger's hook makes a call.
func Warn(warning error) { go otel.Handle(warning) }

// join gives a new span its place in a visit.
func (p *Processor) join(s *Span, family *ancestry, from *origin) {
	defer p.guard()
	added, above, aboveVisit := s.place, family.open, family.origin.visit
	added.key, added.span, added.name, added.role = keyOf(s.own), s, s.Name(), roleSpan
	if standIn := family.standIn; standIn != nil && standIn.visit.origin.visit == from.visit {
		if family.hasClaimed && added.succeed(standIn) {
			return
		}
		above, aboveVisit = standIn, from.visit
	}
	switch {
	case above != nil && above.visit.origin.visit == from.visit && above.visit.enter():
		added.visit, added.request = above.visit, above.request
	case aboveVisit == from.visit:
		added.visit, added.role = p.lateVisit(s.own, added.source, added.name, s.start), roleTop
	default:
		// A span of any kind may continue a message's trace. No caller waits for it, so its failure is its own to fire.
		isEntry := s.kind != trace.SpanKindServer || !from.isSigned
		added.visit, added.role = p.newVisit(added.key.trace, from.visit, *from, added.source), either(isEntry, roleEntry, roleTop)
		added.visit.begin(isEntry || from.isDelivery, s.start, number(family.parent.SpanID()), from.inbound.Text+from.inbound.Unchecked(), added.name)
		if s.kind == trace.SpanKindServer {
			added.request = added
		}
	}
	if s.kind == trace.SpanKindConsumer {
		added.role = roleEntry
	}
	if s.kind == trace.SpanKindServer && !family.hasClaimed {
		if added.outer = added.outerIn(family); added.outer != nil {
			p.passName(s, added.outer)
		}
	}
	added.speakFor(family.above)
	p.markGoroutine(added)
	p.places.put(added, nil)
	if left := family.leaves; left != nil && left.key.trace != added.key.trace {
		p.leaveTrace(left, added, family.hasClaimed)
	}
}

func (p *Processor) newVisit(id trace.TraceID, number uint64, from origin, source *otlp.Source) *visit {
	return &visit{id: agent.VisitID{Trace: id, Number: number}, origin: from, source: source, outlet: p.Link.State().Outlet, processor: p}
}

// lateVisit begins a visit for work under a span that has ended. Its parent is the visit that the work came from.
func (p *Processor) lateVisit(span trace.SpanContext, source *otlp.Source, operation string, start time.Time) *visit {
	late := p.newVisit(span.TraceID(), markedID(), originIn(span), source)
	late.isLate = true
	late.begin(false, start, late.origin.visit, "", operation)
	return late
}

// finish records the span of a place, which is nil if that has been recorded.
func (p *Processor) finish(ended *place, span *record) {
	defer p.guard()
	if ended == nil || ended.holds(span) || !p.places.take(ended) {
		return
	}
	p.unmarkGoroutine(ended)
	p.failStandIn(ended, span)
	if ended.outer != nil {
		p.passOutcome(span, ended)
	}
	v := ended.visit
	v.mu.Lock()
	defer v.mu.Unlock()
	if ended.isRecorded = true; ended.failure != nil || ended.facts != nil {
		span = span.amended(ended.failure, ended.facts)
	}
	ended.settleCalls(span)
	v.records++
	v.leave()
	v.write(ended.role, ended.source, span)
}

// ForceFlush posts what waits for the agent.
func (p *Processor) ForceFlush(ctx context.Context) error {
	if p.isShutDown.Load() {
		return nil
	}
	return p.Link.Flush(ctx)
}

// Shutdown records what it still can, and ends the work in the background.
func (p *Processor) Shutdown(ctx context.Context) error {
	if p.isShutDown.Swap(true) {
		return nil
	}
	p.stop()
	p.lookAtLeaving()
	p.recordAbandoned()
	return p.Link.Flush(ctx)
}
