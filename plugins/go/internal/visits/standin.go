package visits

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/failure"
)

// The span that a server's boundary starts is a stand-in. The first middleware that reads the request's headers and
// starts a server span takes its ID and its place, and the stand-in is then dropped. So a request has one span either way.

// boundary is a request's state from the first hook that sees it to its handler's end.
type boundary struct {
	// isServers says that the hook is the overlay's, which lies outside every middleware.
	isServers bool
	// header is that of the HTTP response, and serves only to recognise it.
	header http.Header
	// isClaimed says that the stand-in has been promised to another span, or that the span is to stay.
	isClaimed atomic.Bool
	successor atomic.Pointer[place]
	// hasSpeaker says that a child's failure is the stand-in's.
	hasSpeaker atomic.Bool

	// mu guards the rest. A span that has ended is held until the hook has seen the response's end.
	mu     sync.Mutex
	held   *record
	isOver bool
}

// Hold keeps the request's record back until Release, whenever the application ends its span. It reports false if
// another hook holds the request. The header may be nil. A middleware's span may take the place of a stand-in.
func (r Request) Hold(header http.Header, isStandIn bool) bool {
	b := &boundary{isServers: isStandIn, header: header}
	b.isClaimed.Store(!isStandIn)
	return r.place().boundary.CompareAndSwap(nil, b)
}

// Keep lets no span replace the stand-in any more. It reports whether a server's boundary watches the request.
func (r Request) Keep() (isWatched bool) {
	r.place().keep()
	return r.hasServersBoundary()
}

func (open *place) keep() {
	if open.claim() {
		open.withheld.show()
	}
}

func (r Request) hasServersBoundary() bool {
	b := r.place().boundary.Load()
	return b != nil && b.isServers
}

// IsWatched reports whether a hook of the plug-in's sees the HTTP response.
func (r Request) IsWatched() bool { return r.hasServersBoundary() || r.HasOwnSpan() }

// IsStandIn reports whether neither a middleware nor Keep has taken the request.
func (r Request) IsStandIn() bool { return r.first.isVacant() }

// HasOwnSpan reports whether the request's span is one that the plug-in has made.
func (r Request) HasOwnSpan() bool { return r.place().source == r.processor.own }

// Release records the request's span, if that has ended.
func (r Request) Release() {
	b := r.place().boundary.Load()
	b.mu.Lock()
	held := b.held
	b.held, b.isOver = nil, true
	b.mu.Unlock()
	if held != nil {
		r.processor.finish(r.place().ifOpen(), held)
	}
	if b.isServers {
		// A span that is still open is on another goroutine, and this one goes on to the connection's next request.
		r.processor.unmarkGoroutine(r.first)
	}
}

// StandInUnder finds the request under a middleware that has read its headers and has started no span.
// It returns a context with the stand-in, or nil.
func StandInUnder(ctx context.Context) context.Context {
	if standIn := readingIn(ctx).standInBeside(trace.SpanContextFromContext(ctx)); standIn != nil && standIn.isVacant() {
		return trace.ContextWithSpan(ctx, standIn.span)
	}
	return nil
}

// holds reports whether the span must wait for Release.
func (open *place) holds(span *record) bool {
	b := open.boundary.Load()
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isOver {
		b.held = span
	}
	return !b.isOver
}

func (open *place) isVacant() bool {
	b := open.boundary.Load()
	return b != nil && !b.isClaimed.Load()
}

func (open *place) isLinkToParent(link trace.Link) bool {
	return link.SpanContext.IsValid() && keyOf(link.SpanContext) == keyOf(open.span.parent)
}

// claim succeeds once for a vacant stand-in. It takes nil too.
func (open *place) claim() bool {
	if open == nil {
		return false
	}
	b := open.boundary.Load()
	return b != nil && b.isClaimed.CompareAndSwap(false, true)
}

// speakFor is for a span that starts straight from the request's headers. Unless it is a call, the first such span may
// be a middleware's that was given no kind, so its failure is the request's. The stand-in may be nil.
func (open *place) speakFor(standIn *place) {
	if standIn == nil || open.span.kind == trace.SpanKindClient || open.span.kind == trace.SpanKindProducer {
		return
	}
	if b := standIn.boundary.Load(); b != nil && !b.hasSpeaker.Swap(true) {
		open.speaksFor = standIn
	}
}

func (p *Processor) failStandIn(speaker *place, span *record) {
	if standIn := speaker.speaksFor; standIn != nil && failure.HasFailed(span) {
		Request{p, standIn}.Fail(span.text("error.type"), span.status.Description)
	}
}

// succeed gives the place all that the stand-in had. It fails if the request is over, or its stand-in has been recorded.
func (open *place) succeed(standIn *place) bool {
	b := standIn.boundary.Load()
	b.mu.Lock()
	defer b.mu.Unlock()
	standIn.visit.mu.Lock()
	defer standIn.visit.mu.Unlock()
	if b.isOver || !standIn.isOpen.Load() {
		return false
	}
	open.visit, open.request, open.role, open.name = standIn.visit, open, standIn.role, standIn.name
	open.mark, open.formerMark = standIn.mark, standIn.formerMark
	open.responseStatus.Store(standIn.responseStatus.Load())
	open.boundary.Store(b)
	standIn.visit.processor.places.put(open, standIn)
	b.successor.Store(open)
	// A middleware further out still has the stand-in in its context.
	if standIn.span.freeze(time.Time{}); standIn.withheld != nil {
		standIn.withheld.decided.Store(&open.span.own)
	}
	return true
}

// leaveTrace is for a server span that begins a new trace for an open request. The old trace lacks the request's
// work, so it gets a gap and a link. If the span has claimed a stand-in, it takes over the request's outcome too.
func (p *Processor) leaveTrace(left, added *place, hasClaimed bool) {
	left.visit.mu.Lock()
	hadCalls := left.visit.calls > 0
	left.visit.mu.Unlock()
	left.span.AddLink(trace.Link{SpanContext: added.span.own})
	p.call(left, left.span.own, &Headers{})
	if !hasClaimed || !left.moveTo(added) {
		return
	}
	if hadCalls {
		// A middleware further out has made calls for the request, whose receivers are in the old trace.
		p.call(added, added.span.own, &Headers{})
	}
	if w := left.withheld; w != nil && w.decided.Load() != nil {
		// The application's exporters have spans that name this one as their parent.
		w.show()
	}
	left.span.endAt(time.Time{})
}

// moveTo gives the stand-in's boundary to a span of another trace, unless the request is over.
func (open *place) moveTo(added *place) bool {
	b := open.boundary.Load()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isOver {
		return false
	}
	added.formerMark = open.formerMark
	added.boundary.Store(b)
	open.movedTo.Store(added)
	open.boundary.Store(nil)
	open.visit.mu.Lock()
	defer open.visit.mu.Unlock()
	open.role = roleTop
	return true
}
