package served

import (
	"context"
	"errors"
	"os"
	"reflect"
	"sync/atomic"
	"unsafe"
)

// barrier keeps any core from finding a stream's new function before what that holds.
var barrier atomic.Int32

type http2 struct {
	ctx         context.Context
	cancel      *func()
	stockCancel func()
	closed      <-chan struct{}
	// closeErr may be read once the stream is closed.
	closeErr *error
	// pooledStatus may be another response's once the context is cancelled.
	pooledStatus *int
	status       atomic.Int32
}

func http2In(ctx context.Context, response reflect.Value) Exchange {
	response = pooled(response)
	stream := pooled(at(response, "stream"))
	e := &http2{
		ctx: read[context.Context](stream, "ctx"), cancel: address[func()](stream, "cancelCtx"),
		closeErr: address[error](stream, "closeErr"), pooledStatus: address[int](response, "status"),
	}
	// A handler that outlives its request, as under http.TimeoutHandler, may find another request's stream.
	closed := at(stream, "cw")
	if closed.Kind() != reflect.Chan || e.cancel == nil || e.closeErr == nil || e.pooledStatus == nil || !descends(ctx, e.ctx) {
		return nil
	}
	e.closed = *(*chan struct{})(closed.Addr().UnsafePointer())
	return e
}

// pooled follows a pointer that the server may be changing. The caller must check what it gets.
//
//go:norace
func pooled(field reflect.Value) reflect.Value {
	if field.Kind() != reflect.Pointer || !field.CanAddr() {
		return reflect.Value{}
	}
	return structIn(reflect.NewAt(field.Type().Elem(), *(*unsafe.Pointer)(field.Addr().UnsafePointer())))
}

func (e *http2) IsLate() bool { return e.Outcome().HasTimedOut }

// Follow copies the status as the server cancels the stream's context. That is all that the server calls between the
// outermost handler's return and its reuse of the response.
//
// The connection's goroutine may read the function meanwhile. It is one word, and either value will do.
//
//go:norace
func (e *http2) Follow() {
	if e.copyStatus(); e.status.Load() == 0 {
		e.stockCancel = *e.cancel
		copying := e.copyAndCancel
		barrier.Add(1)
		*e.cancel = copying
	}
}

//go:norace
func (e *http2) copyAndCancel() {
	barrier.Load()
	e.copyStatus()
	e.stockCancel()
}

//go:norace
func (e *http2) copyStatus() {
	if status := *e.pooledStatus; e.ctx.Err() == nil {
		e.status.Store(int32(status))
	}
}

func (e *http2) Outcome() Outcome {
	select {
	case <-e.closed:
		err := *e.closeErr
		hasPanicked := err != nil && err.Error() == "http2: handler panicked"
		return Outcome{IsOver: true, HasTimedOut: errors.Is(err, os.ErrDeadlineExceeded), HasPanicked: hasPanicked, Status: int(e.status.Load())}
	default:
		return Outcome{}
	}
}
