package visits

import (
	"strconv"

	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

// origin says how a visit began.
//
// The sampler writes it into the bt member of the first span's tracestate, which the SDK copies to every descendant.
// So work that outlives its request finds its visit from a bare span context, and the plug-in keeps nothing for it.
type origin struct {
	// visit is zero for a context that has no origin.
	visit    uint64
	isSigned bool
	// isDelivery says that a queue has passed the signed trail on.
	isDelivery bool
	inbound    trail.Down
}

// originVersion is no trail's version, so an origin that a stock propagator sends on is ignored.
const originVersion = '0'

func (o origin) String() string {
	return string(originVersion) + strconv.FormatUint(o.visit, 16) + either(o.isSigned, either(o.isDelivery, "d", "s"), "u") + o.inbound.Text + o.inbound.Unchecked()
}

func originOf(span trace.SpanContext) origin {
	const idEnd = 17
	text := span.TraceState().Get(trail.Member)
	if span.IsRemote() || len(text) <= idEnd || text[0] != originVersion {
		return origin{}
	}
	visit, _ := strconv.ParseUint(text[1:idEnd], 16, 64)
	return origin{visit: visit, isSigned: text[idEnd] != 'u', isDelivery: text[idEnd] == 'd', inbound: trail.ParseDown(text[idEnd+1:])}
}
