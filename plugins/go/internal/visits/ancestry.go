package visits

import (
	"context"
	"slices"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

// reading is a context in which the plug-in's propagator has read headers.
type reading struct {
	context.Context
	// parent is what it has read, since a later propagator may replace that.
	parent trace.SpanContext
	// outer is the open request whose headers a middleware has read again. So is standIn, if it was vacant then.
	// A stand-in with a remote parent is there from the start, since a middleware may have a propagator of its own.
	outer, standIn *place
}

type readingKey struct{}

func (r *reading) Value(key any) any {
	if _, isOwn := key.(readingKey); isOwn {
		return r
	}
	return r.Context.Value(key)
}

// standInBeside returns the stand-in that has this parent too, or nil.
func (r *reading) standInBeside(parent trace.SpanContext) *place {
	if r.standIn == nil || keyOf(r.standIn.span.parent) != keyOf(parent) {
		return nil
	}
	return r.standIn
}

var noReading reading

func readingIn(ctx context.Context) *reading {
	if found, isFound := ctx.Value(readingKey{}).(*reading); isFound {
		return found
	}
	return &noReading
}

// ancestry is what a context says of a span that starts in it.
type ancestry struct {
	ctx context.Context
	// given is the context's span. So is parent, but that is not remote if it is this process's own.
	given, parent trace.SpanContext
	// origin and open are the parent's. The second is nil once the parent has ended.
	origin origin
	open   *place
	// standIn is the stand-in beside which the span starts, or nil.
	standIn *place
	// leaves is the open request for which this server span begins a new trace, as at a public endpoint, or nil.
	leaves *place
	// above is the stand-in whose child the span becomes though its context has only the request's headers, or nil.
	above *place
	// hasClaimed says that the span is to replace standIn or leaves.
	hasClaimed bool
	read       *reading
}

func (p *Processor) ancestryOf(ctx context.Context, above trace.Span, kind trace.SpanKind, config *trace.SpanConfig) (a ancestry) {
	a.ctx, a.given, a.read = ctx, above.SpanContext(), &noReading
	a.parent = a.given
	if a.origin, a.open = p.originOf(above), p.placeOf(above); a.origin.visit != 0 && kind != trace.SpanKindServer {
		return a
	}
	a.read = readingIn(ctx)
	a.standIn = a.read.standInBeside(a.parent)
	switch standIn := a.read.standIn; {
	case kind != trace.SpanKindServer && a.standIn != nil && a.standIn.current() == standIn && !config.NewRoot():
		// A middleware has only read the headers, so the stand-in is still the request.
		a = p.ancestryOf(trace.ContextWithSpan(ctx, standIn.span), standIn.span, kind, config)
		a.above = standIn
		return a
	case kind != trace.SpanKindServer || !config.NewRoot() || a.standIn != nil && a.standIn.isVacant():
	case standIn != nil && slices.ContainsFunc(config.Links(), standIn.isLinkToParent):
		a.leaves = standIn.ifOpen()
	case a.read.outer != nil:
		a.leaves = a.read.outer.ifOpen()
	}
	// On a port that it shares with HTTP, otelgrpc calls the outer span a remote parent.
	if outer := a.read.outer; outer != nil && a.parent.IsRemote() {
		if local := a.parent.WithRemote(false); originIn(local).visit == outer.visit.origin.visit {
			a.parent, a.origin, a.open = local, outer.visit.origin, p.places.get(local)
		}
	}
	return a
}

// originFor decides whether a span begins a visit. It also returns the origin as the span's tracestate has it.
func (p *Processor) originFor(a *ancestry, id trace.TraceID, kind trace.SpanKind, pairs []attribute.KeyValue, config *trace.SpanConfig) (origin, string) {
	member := a.parent.TraceState().Get(trail.Member)
	// A request that finds some other span current, such as the one that started its server, is new all the same.
	takesRequest := kind == trace.SpanKindServer && a.open.openRequest() == nil
	if !takesRequest && a.origin.visit != 0 {
		return a.origin, member
	}
	if a.standIn != nil && a.standIn.key.trace == id {
		return a.standIn.visit.origin, a.standIn.span.own.TraceState().Get(trail.Member)
	}
	isMeant := kind == trace.SpanKindServer || kind == trace.SpanKindConsumer || config.NewRoot() || len(config.Links()) > 0
	fresh := origin{visit: markedID(), isAdrift: !a.parent.HasTraceID() && !isMeant}
	// The application's own generator may repeat a trace ID.
	if p.settings.IDs == nil && !a.parent.HasTraceID() {
		fresh.visit = firstVisitID(id)
	}
	if a.parent.IsRemote() {
		// A later propagator, such as b3, replaces the parent and loses its trail.
		if member == "" && keyOf(a.read.parent) == keyOf(a.parent) {
			member = a.read.parent.TraceState().Get(trail.Member)
		}
		fresh.inbound, fresh.isSigned = trail.ParseDown(member).Check(p.Link.State().Key, id)
		isPushed := slices.ContainsFunc(pairs, showsDelivery)
		fresh.isDelivery = fresh.isSigned && isPushed
		if fresh.isSigned || isPushed || kind != trace.SpanKindServer {
			fresh.inbound = fresh.inbound.WithoutSignature()
		}
	}
	return fresh, fresh.String()
}
