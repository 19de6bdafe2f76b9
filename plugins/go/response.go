package backtrail

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/felixge/httpsnoop"

	"backtrail/internal/trail"
	"backtrail/internal/visits"
)

var (
	replyHeader = http.CanonicalHeaderKey(trail.ReplyHeader)
	// With one of these headers, a proxy supplies the body.
	sendfileHeaders = []string{"X-Accel-Redirect", "X-Sendfile", "X-Lighttpd-Send-File"}
)

// response watches what a handler writes, and adds the trail to its header.
type response struct {
	request    visits.Request
	stock      http.ResponseWriter
	ctx        context.Context
	tracestate string
	isHead     bool
	status     atomic.Int32
	// declared is the Content-Length that the handler owes.
	declared, written atomic.Int64
}

func newResponse(request visits.Request, w http.ResponseWriter, r *http.Request) *response {
	tracestate := strings.Join(r.Header["Tracestate"], ",")
	return &response{request: request, stock: w, ctx: r.Context(), tracestate: tracestate, isHead: r.Method == http.MethodHead}
}

// begin runs just before the header is fixed.
func (r *response) begin(status int) {
	isInterim := status < http.StatusOK && status != http.StatusSwitchingProtocols
	if isInterim || r.status.Load() != 0 {
		return
	}
	r.noteCancellation()
	r.status.Store(int32(status))
	header, address := r.stock.Header(), ""
	if local, isTCP := r.ctx.Value(http.LocalAddrContextKey).(*net.TCPAddr); isTCP && r.tracestate != "" {
		address = local.String()
	}
	// A proxying handler may have copied a callee's trail.
	delete(header, replyHeader)
	if reply := r.request.Respond(status, r.tracestate, address); reply != "" {
		header[replyHeader] = []string{reply}
	}
	mayBeEmpty := r.isHead || status < http.StatusOK || status == http.StatusNoContent || status == http.StatusNotModified
	if length := header["Content-Length"]; len(length) > 0 && !mayBeEmpty && !hasAny(header, sendfileHeaders) {
		declared, _ := strconv.ParseInt(length[0], 10, 64)
		r.declared.Store(declared)
	}
}

func (r *response) noteCancellation() {
	if r.status.Load() == 0 && errors.Is(r.ctx.Err(), context.Canceled) {
		r.request.Cancel()
	}
}

// finish begins the response of a handler that has written nothing.
func (r *response) finish() { r.begin(http.StatusOK) }

func (r *response) isShort() bool { return r.written.Load() < r.declared.Load() }

// writer has exactly the optional methods of the server's own.
func (r *response) writer() http.ResponseWriter {
	return httpsnoop.Wrap(r.stock, httpsnoop.Hooks{
		WriteHeader: func(next httpsnoop.WriteHeaderFunc) httpsnoop.WriteHeaderFunc {
			return func(status int) { r.begin(status); next(status) }
		},
		Write:       func(next httpsnoop.WriteFunc) httpsnoop.WriteFunc { return counting(r, next) },
		WriteString: func(next httpsnoop.WriteStringFunc) httpsnoop.WriteStringFunc { return counting(r, next) },
		ReadFrom:    func(next httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc { return r.copying(next) },
		Flush: func(next httpsnoop.FlushFunc) httpsnoop.FlushFunc {
			return func() { r.begin(http.StatusOK); next() }
		},
		FlushError: func(next httpsnoop.FlushErrorFunc) httpsnoop.FlushErrorFunc {
			return func() error { r.begin(http.StatusOK); return next() }
		},
		Hijack: func(next httpsnoop.HijackFunc) httpsnoop.HijackFunc {
			return func() (net.Conn, *bufio.ReadWriter, error) {
				connection, buffers, err := next()
				if err == nil {
					r.begin(http.StatusSwitchingProtocols)
				}
				return connection, buffers, err
			}
		},
	})
}

func counting[T any](r *response, write func(T) (int, error)) func(T) (int, error) {
	return func(content T) (int, error) {
		r.begin(http.StatusOK)
		written, err := write(content)
		r.written.Add(int64(written))
		return written, err
	}
}

// copying hands the source on as it is, so that the server can still use sendfile.
func (r *response) copying(readFrom httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc {
	return func(source io.Reader) (int64, error) {
		hadBegun := r.status.Load() != 0
		r.begin(http.StatusOK)
		copied, err := readFrom(source)
		if r.written.Add(copied); copied == 0 && !hadBegun {
			// A source that gives nothing leaves the status open.
			r.status.Store(0)
			r.declared.Store(0)
		}
		return copied, err
	}
}

func hasAny(header http.Header, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return header[name] != nil })
}
