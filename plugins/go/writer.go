package backtrail

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/felixge/httpsnoop"
)

// usualMethods are those that net/http's writers have in both protocols.
type usualMethods interface {
	http.ResponseWriter
	http.Flusher
	io.StringWriter
	FlushError() error
	CloseNotify() <-chan bool
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
	EnableFullDuplex() error
}

// writer has exactly the optional methods of the server's own. httpsnoop takes 25 allocations for that, so the two
// usual sets of methods have types of their own.
func (r *response) writer() http.ResponseWriter {
	usual, isUsual := r.stock.(usualMethods)
	_, canHijack := r.stock.(http.Hijacker)
	_, canReadFrom := r.stock.(io.ReaderFrom)
	pusher, canPush := r.stock.(http.Pusher)
	switch {
	case isUsual && canHijack && canReadFrom && !canPush:
		return &http1Writer{usualWriter{usual, r}}
	case isUsual && !canHijack && !canReadFrom && canPush:
		return &http2Writer{usualWriter{usual, r}, pusher}
	}
	own := &http1Writer{usualWriter{response: r}}
	return httpsnoop.Wrap(r.stock, httpsnoop.Hooks{
		WriteHeader:      func(httpsnoop.WriteHeaderFunc) httpsnoop.WriteHeaderFunc { return own.WriteHeader },
		Write:            func(httpsnoop.WriteFunc) httpsnoop.WriteFunc { return own.Write },
		WriteString:      func(httpsnoop.WriteStringFunc) httpsnoop.WriteStringFunc { return own.WriteString },
		ReadFrom:         func(httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc { return own.ReadFrom },
		Flush:            func(httpsnoop.FlushFunc) httpsnoop.FlushFunc { return own.Flush },
		FlushError:       func(httpsnoop.FlushErrorFunc) httpsnoop.FlushErrorFunc { return own.FlushError },
		SetWriteDeadline: func(httpsnoop.SetWriteDeadlineFunc) httpsnoop.SetWriteDeadlineFunc { return own.SetWriteDeadline },
		Hijack:           func(httpsnoop.HijackFunc) httpsnoop.HijackFunc { return own.Hijack },
	})
}

// usualWriter's own methods do not use usualMethods, so they serve httpsnoop too.
type usualWriter struct {
	usualMethods
	response *response
}

type http1Writer struct{ usualWriter }

type http2Writer struct {
	usualWriter
	http.Pusher
}

func (w *usualWriter) Unwrap() http.ResponseWriter { return w.response.stock }
func (w *usualWriter) Flush()                      { _ = w.response.flush() }
func (w *usualWriter) FlushError() error           { return w.response.flush() }

func (w *usualWriter) WriteHeader(status int) {
	w.response.begin(status)
	w.response.stock.WriteHeader(status)
}

func (w *usualWriter) Write(content []byte) (int, error) {
	return inPieces(w.response, w.response.stock.Write, content)
}

func (w *usualWriter) WriteString(content string) (int, error) {
	return inPieces(w.response, func(piece string) (int, error) { return io.WriteString(w.response.stock, piece) }, content)
}

func (w *usualWriter) SetWriteDeadline(at time.Time) error {
	r := w.response
	err := http.NewResponseController(r.stock).SetWriteDeadline(at)
	if err == nil && !r.isCut() {
		r.deadline.set(at)
	}
	return err
}

// stockOf lets [http.MaxBytesReader] tell the server to close the connection, which takes a private method.
func stockOf(w http.ResponseWriter) http.ResponseWriter {
	if own, isOwn := w.(*http1Writer); isOwn {
		return own.response.stock
	}
	return w
}

func (w *http1Writer) ReadFrom(source io.Reader) (int64, error) { return w.response.readFrom(source) }

func (w *http1Writer) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	r := w.response
	wasCut := r.isCut()
	connection, buffers, err := r.stock.(http.Hijacker).Hijack()
	if err == nil && r.onH2C != nil && isCalledByH2C() {
		r.status.CompareAndSwap(0, http.StatusSwitchingProtocols)
		r.onH2C()
	} else if err == nil {
		r.noteHijack(connection, wasCut)
	}
	return connection, buffers, err
}
