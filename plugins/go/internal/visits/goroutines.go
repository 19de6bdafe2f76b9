package visits

import (
	"context"
	"runtime/pprof"
	"unsafe"
)

// A call such as http.Get has no context, so only its goroutine shows whose it is. A request's goroutine gets an empty
// set of profile labels, which its children inherit. The set's address stands for the request.

// Go has promised to keep this: go.dev/issue/67401.
//
//go:linkname goroutineLabels runtime/pprof.runtime_getProfLabel
func goroutineLabels() unsafe.Pointer

// MarkGoroutine makes the goroutine the request's, unless it has labels already.
func (r Request) MarkGoroutine() (unmark func()) {
	if goroutineLabels() != nil {
		return func() {}
	}
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels()))
	labels := goroutineLabels()
	r.processor.marked.Store(labels, r.first)
	return func() {
		r.processor.marked.Delete(labels)
		pprof.SetGoroutineLabels(context.Background())
	}
}
