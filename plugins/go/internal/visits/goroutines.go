package visits

import (
	"sync/atomic"
	"unsafe"

	"go.opentelemetry.io/otel/trace"
)

// A call such as http.Get has no context, so only its goroutine shows whose it is. The overlay gives each goroutine
// a mark, which its children inherit.

// Marks is what the overlay makes of an http.Server. Each pointer is a *mark.
type Marks interface {
	BacktrailMark() unsafe.Pointer
	BacktrailSetMark(mark unsafe.Pointer)
	BacktrailGivers() [4]unsafe.Pointer
}

// The states of a mark, which the overlay's runtime reads.
const (
	openRequest uint32 = iota
	// openJob is for a message or a root span. Unlike a request, such an entry may last as long as its process, so its
	// goroutines may also be doing other entries' work.
	openJob
	endedEntry
)

// mark stands for an entry. A goroutine may keep it for good, so it holds no span.
type mark struct {
	// state must come first, where the runtime reads it.
	state               atomic.Uint32
	span                trace.SpanContext
	isRequest, isAdrift bool
	// outer is the mark under which a job began, as do the messages of one batch.
	outer atomic.Pointer[mark]
	// These spare the entry a gap for each call of a poller that it has started, or of a worker that it has used.
	hasLateGap, hasWorkersGap atomic.Bool
}

func (m *mark) end() {
	m.state.Store(endedEntry)
	// Jobs that overlap would otherwise form a chain with no end.
	outer := m.outer.Load()
	for outer != nil && !outer.isRequest && outer.state.Load() == endedEntry {
		outer = outer.outer.Load()
	}
	m.outer.Store(outer)
}

func (p *Processor) ownMark() *mark { return (*mark)(p.Marks.BacktrailMark()) }

// markGoroutine gives the goroutine to the new span, if that is an entry of any kind.
func (p *Processor) markGoroutine(added *place) {
	isRequest, kind := added.request == added, added.span.kind
	isJob := added.role == roleEntry && kind != trace.SpanKindClient && kind != trace.SpanKindProducer
	if p.Marks == nil || !isRequest && !isJob {
		return
	}
	former, isAdrift := p.ownMark(), added.visit.origin.isAdrift
	if isAdrift && former != nil && former.state.Load() == openRequest {
		// Work that has only lost its context is still its request's.
		return
	}
	added.mark, added.formerMark = &mark{span: added.span.own, isRequest: isRequest, isAdrift: isAdrift}, former
	if !isRequest {
		added.mark.state.Store(openJob)
		added.mark.outer.Store(former)
	}
	p.Marks.BacktrailSetMark(unsafe.Pointer(added.mark))
}

// unmarkGoroutine gives the goroutine its former mark, if it has the entry's.
func (p *Processor) unmarkGoroutine(entry *place) {
	if entry.mark != nil && p.ownMark() == entry.mark {
		p.Marks.BacktrailSetMark(unsafe.Pointer(entry.formerMark))
	}
}

// owner is an entry whose work a call may be.
type owner struct {
	span trace.SpanContext
	// hasGap is nil if each call leaves a gap of its own.
	hasGap *atomic.Bool
	// isAdrift says that the entry is a root span which began with no context.
	isAdrift bool
}

func (p *Processor) openRequestOfGoroutine() []owner {
	if own := p.ownMark(); own != nil && own.state.Load() == openRequest {
		return []owner{{span: own.span}}
	}
	return nil
}

// owners returns the open entries that this goroutine has begun or was started by. Unless one is a request, it also
// returns the ended entry that has started the goroutine, and each open one that may have handed it a job.
func (p *Processor) owners() (found []owner) {
	mayBeLate := true
	for own := p.ownMark(); own != nil; own = own.outer.Load() {
		switch state := own.state.Load(); {
		case state == openRequest:
			return append(found, owner{span: own.span})
		case state == openJob:
			found = append(found, owner{own.span, &own.hasWorkersGap, own.isAdrift})
		case mayBeLate:
			found = append(found, owner{own.span, &own.hasLateGap, own.isAdrift})
		}
		mayBeLate = mayBeLate && own.isAdrift
	}
	for _, given := range p.Marks.BacktrailGivers() {
		for giver := (*mark)(given); giver != nil; giver = giver.outer.Load() {
			if giver.state.Load() != endedEntry {
				found = append(found, owner{giver.span, &giver.hasWorkersGap, giver.isAdrift})
			}
		}
	}
	return found
}
