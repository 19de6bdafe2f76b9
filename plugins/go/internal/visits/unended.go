package visits

import (
	"reflect"
	"runtime"
	"slices"
	"unsafe"
	"weak"

	"go.opentelemetry.io/otel/attribute"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
)

// liveSpan returns nil for a span that has been freed. It needs the visit's lock.
func (open *place) liveSpan() sdktrace.ReadOnlySpan {
	if open.weakSpan != nil {
		return open.weakSpan()
	}
	return open.span
}

// mayBeAbandoned excludes a request's own span, since a request that is dropped has hung. It needs the visit's lock.
func (open *place) mayBeAbandoned() bool {
	return open.role == roleSpan || open.role == roleTop && open.request != open.key
}

// abandoned returns a stand-in for a span that nothing can end any more, or nil. Such a span would keep its visit open
// for ever. The first look lets the span be freed, and later ones find out whether it has been.
func (open *place) abandoned() sdktrace.ReadOnlySpan {
	open.visit.mu.Lock()
	defer open.visit.mu.Unlock()
	if !open.mayBeAbandoned() {
		return nil
	}
	if open.span != nil {
		open.sketch, open.weakSpan, open.span = sketchOf(open.span), weaken(open.span), nil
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
			p.OnEnd(sketch)
		}
	}
}

// sketchOf goes through tracetest, which is the only way to make a ReadOnlySpan outside the SDK.
func sketchOf(span sdktrace.ReadOnlySpan) sdktrace.ReadOnlySpan {
	sketch := tracetest.SpanStubFromReadOnlySpan(span)
	sketch.Attributes = append(slices.Clone(sketch.Attributes), attribute.Bool("backtrail.unended", true))
	sketch.EndTime = sketch.StartTime
	return sketch.Snapshot()
}

// weaken makes a weak pointer to a span. The span's type is private to the SDK, so the pointer is to its first byte.
func weaken(span sdktrace.ReadOnlySpan) func() sdktrace.ReadOnlySpan {
	kind, pointer := reflect.TypeOf(span).Elem(), weak.Make((*byte)(reflect.ValueOf(span).UnsafePointer()))
	return func() sdktrace.ReadOnlySpan {
		if first := pointer.Value(); first != nil {
			return reflect.NewAt(kind, unsafe.Pointer(first)).Interface().(sdktrace.ReadOnlySpan)
		}
		return nil
	}
}
