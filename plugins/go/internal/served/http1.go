package served

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"reflect"
	"sync/atomic"
	"syscall"
	"unsafe"
)

type http1 struct {
	response, connection reflect.Value
	state                *atomic.Uint64
	// writeErr may be read once the connection is closed.
	writeErr *error
}

func http1In(response reflect.Value) Exchange {
	connection := at(response, "conn")
	state, err := address[atomic.Uint64](connection, "curState"), address[error](connection, "werr")
	if state == nil || err == nil {
		return nil
	}
	return &http1{response, connection, state, err}
}

func (e *http1) IsLate() bool {
	switch socket := withoutTLS(read[net.Conn](e.connection, "rwc")); socket.(type) {
	case *net.TCPConn, *net.UnixConn:
		// This checks the deadline, and makes no system call.
		raw, err := socket.(syscall.Conn).SyscallConn()
		return err == nil && errors.Is(raw.Write(func(uintptr) bool { return true }), os.ErrDeadlineExceeded)
	}
	// Another kind of connection may move the deadline as it writes, so only the outcome can tell.
	return false
}

func (*http1) Follow() {}

func (e *http1) Outcome() Outcome {
	state, current := http.ConnState(e.state.Load()&0xff), currentResponse(e.connection)
	// A connection keeps its response only if that was its last.
	isKept := current.IsValid() && current.UnsafeAddr() == e.response.UnsafeAddr()
	if isKept && state != http.StateClosed {
		return Outcome{IsOver: state == http.StateHijacked}
	}
	outcome := Outcome{IsOver: true, Status: read[int](e.response, "status")}
	if isKept {
		hasReturned := address[atomic.Bool](e.response, "handlerDone")
		outcome.HasTimedOut, outcome.HasPanicked = errors.Is(*e.writeErr, os.ErrDeadlineExceeded), hasReturned != nil && !hasReturned.Load()
	}
	return outcome
}

// currentResponse returns that of the connection, or the zero Value between requests.
func currentResponse(connection reflect.Value) reflect.Value {
	current := at(connection, "curReq")
	pointer := address[unsafe.Pointer](current, "v")
	if pointer == nil || current.Field(0).Kind() != reflect.Array {
		return reflect.Value{}
	}
	// An atomic.Pointer[T] begins with a [0]*T.
	return reflect.NewAt(current.Field(0).Type().Elem().Elem(), atomic.LoadPointer(pointer)).Elem()
}

func withoutTLS(socket net.Conn) net.Conn {
	if secure, isTLS := socket.(*tls.Conn); isTLS {
		return secure.NetConn()
	}
	return socket
}
