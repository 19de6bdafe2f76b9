package visits

import (
	"strconv"

	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

// origin says how a visit began.
//
// It is in the bt member of the first span's tracestate, which every descendant inherits.
// So work that outlives its request finds its visit from a bare span context, and the plug-in keeps nothing for it.
type origin struct {
	// visit is zero for a context that has no origin.
	visit    uint64
	isSigned bool
	// isDelivery says that a queue has passed the signed trail on.
	isDelivery bool
	// isAdrift says that the visit began with no context, and with no sign that a new trace was meant.
	isAdrift bool
	inbound  trail.Down
}

// originVersion is no trail's version, so an origin that a stock propagator sends on is ignored.
const originVersion = '0'

func (o origin) String() string {
	text := strconv.AppendUint(append(make([]byte, 0, 160), originVersion), o.visit, 16)
	text = append(text, either(o.isSigned, either(o.isDelivery, "d", "s"), either(o.isAdrift, "a", "u"))...)
	return string(append(append(text, o.inbound.Text...), o.inbound.Unchecked()...))
}

// originOf spares an open span the parsing of its tracestate.
func (p *Processor) originOf(span trace.Span) origin {
	if own, isOwn := span.(*Span); isOwn && own.place.isOpen.Load() {
		return own.place.visit.origin
	}
	return originIn(span.SpanContext())
}

func originIn(span trace.SpanContext) origin {
	const idEnd = 17
	text := span.TraceState().Get(trail.Member)
	if span.IsRemote() || len(text) <= idEnd || text[0] != originVersion {
		return origin{}
	}
	visit, _ := strconv.ParseUint(text[1:idEnd], 16, 64)
	way := text[idEnd]
	return origin{visit: visit, isSigned: way == 's' || way == 'd', isDelivery: way == 'd', isAdrift: way == 'a', inbound: trail.ParseDown(text[idEnd+1:])}
}
