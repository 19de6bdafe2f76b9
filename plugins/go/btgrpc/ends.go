package btgrpc

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	private "backtrail/internal/served"
	"backtrail/internal/visits"
)

// beginningTime is far longer than a server takes to find a call's method.
const beginningTime = time.Second

// errClosing is what a send on a closed connection returns.
var errClosing = status.Error(codes.Unavailable, "transport is closing")

// serverHandler gives otelgrpc the true end of each call. gRPC tells of no end if it lacks the method, and of a good one as a
// panic unwinds.
type serverHandler struct{ stats.Handler }

type servedKey struct{}

type served struct {
	start                                   time.Time
	stopWaiting                             func() bool
	hasBegun, hasReplied, hasTrailer, isCut atomic.Bool
	// hasOwnError says that the handler has failed, other than by its connection's end.
	hasOwnError atomic.Bool
	panic       atomic.Pointer[string]
	// held is nil unless the call has a span of its own, which no other hook holds.
	held *visits.Request
}

func (h serverHandler) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	call := &served{start: time.Now()}
	traced := context.WithValue(h.Handler.TagRPC(ctx, info), servedKey{}, call)
	if request, found := requestOf(traced); found && request.Hold(nil, false) {
		call.held = &request
	}
	// A call to an unknown method does not even get a trailer if its client has left.
	call.stopWaiting = context.AfterFunc(ctx, func() { time.AfterFunc(beginningTime, func() { h.endIfDropped(traced, call) }) })
	return traced
}

func (h serverHandler) endIfDropped(ctx context.Context, call *served) {
	if call.hasBegun.Load() || call.hasTrailer.Load() {
		return
	}
	noteCut(ctx, false)
	h.end(ctx, call, status.FromContextError(ctx.Err()).Err())
}

func (h serverHandler) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if call, found := ctx.Value(servedKey{}).(*served); found {
		switch event := event.(type) {
		case *stats.Begin:
			call.hasBegun.Store(true)
			call.stopWaiting()
		case *stats.OutTrailer:
			if call.hasTrailer.Store(true); !call.hasBegun.Load() {
				h.end(ctx, call, status.Error(codes.Unimplemented, "the server has no such method"))
			}
		case *stats.End:
			// Every call that returns gets a trailer unless its client has left, so few calls pay for a look at the stack.
			if event.Error == nil && !call.hasTrailer.Load() && isUnwinding() {
				if request, found := requestOf(ctx); found {
					request.ExpectDeath()
				}
				h.end(ctx, call, status.Error(codes.Internal, *cmp.Or(call.panic.Load(), new("the call was ended by a panic"))))
				return
			}
			if call.isCut.Load() && !call.hasOwnError.Load() {
				h.end(ctx, call, status.FromContextError(ctx.Err()).Err())
				return
			}
			h.pass(ctx, call, event)
			return
		}
	}
	h.Handler.HandleRPC(ctx, event)
}

// noteCut reports a call that has been cancelled. Only its client does that while the connection stays open.
// gRPC keeps no cause for a connection that has closed.
func noteCut(ctx context.Context, hadBegun bool) {
	// Inside an HTTP server, that server's hook sees who has ended the stream.
	if request, found := requestOf(ctx); found && (private.Server(ctx) == nil || !request.IsWatched()) {
		cut := visits.Cut{By: visits.Unknown, HadBegun: hadBegun}
		if private.HasOpenGRPCConnection(ctx) {
			cut.By = visits.Client
		}
		request.EndEarly(cut)
	}
}

// noteReturn takes the handler's error.
func noteReturn(ctx context.Context, err error) {
	if call, found := ctx.Value(servedKey{}).(*served); found && ctx.Err() != nil {
		call.isCut.Store(true)
		call.hasOwnError.Store(err != nil && !errors.Is(err, errClosing) && !errors.Is(err, context.Canceled))
		noteCut(ctx, call.hasReplied.Load())
	}
}

func (h serverHandler) end(ctx context.Context, call *served, err error) {
	h.pass(ctx, call, &stats.End{BeginTime: call.start, EndTime: time.Now(), Error: err})
}

// pass also gives the call's status to the record of a span that the handler has ended, which otelgrpc leaves alone.
func (h serverHandler) pass(ctx context.Context, call *served, end *stats.End) {
	if request := call.held; request != nil {
		defer request.Release()
		if !request.Span().IsRecording() {
			request.SetAttributes(attribute.Int("rpc.grpc.status_code", int(status.Code(end.Error))))
		}
	}
	h.Handler.HandleRPC(ctx, end)
}

// isUnwinding reports whether a panic or a Goexit has called the deferred function that is running.
func isUnwinding() bool {
	var callers [16]uintptr
	for frames := runtime.CallersFrames(callers[:runtime.Callers(1, callers[:])]); ; {
		frame, hasMore := frames.Next()
		if found := frame.Function == "runtime.gopanic" || frame.Function == "runtime.Goexit"; found || !hasMore {
			return found
		}
	}
}
