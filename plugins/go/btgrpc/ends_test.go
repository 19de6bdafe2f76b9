package btgrpc

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/stats"
)

func TestACallThatGRPCDropsWithoutAWordEndsAfterItsClientHasLeft(t *testing.T) {
	handler := serverHandler{otelgrpc.NewServerHandler(otelgrpc.WithTracerProvider(sdktrace.NewTracerProvider()))}
	ctx, leave := context.WithCancel(t.Context())
	span := trace.SpanFromContext(handler.TagRPC(ctx, &stats.RPCTagInfo{FullMethodName: "/test.Parcels/Unknown"}))
	require.True(t, span.IsRecording())
	leave()
	require.Eventually(t, func() bool { return !span.IsRecording() }, time.Minute, 10*time.Millisecond)
}
