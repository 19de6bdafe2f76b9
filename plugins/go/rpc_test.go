package backtrail

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthy "google.golang.org/grpc/health"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"backtrail/btgrpc"
)

func TestAGRPCStatusInAHeaderOrATrailerIsRecorded(t *testing.T) {
	for _, name := range []string{"Grpc-Status", http.TrailerPrefix + "Grpc-Status"} {
		agent := start(t)
		rawResponse(t, Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(name, "13") })))
		assert.Regexp(t, `rpc.grpc.status_code"\s+value:{int_value:13}`, agent.last().String())
	}
}

func TestAnRPCSpanInsideHandlerFailsOnlyItsOwnRequest(t *testing.T) {
	for path, message := range map[string]string{"/rates.Rates/Get": "no rates", "/batch": ""} {
		agent := start(t)
		Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, span := agent.tracer.Start(r.Context(), "rates.Rates/Get", serverKind, trace.WithAttributes(attribute.String("rpc.system", "connect_rpc")))
			span.SetStatus(codes.Error, "no rates")
			span.End()
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, nil))
		assert.Equal(t, message, agent.last().Status.GetMessage())
	}
}

func TestAGRPCServerInsideHandlerSharesItsVisit(t *testing.T) {
	for _, parent := range []string{"", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"} {
		agent, rpc := start(t), grpc.NewServer(btgrpc.ServerOptions()...)
		health.RegisterHealthServer(rpc, health.UnimplementedHealthServer{})
		server := serveOver(t, "HTTP2", 0, Handler(rpc).ServeHTTP)
		connection, err := grpc.NewClient(server.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		health.NewHealthClient(connection).Check(metadata.AppendToOutgoingContext(t.Context(), "traceparent", parent), &health.HealthCheckRequest{})
		agent.last()
		connection.Close()
		assert.Equal(t, 1, strings.Count(agent.log(), "; begin "), agent.log())
		// Either span may end first, so the entry's must show the failure by itself.
		spans := agent.spans()
		entry := slices.IndexFunc(spans, func(span *pb.Span) bool { return strings.Contains(span.Attributes[0].String(), " entry 0") })
		assert.Regexp(t, `rpc.grpc.status_code"\s+value:{int_value:12}`, spans[entry].String())
	}
}

func TestAGRPCStreamIsUndecidedIfItsConnectionEnds(t *testing.T) {
	for cause, ending := range map[string]string{"client": "entry client", "Stop": "cancelled unknown", "age": "cancelled unknown"} {
		limits := keepalive.ServerParameters{MaxConnectionAge: time.Hour, MaxConnectionAgeGrace: 100 * time.Millisecond}
		if cause == "age" {
			limits.MaxConnectionAge = time.Second
		}
		agent, rpc := start(t), grpc.NewServer(append(btgrpc.ServerOptions(), grpc.KeepaliveParams(limits))...)
		health.RegisterHealthServer(rpc, healthy.NewServer())
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go rpc.Serve(listener)
		connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		ctx, leave := context.WithCancel(t.Context())
		stream, err := health.NewHealthClient(connection).Watch(ctx, &health.HealthCheckRequest{})
		require.NoError(t, err)
		if stream.Recv(); cause == "Stop" {
			rpc.Stop()
		} else if cause == "age" {
			stream.Recv()
		}
		leave()
		agent.last()
		connection.Close()
		rpc.Stop()
		assert.Equal(t, ending, agent.ending())
		assert.Zero(t, agent.failures())
	}
}

// careless ends its call's span, injects into its response, and fails.
type careless struct {
	health.UnimplementedHealthServer
}

func (c careless) Check(ctx context.Context, request *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	defer trace.SpanFromContext(ctx).End()
	injected := propagation.MapCarrier{}
	Propagator().Inject(ctx, injected)
	grpc.SetTrailer(ctx, metadata.New(injected))
	return c.UnimplementedHealthServer.Check(ctx, request)
}

// askCareless returns the call's span and the response's trailer.
func askCareless(t *testing.T, options func() []grpc.ServerOption) (span string, trailer metadata.MD) {
	agent, rpc, listener := start(t), grpc.NewServer(options()...), httptest.NewUnstartedServer(nil).Listener
	health.RegisterHealthServer(rpc, careless{})
	go rpc.Serve(listener)
	defer rpc.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	health.NewHealthClient(connection).Check(t.Context(), &health.HealthCheckRequest{}, grpc.Trailer(&trailer))
	return agent.last().String(), trailer
}

func withBTGRPC() []grpc.ServerOption { return btgrpc.ServerOptions() }

func TestAGRPCCallHasItsStatusThoughItsHandlerHasEndedItsSpan(t *testing.T) {
	span, _ := askCareless(t, withBTGRPC)
	assert.Regexp(t, `rpc.grpc.status_code"\s+value:{int_value:12}`, span)
}

func TestKnownIssueOfAnEndedSpanUnderOtelgrpcAlone(t *testing.T) {
	span, _ := askCareless(t, func() []grpc.ServerOption { return []grpc.ServerOption{grpc.StatsHandler(otelgrpc.NewServerHandler())} })
	knownIssue("a_call_fails_under_otelgrpc_alone_though_its_handler_has_ended_its_span", t, strings.Contains(span, "status_code"))
}

func TestKnownIssueOfAnInjectIntoMetadata(t *testing.T) {
	_, trailer := askCareless(t, withBTGRPC)
	knownIssue("an_inject_into_a_grpc_response_gives_no_trail_away", t, len(trailer["tracestate"]) == 0)
}
