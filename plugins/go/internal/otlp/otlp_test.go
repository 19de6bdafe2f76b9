package otlp

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

type capture struct {
	otlptrace.Client
	sent pb.TracesData
}

func (c *capture) UploadTraces(_ context.Context, spans []*pb.ResourceSpans) error {
	c.sent.ResourceSpans = spans
	return nil
}

// encoded returns the span as the plug-in writes it, less its stamp.
func encoded(t *testing.T, span sdktrace.ReadOnlySpan) (*pb.TracesData, *pb.Span) {
	source, data := NewSource(span.Resource(), span.InstrumentationScope()), &pb.TracesData{}
	var pairs Pairs
	for _, pair := range span.Attributes() {
		pairs.Set(&pair, -1)
	}
	require.NoError(t, proto.Unmarshal(Request(map[*Source][][]byte{source: {AppendSpan(nil, span, &pairs, false, []byte("stamp"))}}), data))
	only := data.ResourceSpans[0].ScopeSpans[0].Spans[0]
	require.Equal(t, "stamp", only.Attributes[0].Value.GetStringValue())
	only.Attributes = only.Attributes[1:]
	return data, only
}

func TestASpanIsWhatTheStockExporterWouldSend(t *testing.T) {
	everything := []attribute.KeyValue{
		attribute.String("text", strings.Repeat("é", 9000)), attribute.String("empty", ""), attribute.Bool("yes", true),
		attribute.Bool("no", false), attribute.Int("int", -3), attribute.Float64("float", 0.5), {Key: "nothing"},
		attribute.BoolSlice("bools", []bool{true}), attribute.IntSlice("ints", []int{0, 1}), attribute.StringSlice("texts", nil),
		attribute.Float64Slice("floats", []float64{1}), attribute.ByteSlice("bytes", []byte{0xff}),
		attribute.Slice("mixed", attribute.IntValue(1), attribute.StringValue("a")), attribute.Map("map", attribute.Int("a", 1)),
	}
	state, _ := trace.ParseTraceState("rojo=1")
	parent := trace.SpanContext{}.WithTraceID(trace.TraceID{1}).WithSpanID(trace.SpanID{2}).WithTraceState(state).WithRemote(true)
	tracer := sdktrace.NewTracerProvider(sdktrace.WithSampler(sdktrace.AlwaysSample())).
		Tracer("scope", trace.WithInstrumentationVersion("1"), trace.WithSchemaURL("url"), trace.WithInstrumentationAttributes(everything[2]))
	for _, code := range []codes.Code{codes.Ok, codes.Error} {
		_, span := tracer.Start(trace.ContextWithSpanContext(t.Context(), parent), "name", trace.WithSpanKind(trace.SpanKindConsumer))
		span.SetAttributes(everything...)
		for range 130 {
			span.AddEvent("event", trace.WithAttributes(everything[1:]...))
			span.AddLink(trace.Link{SpanContext: parent, Attributes: everything[1:]})
		}
		span.SetStatus(code, "message")
		span.End()
		stock := &capture{}
		require.NoError(t, otlptrace.NewUnstarted(stock).ExportSpans(t.Context(), []sdktrace.ReadOnlySpan{span.(sdktrace.ReadOnlySpan)}))
		ours, _ := encoded(t, span.(sdktrace.ReadOnlySpan))
		assert.True(t, proto.Equal(&stock.sent, ours))
	}
}

func TestWhatWouldMakeASpanTooLargeIsCountedAsDropped(t *testing.T) {
	_, span := sdktrace.NewTracerProvider().Tracer("").Start(t.Context(), "name")
	span.SetAttributes(attribute.String("huge", strings.Repeat("x", 17<<20)), attribute.Int("small", 1))
	_, kept := encoded(t, span.(sdktrace.ReadOnlySpan))
	assert.Equal(t, []any{1, uint32(1)}, []any{len(kept.Attributes), kept.DroppedAttributesCount})
}

func TestAValueIsNeverNestedDeeperThanTheAgentReads(t *testing.T) {
	nested := attribute.Int("key", 1)
	for range 200 {
		nested = attribute.Map("key", nested)
	}
	_, span := sdktrace.NewTracerProvider().Tracer("").Start(t.Context(), "name")
	span.AddEvent("event", trace.WithAttributes(nested))
	data, _ := encoded(t, span.(sdktrace.ReadOnlySpan))
	request, _ := proto.Marshal(data)
	assert.NoError(t, proto.UnmarshalOptions{RecursionLimit: 100}.Unmarshal(request, data))
}
