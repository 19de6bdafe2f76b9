package visits

import (
	"sync/atomic"

	"go.opentelemetry.io/otel/trace"
)

// A call such as http.Get has no context, so only its goroutine shows whose it is. The overlay gives each goroutine
// a mark, which its children inherit.

// Marks is what the overlay makes of an http.Server.
type Marks interface {
	BacktrailMark() any
	BacktrailSetMark(mark any)
	BacktrailGivers() [2]any
}

// mark stands for a request. A goroutine may keep it for good, so it holds no span.
type mark struct {
	span trace.SpanContext
	// hasLateGap spares the request a revision for each call of a poller that it has started.
	hasLateGap atomic.Bool
}

// MarkGoroutine makes the goroutine the request's. Give Unmark what it returns.
func (r Request) MarkGoroutine() (former any) {
	if marks := r.processor.Marks; marks != nil {
		former = marks.BacktrailMark()
		marks.BacktrailSetMark(&mark{span: r.Span().own})
	}
	return former
}

// Unmark gives the goroutine its former mark.
func (r Request) Unmark(former any) {
	if marks := r.processor.Marks; marks != nil {
		marks.BacktrailSetMark(former)
	}
}

// owner returns the mark of the request for which this goroutine works, or nil. A goroutine that no open request has
// started works for the one that has handed it a job, while that is open.
func (p *Processor) owner() *mark {
	own, _ := p.Marks.BacktrailMark().(*mark)
	for _, given := range p.Marks.BacktrailGivers() {
		if giver, _ := given.(*mark); giver != nil && p.isInRequest(giver.span) && (own == nil || !p.isInRequest(own.span)) {
			return giver
		}
	}
	return own
}
