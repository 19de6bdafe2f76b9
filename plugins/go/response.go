package backtrail

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"go.opentelemetry.io/otel/attribute"

	"backtrail/internal/served"
	"backtrail/internal/trail"
	"backtrail/internal/visits"
)

// The sizes of net/http's buffers, which hold a response until it is flushed or outgrows them.
const (
	http1Buffers = 6 << 10
	http2Buffer  = 4 << 10
	// sniffLen is how much ReadFrom copies before it flushes, on a connection without TLS.
	sniffLen = 512
)

var (
	replyHeader = http.CanonicalHeaderKey(trail.ReplyHeader)
	// With one of these headers, a proxy supplies the body.
	sendfileHeaders = []string{"X-Accel-Redirect", "X-Sendfile", "X-Lighttpd-Send-File"}
)

// response watches what a handler writes, and adds the trail to its header.
type response struct {
	request                visits.Request
	stock                  http.ResponseWriter
	ctx                    context.Context
	tracestate             string
	isHead, isHTTP2, isTLS bool
	// mayBeChunked is false if a body with no length ends with its connection.
	mayBeChunked bool
	deadline     deadline
	// cause is nil unless the overlay tells what has cut the response off.
	cause func() error
	// exchange stands in for the overlay. It is nil too if a middleware hides the server's writer.
	exchange served.Exchange
	// onH2C is nil for most requests.
	onH2C  func()
	status atomic.Int32
	// declared is the Content-Length that the handler owes.
	declared, written atomic.Int64
	// flushed is how much had been written at the last flush.
	flushed atomic.Int64
	// hasSent says that the client has been sent something. Until then the request may still hang or be cancelled.
	hasSent, wasCutFirst, hasTimedOut, isHijacked atomic.Bool
	// writeErr is that of the first write or copy that met a closed connection.
	writeErr atomic.Pointer[error]
	hijacked atomic.Pointer[served.Hijacked]
}

func (r *response) watch(request visits.Request, w http.ResponseWriter, asked *http.Request) {
	r.request, r.stock, r.ctx, r.tracestate = request, w, asked.Context(), strings.Join(asked.Header["Tracestate"], ",")
	r.isHead, r.isHTTP2, r.isTLS = asked.Method == http.MethodHead, asked.ProtoMajor == 2, asked.TLS != nil
	r.mayBeChunked = asked.ProtoAtLeast(1, 1) && asked.Method != http.MethodConnect
	r.deadline.start(asked)
	if own, isWatched := w.(watched); isWatched {
		r.cause = own.BacktrailWatch(r.noteLastWrite)
	} else {
		r.exchange = served.ExchangeOf(r.ctx, w)
	}
}

// begin runs just before the header is fixed.
func (r *response) begin(status int) {
	if r.status.Load() != 0 {
		return
	}
	header, address := r.stock.Header(), ""
	// A client that held a call's trail could pass for a service of the fleet.
	if lines := header["Tracestate"]; lines != nil {
		header["Tracestate"] = trail.Remove(lines)
	}
	if status < http.StatusOK && status != http.StatusSwitchingProtocols {
		return
	}
	r.status.Store(int32(status))
	if local, isTCP := r.ctx.Value(http.LocalAddrContextKey).(*net.TCPAddr); isTCP && r.tracestate != "" {
		address = textOf(local)
	}
	// A proxying handler may have copied a callee's trail.
	delete(header, replyHeader)
	if reply := r.request.Trail(r.tracestate, address); reply != "" {
		header[replyHeader] = []string{reply}
	}
	if length := header["Content-Length"]; len(length) > 0 && !r.hasNoBody() && !hasAny(header, sendfileHeaders) {
		declared, _ := strconv.ParseInt(length[0], 10, 64)
		r.declared.Store(declared)
	}
}

func (r *response) hasNoBody() bool {
	status := r.status.Load()
	return r.isHead || status < http.StatusOK || status == http.StatusNoContent || status == http.StatusNotModified
}

// bufferLen is the most of a body that the server may hold without having sent anything.
func (r *response) bufferLen() int64 {
	if r.isHTTP2 {
		return http2Buffer
	}
	return http1Buffers
}

func (r *response) noteSent(wasCut bool) {
	if !r.hasSent.Swap(true) {
		r.wasCutFirst.Store(wasCut)
		r.request.Respond(int(r.status.Load()))
	}
}

// noteWrite takes the result of a write, and whether the connection was cut before it.
func (r *response) noteWrite(length int64, err error, wasCut bool) {
	r.noteError(err)
	if r.written.Add(length) > r.bufferLen() {
		r.noteSent(wasCut)
	}
	r.request.Progress(r.owed() > 0)
	if errors.Is(err, http.ErrHandlerTimeout) || errors.Is(err, os.ErrDeadlineExceeded) && (!wasCut || r.isHTTP2) {
		r.hasTimedOut.Store(true)
	}
}

func (r *response) flush() error {
	r.begin(http.StatusOK)
	wasCut := r.isCut()
	err := http.NewResponseController(r.stock).Flush()
	r.noteWrite(0, err, wasCut)
	r.noteSent(wasCut)
	if err == nil {
		r.flushed.Store(r.written.Load())
	}
	return err
}

func (r *response) hasUnflushed() bool {
	return !r.hasSent.Load() || r.flushed.Load() < r.written.Load()
}

// finish reports how the response ends for its client, once the handler has returned or aborted.
func (r *response) finish(hasReturned bool) {
	if hijacked := r.hijacked.Load(); hijacked != nil {
		hijacked.Look()
	}
	// A response that has left whole is judged by its status, whatever becomes of the connection.
	isCut := r.isCut() && (!r.hasLeft() || r.wasCutFirst.Load())
	hadBegun := r.hasSent.Load() && !r.wasCutFirst.Load()
	if hasReturned {
		r.begin(http.StatusOK)
		r.noteRPCStatus()
	}
	switch {
	case r.hasTimedOut.Load() || errors.Is(r.ctx.Err(), context.DeadlineExceeded) && served.IsUnderTimeoutHandler(r.stock):
		r.request.EndEarly(visits.TimedOut)
	case isCut:
		r.noteCut(r.causeOfCut(), hadBegun)
	case !hasReturned && !(r.isCut() && r.hasLeft()):
		r.request.EndEarly(visits.Cut{By: visits.Server, ErrorType: "panic", Message: http.ErrAbortHandler.Error()})
		r.request.Panic(http.ErrAbortHandler)
	case r.owed() > 0:
		r.request.EndEarly(visits.Cut{By: visits.Server, ErrorType: "ShortResponse", Message: "the response ended before its Content-Length"})
	case r.cause != nil || r.hasLeft():
	case r.exchange != nil && r.exchange.IsLate():
		r.request.EndEarly(visits.TimedOut)
	case r.exchange != nil:
		r.request.AwaitOutcome(r.exchange)
	case r.deadline.hasPassed(0):
		r.tryLastWrite()
	}
}

func (r *response) noteCut(cause error, hadBegun bool) {
	switch side := sideOf(cause); {
	case errors.Is(cause, os.ErrDeadlineExceeded):
		r.request.EndEarly(visits.TimedOut)
	case side == visits.Server:
		r.request.EndEarly(visits.Closed)
	default:
		r.request.EndEarly(visits.Cut{By: side, HadBegun: hadBegun})
	}
}

// noteLastWrite takes the error of the server's write after the handler. HTTP/2 can give one for a whole response whose
// client then hangs up, so only the server's own cut counts.
func (r *response) noteLastWrite(err error) {
	if cause := cmp.Or(r.cause(), err); !r.hasLeft() && sideOf(cause) == visits.Server {
		r.noteCut(cause, true)
	}
}

// tryLastWrite finds out whether the deadline holds, since a middleware further out may have lifted it.
func (r *response) tryLastWrite() {
	hadUnflushed := r.hasUnflushed()
	if err := r.flush(); errors.Is(err, os.ErrDeadlineExceeded) {
		r.request.EndEarly(visits.TimedOut)
	} else if err != nil || !hadUnflushed {
		r.request.EndEarly(visits.Cut{By: visits.Unknown})
	}
}

// noteRPCStatus reads the outcome of a gRPC call, whose HTTP status is 200 even if it has failed.
func (r *response) noteRPCStatus() {
	for _, name := range []string{"Grpc-Status", http.TrailerPrefix + "Grpc-Status"} {
		if values := r.stock.Header()[name]; len(values) > 0 {
			if code, err := strconv.Atoi(values[0]); err == nil {
				r.request.SetAttributes(attribute.Int("rpc.grpc.status_code", code))
			}
		}
	}
}

// hasLeft reports whether the server needs no further write for the response.
func (r *response) hasLeft() bool {
	hasWholeLength := r.declared.Load() > 0 && r.written.Load() >= r.declared.Load()
	// HTTP/2 ends the stream of a HEAD with its header, and drops what the handler writes.
	return r.isHijacked.Load() || r.isHTTP2 && r.isHead && r.hasSent.Load() || !r.hasUnflushed() && (hasWholeLength || r.hasNoBody())
}

func (r *response) noteHijack(connection net.Conn, wasCut bool) {
	sent := int(r.status.Load())
	owesMore := sent == 0 || r.mayBeChunked && !r.hasNoBody() && r.stock.Header()["Content-Length"] == nil
	r.begin(http.StatusSwitchingProtocols)
	r.noteSent(wasCut)
	r.isHijacked.Store(true)
	if owesMore && !wasCut {
		r.request.Respond(sent)
		r.hijacked.Store(served.WatchHijacked(connection, func(fate served.Fate) {
			switch r.request.Respond(int(r.status.Load())); fate {
			case served.Dropped:
				r.request.EndEarly(visits.Closed)
			case served.Left:
				r.request.EndEarly(visits.Cut{By: visits.Client, HadBegun: sent != 0})
			case served.Closed:
				r.request.EndEarly(visits.Cut{By: visits.Unknown})
			}
		}))
	}
}

func counted[T string | []byte](r *response, write func(T) (int, error), content T) (int, error) {
	wasCut := r.isCut()
	written, err := write(content)
	r.noteWrite(int64(written), err, wasCut)
	// HTTP/2 reports no length for a write that its client's leaving interrupts.
	if err != nil && r.isHTTP2 && r.isCut() && r.written.Load()+int64(len(content)) > r.bufferLen() {
		r.noteSent(wasCut)
	}
	return written, err
}

// readFrom first copies as much as makes the server send something. It hands the rest of the source on as it is, so that the
// server can still use sendfile.
func (r *response) readFrom(source io.Reader) (first int64, err error) {
	if !r.hasSent.Load() {
		firstLen, wasCut := int64(sniffLen), r.isCut()
		if r.isTLS {
			firstLen = r.bufferLen() + 1
		}
		if first, err = r.copy(io.LimitReader(source, firstLen)); err != nil || first < firstLen {
			return first, err
		}
		r.noteSent(wasCut)
	}
	rest, err := r.copyWithProgress(r.copy, source)
	return first + rest, err
}

func (r *response) copy(source io.Reader) (int64, error) {
	hadBegun, wasCut := r.status.Load() != 0, r.isCut()
	r.begin(http.StatusOK)
	copied, err := r.stock.(io.ReaderFrom).ReadFrom(source)
	if r.deadline.hasPassed(headStart) && errors.Is(err, os.ErrDeadlineExceeded) {
		r.noteWrite(copied, os.ErrDeadlineExceeded, wasCut)
	} else {
		r.noteWrite(copied, withoutSourceError(err), wasCut)
	}
	if copied == 0 && !hadBegun {
		// A source that gives nothing leaves the status open.
		r.status.Store(0)
		r.declared.Store(0)
	}
	return copied, err
}

type namedAddress struct {
	*net.TCPAddr
	text string
}

// lastAddress is that of nearly every request, since few servers listen on more than one.
var lastAddress atomic.Pointer[namedAddress]

func textOf(address *net.TCPAddr) string {
	last := lastAddress.Load()
	if last == nil || last.Port != address.Port || string(last.IP) != string(address.IP) || last.Zone != address.Zone {
		last = &namedAddress{address, address.String()}
		lastAddress.Store(last)
	}
	return last.text
}

func hasAny(header http.Header, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return header[name] != nil })
}
