package visits

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"go.opentelemetry.io/otel/attribute"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/otlp"
)

type spanKey struct {
	trace trace.TraceID
	span  trace.SpanID
}

func keyOf(span trace.SpanContext) spanKey {
	return spanKey{span.TraceID(), span.SpanID()}
}

// place is an open span's part in its visit.
type place struct {
	key    spanKey
	visit  *visit
	source *otlp.Source
	// request is the span itself or its nearest ancestor that takes a request, or nil.
	request *place
	// outer is the span that a middleware further out has made for the same request, or nil.
	outer *place
	// speaksFor is the stand-in that fails if this span does, or nil.
	speaksFor *place
	// boundary is nil unless a hook of the plug-in's watches the request.
	boundary atomic.Pointer[boundary]
	// withheld is nil unless the span is a stand-in, and the application has a sampler or a processor.
	withheld *withheld
	// movedTo is the span that has taken this stand-in's request to another trace, or nil.
	movedTo atomic.Pointer[place]
	// responseStatus is the HTTP status of a request whose client has been sent some of its response.
	responseStatus atomic.Int32
	// writes counts the response's writes. It is zero unless the response owes bytes of its Content-Length.
	writes atomic.Uint32
	// mark is nil unless the span is an entry, in a build with the overlay. Its goroutine had formerMark before.
	mark, formerMark *mark
	// isOpen says that the place is in the table.
	isOpen atomic.Bool

	// The shard's lock guards these. They link the places that are not yet in its index.
	isIndexed    bool
	older, newer *place

	// The visit's lock guards these.
	role string
	// awaited is the number of the span's last call, until that is answered.
	awaited                      uint32
	hasCalled, isCut, isRecorded bool
	dialled                      string
	// failure replaces a status that does not show it.
	failure *sdktrace.Status
	// facts are attributes that only Backtrail's record of the span has.
	facts []attribute.KeyValue
	// span gives way to weakSpan and sketch once it has been open for long.
	span     *Span
	weakSpan weak.Pointer[Span]
	sketch   *record

	// Only the watcher uses these, once the place is in the table.
	name  string
	looks int32
	// seenWrites has not changed for stillLooks.
	seenWrites           uint32
	stillLooks           int32
	isStream, hasStalled bool
}

// current is the place of the span that now stands for this one.
func (open *place) current() *place {
	if b := open.boundary.Load(); b != nil {
		return cmp.Or(b.successor.Load(), open)
	}
	return open
}

// ifOpen returns the current place, or nil if its span has been recorded. It takes nil too.
func (open *place) ifOpen() *place {
	if open == nil {
		return nil
	}
	if open = open.current(); !open.isOpen.Load() {
		return nil
	}
	return open
}

// openRequest returns the open request that the span lies in, or nil. It takes nil too.
func (open *place) openRequest() *place {
	if open == nil {
		return nil
	}
	return open.request.ifOpen()
}

// openEntry is as openRequest, but also returns the open span itself if that is another kind of entry.
func (open *place) openEntry() *place {
	if request := open.openRequest(); request != nil || open == nil || open.mark == nil {
		return request
	}
	return open
}

// placeOf returns nil unless the span is open. Only a bare span context or a wrapper of a span costs a search.
func (p *Processor) placeOf(span trace.Span) *place {
	if own, isOwn := span.(*Span); isOwn && own.tracer.processor == p {
		return own.place.ifOpen()
	}
	return p.places.get(span.SpanContext())
}

// places has the open spans, in shards so that cores rarely share a lock.
type places [16]shard

// shard indexes its places only when someone searches it, which few spans live to see.
type shard struct {
	sync.Mutex
	newest *place
	index  map[spanKey]*place
	_      [40]byte // The rest of a cache line.
}

// indexed needs the lock.
func (s *shard) indexed() map[spanKey]*place {
	for s.newest != nil {
		if s.index == nil {
			s.index = map[spanKey]*place{}
		}
		moved := s.newest
		s.remove(moved)
		s.index[moved.key], moved.isIndexed = moved, true
	}
	return s.index
}

func (s *shard) remove(open *place) {
	switch {
	case open.isIndexed:
		delete(s.index, open.key)
	case open.newer != nil:
		open.newer.older = open.older
	default:
		s.newest = open.older
	}
	if open.older != nil {
		open.older.newer = open.newer
	}
	open.older, open.newer = nil, nil
}

func (table *places) lock(key spanKey) *shard {
	found := &table[int(key.trace[15])%len(table)]
	found.Lock()
	return found
}

// put adds a place. It takes the place of a stand-in, unless that is nil.
func (table *places) put(added, standIn *place) {
	s := table.lock(added.key)
	defer s.Unlock()
	if standIn != nil {
		s.remove(standIn)
	}
	if added.older, s.newest = s.newest, added; added.older != nil {
		added.older.newer = added
	}
	added.isOpen.Store(true)
}

// get returns nil unless the span is open, and the context has not been through a propagator.
func (table *places) get(span trace.SpanContext) *place {
	if span.IsRemote() || !span.IsValid() {
		return nil
	}
	s := table.lock(keyOf(span))
	defer s.Unlock()
	return s.indexed()[keyOf(span)]
}

// take reports whether the place was open.
func (table *places) take(ended *place) bool {
	s := table.lock(ended.key)
	defer s.Unlock()
	wasOpen := ended.isOpen.Swap(false)
	if wasOpen {
		s.remove(ended)
	}
	if ended.mark != nil {
		ended.mark.end()
	}
	return wasOpen
}

func (table *places) all() (found []*place) {
	for i := range table {
		table[i].Lock()
		found = slices.AppendSeq(found, maps.Values(table[i].indexed()))
		table[i].Unlock()
	}
	return found
}

func (table *places) ofTrace(id trace.TraceID) (found []*place) {
	s := table.lock(spanKey{trace: id})
	defer s.Unlock()
	for key, open := range s.indexed() {
		if key.trace == id {
			found = append(found, open)
		}
	}
	return found
}
