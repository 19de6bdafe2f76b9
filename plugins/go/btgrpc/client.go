package btgrpc

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"

	"backtrail/internal/trail"
	"backtrail/internal/visits"
)

// DialOptions takes the place of [otelgrpc.NewClientHandler], and has the same options.
func DialOptions(options ...otelgrpc.Option) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithStatsHandler(clientHandler{otelgrpc.NewClientHandler(options...)}),
		grpc.WithChainUnaryInterceptor(callUnary),
		grpc.WithChainStreamInterceptor(callStream),
	}
}

// clientHandler reads replies. Unlike an interceptor it sees each attempt of a call that is retried.
type clientHandler struct{ stats.Handler }

type attemptKey struct{}

type attempt struct{ hasLeft, isProxied atomic.Bool }

func (h clientHandler) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	traced := h.Handler.TagRPC(ctx, info)
	if trace.SpanContextFromContext(traced).Equal(trace.SpanContextFromContext(ctx)) {
		// A filter has left this call without a span, so a reply could not be told from that of the caller's other calls.
		return context.WithValue(traced, attemptKey{}, nil)
	}
	return context.WithValue(traced, attemptKey{}, &attempt{})
}

func (h clientHandler) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if current, found := ctx.Value(attemptKey{}).(*attempt); found && visits.Current.Load() != nil {
		if header, isAnswered := current.note(event); isAnswered {
			visits.Current.Load().Replied(ctx, header, current.isProxied.Load())
		}
	}
	h.Handler.HandleRPC(ctx, event)
}

func (a *attempt) note(event stats.RPCStats) (header string, isAnswered bool) {
	switch event := event.(type) {
	case *stats.OutHeader:
		a.hasLeft.Store(true)
	case *stats.InHeader:
		header = a.read(event.Header)
		return header, header != ""
	case *stats.InTrailer:
		return a.read(event.Trailer), true
	case *stats.End:
		// A call that never left can have no receiver running on.
		return "", !a.hasLeft.Load()
	}
	return "", false
}

func (a *attempt) read(received metadata.MD) string {
	if slices.ContainsFunc(trail.ProxyHeaders, func(name string) bool { return received.Get(name) != nil }) {
		a.isProxied.Store(true)
	}
	if values := received[trail.ReplyHeader]; len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}

// callUnary takes the trail off the metadata that the application gets, so that a proxying handler cannot pass it on.
func callUnary(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	removeTrails(options)
	return err
}

// removeTrails must wait until the call has ended, which is when gRPC fills in the options.
func removeTrails(options []grpc.CallOption) {
	for _, option := range options {
		switch option := option.(type) {
		case grpc.HeaderCallOption:
			*option.HeaderAddr = withoutTrail(*option.HeaderAddr)
		case grpc.TrailerCallOption:
			*option.TrailerAddr = withoutTrail(*option.TrailerAddr)
		}
	}
}

func callStream(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil {
		return stream, err
	}
	return &clientStream{stream, description.ServerStreams, options}, nil
}

type clientStream struct {
	grpc.ClientStream
	hasManyAnswers bool
	options        []grpc.CallOption
}

func (s *clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err != nil || !s.hasManyAnswers {
		removeTrails(s.options)
	}
	return err
}

func (s *clientStream) Header() (metadata.MD, error) {
	header, err := s.ClientStream.Header()
	return withoutTrail(header), err
}

func (s *clientStream) Trailer() metadata.MD { return withoutTrail(s.ClientStream.Trailer()) }

// withoutTrail leaves its argument as it is, since an interceptor may share that among its callers.
func withoutTrail(received metadata.MD) metadata.MD {
	if received[trail.ReplyHeader] != nil {
		received = maps.Clone(received)
		delete(received, trail.ReplyHeader)
	}
	return received
}
