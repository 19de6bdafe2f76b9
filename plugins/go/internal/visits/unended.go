package visits

import (
	"runtime"
	"weak"

	"go.opentelemetry.io/otel/attribute"
)

// liveSpan returns nil for a span that has been freed. It needs the visit's lock.
func (open *place) liveSpan() *Span {
	if open.span != nil {
		return open.span
	}
	return open.weakSpan.Value()
}

// mayBeAbandoned excludes a request's own span, since a request that is dropped has hung. It needs the visit's lock.
func (open *place) mayBeAbandoned() bool {
	return open.role == roleSpan || open.role == roleTop && open.request != open
}

// abandoned returns a stand-in for a span that nothing can end any more, or nil. Such a span would keep its visit open
// for ever. The first look lets the span be freed, and later ones find out whether it has been.
func (open *place) abandoned() *record {
	open.visit.mu.Lock()
	defer open.visit.mu.Unlock()
	if !open.mayBeAbandoned() {
		return nil
	}
	if open.span != nil {
		open.sketch, open.weakSpan, open.span = open.span.with(attribute.Bool("backtrail.unended", true)), weak.Make(open.span), nil
		open.sketch.end = open.sketch.start
	}
	if open.liveSpan() == nil {
		return open.sketch
	}
	return nil
}

// recordAbandoned keeps forgotten spans from making an orderly exit a crash. Work that the exit cuts short still is one.
func (p *Processor) recordAbandoned() {
	defer p.guard()
	all := p.places.all()
	for _, open := range all {
		open.abandoned()
	}
	if len(all) > 0 {
		runtime.GC()
	}
	for _, open := range all {
		if sketch := open.abandoned(); sketch != nil {
			p.finish(open, sketch)
		}
	}
}
