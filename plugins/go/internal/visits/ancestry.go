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
	outer, standIn *place
}

type readingKey struct{}

func (r *reading) Value(key any) any {
	if _, isOwn := key.(readingKey); isOwn {
		return r
	}
	return r.Context.Value(key)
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
	read    *reading
}

func (p *Processor) ancestryOf(ctx context.Context, above trace.Span, kind trace.SpanKind) (a ancestry) {
	a.ctx, a.given, a.read = ctx, above.SpanContext(), &noReading
	a.parent = a.given
	if a.origin, a.open = p.originOf(above), p.placeOf(above); a.origin.visit != 0 && kind != trace.SpanKindServer {
		return a
	}
	a.read = readingIn(ctx)
	if standIn := a.read.standIn; standIn != nil && keyOf(standIn.span.parent) == keyOf(a.parent) {
		a.standIn = standIn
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
