package visits

import (
	"sync/atomic"
	"unsafe"

	"go.opentelemetry.io/otel/trace"
)

// A call such as http.Get has no context, so only its goroutine shows whose it is. The overlay gives each goroutine
// a mark, which its children inherit.

// Marks is what the overlay makes of an http.Server. Each pointer is a *Mark.
type Marks interface {
	BacktrailMark() unsafe.Pointer
	BacktrailSetMark(mark unsafe.Pointer)
	BacktrailGivers() [4]unsafe.Pointer
}

// Mark stands for a request. A goroutine may keep it for good, so it holds no span.
type Mark struct {
	// hasEnded must come first, where the runtime reads it.
	hasEnded atomic.Uint32
	span     trace.SpanContext
	// These spare the request a gap for each call of a poller that it has started, or of a worker that it has used.
	hasLateGap, hasWorkersGap atomic.Bool
}

// MarkGoroutine makes the goroutine the request's. Give Unmark what it returns.
func (r Request) MarkGoroutine() (former *Mark) {
	marks, request := r.processor.Marks, r.place()
	if marks == nil {
		return nil
	}
	if request.mark.Load() == nil {
		request.mark.CompareAndSwap(nil, &Mark{span: r.Span().own})
	}
	if request.ifOpen() == nil {
		request.mark.Load().hasEnded.Store(1)
	}
	former = (*Mark)(marks.BacktrailMark())
	marks.BacktrailSetMark(unsafe.Pointer(request.mark.Load()))
	return former
}

// Unmark gives the goroutine its former mark.
func (r Request) Unmark(former *Mark) {
	if marks := r.processor.Marks; marks != nil {
		marks.BacktrailSetMark(unsafe.Pointer(former))
	}
}

// owner is a request whose work a call may be.
type owner struct {
	span trace.SpanContext
	// hasGap is nil if each call leaves a gap of its own.
	hasGap *atomic.Bool
}

// owners returns the open request that has started this goroutine. If there is none, it returns the ended one that has,
// and each open one that may have handed it a job.
func (p *Processor) owners() (found []owner) {
	if own := (*Mark)(p.Marks.BacktrailMark()); own != nil && p.isInRequest(own.span) {
		return []owner{{span: own.span}}
	} else if own != nil {
		found = append(found, owner{own.span, &own.hasLateGap})
	}
	for _, given := range p.Marks.BacktrailGivers() {
		if giver := (*Mark)(given); giver != nil && p.isInRequest(giver.span) {
			found = append(found, owner{giver.span, &giver.hasWorkersGap})
		}
	}
	return found
}
