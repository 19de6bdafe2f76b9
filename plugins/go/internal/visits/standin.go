package visits

import (
	"sync/atomic"
)

// The span that a server's boundary starts is a stand-in. The first middleware that reads the request's headers and
// starts a span takes its ID and its place, and the stand-in is then never ended. So a request has one span either way.

// boundary is a request's state from its server's boundary to its handler's end.
type boundary struct {
	// isClaimed says that the stand-in's ID has been given to another span, or that the stand-in is to stay.
	isClaimed atomic.Bool
	successor atomic.Pointer[place]

	// The visit's lock guards these. A successor that has ended is held until the boundary has seen the response's end.
	held   *record
	isOver bool
}

// StandIn lets a middleware's span take the place of the request's. Call Release as the handler ends.
func (r Request) StandIn() { r.first.boundary.Store(&boundary{}) }

// Keep lets no span replace the stand-in any more. It reports whether a server's boundary watches the request.
func (r Request) Keep() (isWatched bool) {
	b := r.first.boundary.Load()
	if b != nil {
		b.isClaimed.Store(true)
	}
	return b != nil
}

// IsWatched reports whether a hook of the plug-in's sees the HTTP response.
func (r Request) IsWatched() bool { return r.first.boundary.Load() != nil || r.HasOwnSpan() }

// IsStandIn reports whether neither a middleware nor Keep has taken the request.
func (r Request) IsStandIn() bool { return r.first.isVacant() }

// HasOwnSpan reports whether the request's span is one that the plug-in has made.
func (r Request) HasOwnSpan() bool { return r.place().source == r.processor.own }

// Release records a successor that has ended.
func (r Request) Release() {
	b := r.first.boundary.Load()
	r.first.visit.mu.Lock()
	held := b.held
	b.held, b.isOver = nil, true
	r.first.visit.mu.Unlock()
	if held != nil {
		r.processor.finish(r.first.ifOpen(), held)
	}
}

// holds reports whether the span must wait for Release.
func (open *place) holds(span *record) bool {
	b := open.boundary.Load()
	if b == nil {
		return false
	}
	open.visit.mu.Lock()
	defer open.visit.mu.Unlock()
	if !b.isOver {
		b.held = span
	}
	return !b.isOver
}

func (open *place) isVacant() bool {
	b := open.boundary.Load()
	return b != nil && !b.isClaimed.Load()
}

// claim returns the stand-in's IDs, for one span alone.
func (a *ancestry) claim() (_ spanKey, isClaimed bool) {
	if standIn := a.standIn; standIn != nil && standIn.boundary.Load().isClaimed.CompareAndSwap(false, true) {
		return standIn.key, true
	}
	return spanKey{}, false
}

// succeed gives the place all that the stand-in had. It fails if the request is over, or its stand-in has been recorded.
func (open *place) succeed(standIn *place) bool {
	b := standIn.boundary.Load()
	standIn.visit.mu.Lock()
	defer standIn.visit.mu.Unlock()
	if b.isOver || !standIn.isOpen.Load() {
		return false
	}
	open.visit, open.request, open.role, open.name = standIn.visit, open, standIn.role, standIn.name
	open.responseStatus.Store(standIn.responseStatus.Load())
	open.mark.Store(standIn.mark.Load())
	open.boundary.Store(b)
	standIn.visit.processor.places.put(open, standIn)
	b.successor.Store(open)
	return true
}
