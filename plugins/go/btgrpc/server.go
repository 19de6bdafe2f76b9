// Package btgrpc traces gRPC servers and clients with otelgrpc, and carries Backtrail's trails on their responses.
//
//	server := grpc.NewServer(btgrpc.ServerOptions()...)
//	connection, err := grpc.NewClient(target, append(btgrpc.DialOptions(), credentials)...)
package btgrpc

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"backtrail/internal/trail"
	"backtrail/internal/visits"
)

// ServerOptions takes the place of [otelgrpc.NewServerHandler], and has the same options. Put them before other interceptors.
func ServerOptions(options ...otelgrpc.Option) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.StatsHandler(serverHandler{otelgrpc.NewServerHandler(options...)}),
		grpc.ChainUnaryInterceptor(serveUnary),
		grpc.ChainStreamInterceptor(serveStream),
	}
}

func requestOf(ctx context.Context) (_ visits.Request, found bool) {
	if processor := visits.Current.Load(); processor != nil {
		return processor.RequestOf(ctx)
	}
	return visits.Request{}, false
}

// notePanic must be deferred. A panic that is raised again here keeps its stack.
func notePanic(ctx context.Context) {
	if problem := recover(); problem != nil {
		if request, found := requestOf(ctx); found {
			request.Panic(problem)
		}
		if call, found := ctx.Value(servedKey{}).(*served); found {
			call.panic.Store(new(fmt.Sprint(problem)))
		}
		panic(problem)
	}
}

// reply notes that the response begins, and returns the metadata that carries its trail.
//
// A response with no message has its trail in the trailer. A header would stop the client from retrying the call.
func reply(ctx context.Context) metadata.MD {
	request, found := requestOf(ctx)
	if !found {
		return nil
	}
	if call, found := ctx.Value(servedKey{}).(*served); found && ctx.Err() == nil {
		call.hasReplied.Store(true)
	}
	address := ""
	if from, found := peer.FromContext(ctx); found && from.LocalAddr != nil {
		address = from.LocalAddr.String()
	}
	tracestate := strings.Join(metadata.ValueFromIncomingContext(ctx, "tracestate"), ",")
	request.Respond(http.StatusOK)
	if header := request.Trail(tracestate, address); header != "" {
		return metadata.MD{trail.ReplyHeader: {header}}
	}
	return nil
}

func serveUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	defer notePanic(ctx)
	response, err := handler(ctx, request)
	noteReturn(ctx, err)
	if carrier := reply(ctx); err != nil || grpc.SetHeader(ctx, carrier) != nil {
		// This fails only if the call is over.
		_ = grpc.SetTrailer(ctx, carrier)
	}
	return response, err
}

func serveStream(server any, stock grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	defer notePanic(stock.Context())
	stream := &serverStream{ServerStream: stock}
	err := handler(server, stream)
	noteReturn(stock.Context(), err)
	stream.replying.Do(func() { stock.SetTrailer(reply(stock.Context())) })
	return err
}

type serverStream struct {
	grpc.ServerStream
	replying sync.Once
}

func (s *serverStream) begin() {
	if carrier := reply(s.Context()); s.SetHeader(carrier) != nil {
		s.SetTrailer(carrier)
	}
}

func (s *serverStream) SendHeader(header metadata.MD) error {
	s.replying.Do(s.begin)
	return s.ServerStream.SendHeader(header)
}

func (s *serverStream) SendMsg(message any) error {
	s.replying.Do(s.begin)
	return s.ServerStream.SendMsg(message)
}
