package visits

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/agent"
)

// youngLooks is about a second. The watcher leaves younger spans alone, so that an ordinary request costs it nothing.
const youngLooks = int32(time.Second / agent.Interval)

// innerLooks is when an inner request is marked too, since it may be a queue's delivery. Few last this long.
const innerLooks = 5 * youngLooks

// stalledLooks is how long a body may make no progress.
const stalledLooks = 30 * youngLooks

const probeName = "backtrail probe"

type probeKey struct{ asker *Processor }

// probe finds out whether a propagator or a provider includes the plug-in's.
type probe struct {
	propagation.MapCarrier
	isAnswered bool
}

// watch looks after the spans that stay open, and checks that the plug-in is still installed.
func (p *Processor) watch(ctx context.Context) {
	for ticks := time.Tick(agent.Interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		p.Link.Maintain()
		p.readBootClock()
		p.checkGlobals()
		p.lookAtLeaving()
		for _, open := range p.places.all() {
			if open.looks++; open.looks > youngLooks {
				p.lookAt(open)
			}
		}
	}
}

func (p *Processor) checkGlobals() {
	defer p.guard()
	asking := probe{MapCarrier: propagation.MapCarrier{}}
	if otel.GetTextMapPropagator().Inject(context.Background(), &asking); !asking.isAnswered {
		p.Link.ReportUnfit("the global propagator lacks backtrail.Propagator")
	}
	if global := otel.GetTracerProvider(); global != p.settings.Provider && !p.isReplaced && !p.isWrapper(global) {
		p.isReplaced = true
		p.Link.ReportUnfit("the global tracer provider is not the one that backtrail.Start made")
	}
}

// isWrapper reports whether the provider leads to the plug-in's, which drops the span that asks.
func (p *Processor) isWrapper(provider trace.TracerProvider) bool {
	asking := &probe{}
	_, span := provider.Tracer(ScopeName).Start(context.WithValue(context.Background(), probeKey{p}, asking), probeName)
	span.End()
	return asking.isAnswered
}

func (p *Processor) answersProbe(ctx context.Context) bool {
	asking, isProbe := ctx.Value(probeKey{p}).(*probe)
	if isProbe {
		asking.isAnswered = true
	}
	return isProbe
}

func (p *Processor) lookAt(open *place) {
	defer p.guard()
	if sketch := open.abandoned(); sketch != nil {
		p.finish(open, sketch)
	}
	isInner := open.visit.origin.isSigned && !open.visit.origin.isDelivery
	if open.isStream && !isInner {
		p.lookForStall(open)
	}
	if open.request != open || isInner && open.looks <= innerLooks || open.isStream {
		return
	}
	if status := cmp.Or(open.responseStatus.Load(), cmp.Or(open.outer, open).responseStatus.Load()); status != 0 {
		// The agent takes a request with such a span for a stream, and not for hung.
		open.isStream = true
		p.addChild(open.span, streamMarker, attribute.Int("http.response.status_code", int(status)))
	} else if name := open.span.Name(); name != open.name {
		open.name = name
		p.addChild(open.span, name, namingAttributes(open.span)...)
	}
}

// lookForStall marks, once, a response that has begun and has stopped short of its Content-Length.
func (p *Processor) lookForStall(open *place) {
	if writes := open.writes.Load(); writes == 0 || writes != open.seenWrites {
		open.seenWrites, open.stillLooks = writes, 0
	} else if open.stillLooks++; open.stillLooks >= stalledLooks && !open.hasStalled {
		open.hasStalled = true
		p.addChild(open.span, open.span.Name(), append(slices.Clip(open.span.Attributes()), attribute.Bool("backtrail.stalled", true))...)
	}
}

// namingAttributes has the request's own, by which redaction finds a value in its name.
func namingAttributes(request sdktrace.ReadOnlySpan) []attribute.KeyValue {
	return append([]attribute.KeyValue{attribute.Bool("backtrail.names_request", true)}, request.Attributes()...)
}

func (p *Processor) addChild(parent trace.Span, name string, attributes ...attribute.KeyValue) {
	ctx := trace.ContextWithSpan(context.Background(), parent)
	_, child := p.StartSpan(ctx, name, trace.SpanKindInternal, attributes)
	child.End()
}

// readBootClock notes when CLOCK_BOOTTIME was zero by Go's monotonic clock, which can be read with no system call.
func (p *Processor) readBootClock() {
	up := uptime()
	boot := time.Now().Add(-up)
	// A pause between the two readings makes the boot seem later. Only a suspension moves it, and that makes it earlier.
	if known := p.boot.Load(); up > 0 && (known == nil || boot.Before(*known)) {
		p.boot.Store(&boot)
	}
}

func (p *Processor) bootMs() uint64 {
	if boot := p.boot.Load(); boot != nil {
		return uint64(time.Since(*boot).Milliseconds())
	}
	return 0
}
