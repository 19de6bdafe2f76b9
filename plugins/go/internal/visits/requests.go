package visits

import (
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/trail"
)

// Request is a request that this process is serving, as the HTTP and gRPC hooks see it.
type Request struct {
	processor *Processor
	place     *place
}

// RequestOf returns the open request that the span lies in.
func (p *Processor) RequestOf(span trace.SpanContext) (_ Request, found bool) {
	inner := p.places.get(span)
	if inner != nil && inner.request != inner.key {
		inner = p.places.get(span.WithSpanID(inner.request.span))
	}
	return Request{p, inner}, inner != nil
}

// IsInRequest reports whether the span lies in an open request.
func (p *Processor) IsInRequest(span trace.SpanContext) bool {
	_, found := p.RequestOf(span)
	return found
}

// Respond notes that the response begins, and returns its trail or nothing. Only a caller inside the fleet is told of
// hosts. The tracestate is the request's header, and the address is the one at which the request came in.
func (r Request) Respond(status int, tracestate, address string) string {
	defer r.processor.guard()
	r.place.responseStatus.Store(int32(status))
	v := r.place.visit
	if !v.origin.isSigned {
		return trail.ParseDown(trail.Find(tracestate)).StrayReply(v.id.Trace)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.origin.inbound.Reply(r.processor.Link.State().Crumb, v.served, address)
}

// Cancel notes that the client has given up before the response.
func (r Request) Cancel() {
	r.place.visit.mu.Lock()
	defer r.place.visit.mu.Unlock()
	if r.place.role == roleEntry {
		r.place.role = roleCancelled
	}
}
