package visits

import (
	"fmt"
	"reflect"
	"runtime"
	rt "runtime/trace"
	"sync"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/embedded"
)

// Span behaves as the SDK's does. It keeps what every span has, and leaves events, links and the cutting of values to a
// span of the SDK's that no processor sees.
type Span struct {
	embedded.Span
	place *place

	// mu guards the rest, apart from what no method changes.
	mu sync.Mutex
	record
	hasEnded bool
	task     *rt.Task
}

var _ sdktrace.ReadWriteSpan = (*Span)(nil)

// read calls a method of the record of a span that may be open.
func read[T any](s *Span, method func(*record) T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return method(&s.record)
}

func (s *Span) Name() string             { return read(s, (*record).Name) }
func (s *Span) EndTime() time.Time       { return read(s, (*record).EndTime) }
func (s *Span) Status() sdktrace.Status  { return read(s, (*record).Status) }
func (s *Span) DroppedAttributes() int   { return read(s, (*record).DroppedAttributes) }
func (s *Span) ChildSpanCount() int      { return read(s, (*record).ChildSpanCount) }
func (s *Span) Events() []sdktrace.Event { return read(s, (*record).Events) }
func (s *Span) Links() []sdktrace.Link   { return read(s, (*record).Links) }
func (s *Span) DroppedEvents() int       { return read(s, (*record).DroppedEvents) }
func (s *Span) DroppedLinks() int        { return read(s, (*record).DroppedLinks) }

func (s *Span) SpanContext() trace.SpanContext {
	if w := s.place.withheld; w != nil {
		return w.current()
	}
	return s.own
}

func (s *Span) TracerProvider() trace.TracerProvider { return s.tracer.processor.settings.Provider }

func (s *Span) Attributes() []attribute.KeyValue { return read(s, (*record).Attributes) }

func (s *Span) text(key attribute.Key) string {
	return read(s, func(r *record) string { return r.text(key) })
}

// with copies the record as it is now.
func (s *Span) with(pairs ...attribute.KeyValue) *record {
	return read(s, func(r *record) *record { return r.with(pairs...) })
}

func (s *Span) IsRecording() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.hasEnded
}

func (s *Span) SetName(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasEnded {
		s.name = name
	}
}

func (s *Span) SetStatus(code codes.Code, description string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasEnded && code >= s.status.Code {
		s.status = sdktrace.Status{Code: code, Description: either(code == codes.Error, description, "")}
	}
}

func (s *Span) addChild() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasEnded {
		s.children++
	}
}

func (s *Span) SetAttributes(pairs ...attribute.KeyValue) {
	if !s.setIfOpen(pairs) && s.kind == trace.SpanKindServer {
		s.noteLateStatus(pairs)
	}
}

func (s *Span) setIfOpen(pairs []attribute.KeyValue) (isOpen bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasEnded {
		s.set(pairs)
	}
	return !s.hasEnded
}

// set needs the lock.
func (s *Span) set(pairs []attribute.KeyValue) {
	limits := &s.tracer.processor.settings.Limits
	most := limits.AttributeCountLimit
	if s.isCopy && most > 0 {
		most--
	}
	for i := range pairs {
		pair := &pairs[i]
		isValid := pair.Valid()
		if isValid && !isWithin(&pair.Value, limits.AttributeValueLengthLimit) {
			pair = new(s.tracer.limited(*pair))
		}
		if !isValid || !s.attributes.Set(pair, most) {
			s.dropped++
		}
	}
}

// isWithin reports whether the SDK would surely keep the value as it is.
func isWithin(value *attribute.Value, lengthLimit int) bool {
	switch value.Type() {
	case attribute.STRING:
		return lengthLimit < 0 || len(value.AsString()) <= lengthLimit
	case attribute.STRINGSLICE, attribute.BYTESLICE:
		return lengthLimit < 0
	case attribute.BOOL, attribute.INT64, attribute.FLOAT64, attribute.BOOLSLICE, attribute.INT64SLICE, attribute.FLOAT64SLICE:
		return true
	}
	return false
}

// withDetails returns the span that keeps this one's events and links. It keeps nothing once this one has ended.
func (s *Span) withDetails() trace.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasEnded {
		return nonRecording
	}
	if s.details == nil {
		s.details = s.tracer.stockSpan()
	}
	return s.details.(trace.Span)
}

func (s *Span) AddEvent(name string, options ...trace.EventOption) {
	s.withDetails().AddEvent(name, options...)
}

func (s *Span) RecordError(err error, options ...trace.EventOption) {
	if err != nil {
		s.withDetails().RecordError(err, options...)
	}
}

func (s *Span) AddLink(link trace.Link) { s.withDetails().AddLink(link) }

// End records a panic that is passing, if it is itself the deferred function.
func (s *Span) End(options ...trace.SpanEndOption) {
	var config trace.SpanConfig
	if len(options) > 0 {
		config = trace.NewSpanEndConfig(options...)
	}
	if s.tracer.processor.settings.RecordsPanics {
		if problem := recover(); problem != nil {
			defer panic(problem)
			s.addPanic(problem, config.StackTrace())
		}
	}
	s.place.keep()
	s.endAt(config.Timestamp())
}

func (s *Span) endAt(at time.Time) {
	p, ended, w := s.tracer.processor, &s.record, s.place.withheld
	if !s.freeze(at) || p.isShutDown.Load() {
		return
	}
	if w != nil {
		ended = new(s.record)
		ended.own = w.current()
	}
	if listeners := *p.listeners.Load(); len(listeners) > 0 && (w == nil || w.isShown.Load()) {
		shown := decoded{ended, sync.OnceValue(ended.Attributes)}
		for _, listener := range listeners {
			listener.OnEnd(&shown)
		}
	}
	p.finish(s.place.ifOpen(), ended)
}

// freeze reports whether the span was open.
func (s *Span) freeze(at time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasEnded {
		return false
	}
	if at.IsZero() {
		// The duration is by the monotonic clock.
		at = s.start.Add(time.Since(s.start))
	}
	s.end, s.hasEnded = at, true
	if s.details != nil {
		s.details.(trace.Span).End()
	}
	if s.task != nil {
		s.task.End()
	}
	return true
}

func (s *Span) addPanic(problem any, withStack bool) {
	kind := reflect.TypeOf(problem)
	name := either(kind.PkgPath()+kind.Name() == "", kind.String(), kind.PkgPath()+"."+kind.Name())
	pairs := []attribute.KeyValue{attribute.String("exception.type", name), attribute.String("exception.message", fmt.Sprint(problem))}
	if withStack {
		stack := make([]byte, 2048)
		pairs = append(pairs, attribute.String("exception.stacktrace", string(stack[:runtime.Stack(stack, false)])))
	}
	s.AddEvent("exception", trace.WithAttributes(pairs...))
}
