package backtrail

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"reflect"
	"syscall"
	"time"

	"backtrail/internal/served"
	"backtrail/internal/visits"
)

// net/http keeps this error private. It stands for a stream that the client has reset.
const streamReset = "http2: stream closed"

var errNoCause = errors.New("the connection has ended, and nothing shows why")

// sideOf takes the first error that a connection or a stream met.
func sideOf(cause error) visits.Side {
	switch {
	case errors.Is(cause, net.ErrClosed), errors.Is(cause, os.ErrDeadlineExceeded):
		return visits.Server
	case errors.Is(cause, io.EOF), errors.Is(cause, io.ErrUnexpectedEOF), isReset(cause), cause.Error() == streamReset:
		return visits.Client
	}
	return visits.Unknown
}

func isReset(err error) bool {
	return errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

// isCut reports whether the connection or stream is of no more use.
func (r *response) isCut() bool {
	switch {
	case r.writeErr.Load() != nil:
		return true
	case r.cause != nil:
		return r.cause() != nil
	}
	return served.WasCancelledByServer(r.ctx, r.exchange)
}

// causeOfCut must wait until the handler is over, since it may use the writer.
func (r *response) causeOfCut() error {
	if r.cause != nil && r.cause() != nil {
		return r.cause()
	}
	if err := r.writeErr.Load(); err != nil {
		return *err
	}
	controller := http.NewResponseController(r.stock)
	if r.isHTTP2 {
		// A reset cancels the request just before it closes the stream.
		for range 20 {
			if err := controller.Flush(); r.exchange != nil && r.exchange.IsLate() {
				return os.ErrDeadlineExceeded
			} else if err != nil {
				return err
			}
			time.Sleep(time.Millisecond)
		}
		return errNoCause
	}
	// HTTP/1 cancels a request when a read or a write fails, and closes the socket after a failed write.
	switch err := controller.SetReadDeadline(time.Time{}); {
	case err == nil:
		return io.EOF
	case reflect.TypeOf(r.stock).String() == "*http.response":
		// No middleware can have hidden such a write.
		return err
	}
	return errNoCause
}

// noteError takes that of a write or a flush.
func (r *response) noteError(err error) {
	if isReset(err) || errors.Is(err, net.ErrClosed) {
		r.writeErr.CompareAndSwap(nil, new(err))
	}
}

// withoutSourceError takes the error of a copy, and returns nil if that came from its source.
func withoutSourceError(err error) error {
	failed, isNetwork := errors.AsType[*net.OpError](err)
	if !isNetwork || failed.Op != "write" && failed.Op != "readfrom" {
		return nil
	}
	if failed.Op == "write" {
		return err
	}
	if call, isCall := failed.Err.(*os.SyscallError); isCall && (call.Syscall == "sendfile" || errors.Is(err, syscall.EPIPE)) {
		return err
	}
	return withoutSourceError(failed.Err)
}
