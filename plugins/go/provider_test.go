package backtrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/baggage"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

var values = []attribute.Value{
	attribute.StringValue(""), attribute.StringValue("gold"), attribute.StringValue(strings.Repeat("é", 55)),
	attribute.StringValue(strings.Repeat("x", 9000)), attribute.BoolValue(true), attribute.BoolValue(false), attribute.IntValue(0),
	attribute.IntValue(128), attribute.Int64Value(math.MinInt64), attribute.Float64Value(-0.5), {},
	attribute.StringSliceValue([]string{"express", "standard"}), attribute.IntSliceValue([]int{1}), attribute.ByteSliceValue([]byte("1234567")),
	attribute.SliceValue(attribute.StringValue("express"), attribute.IntValue(1)),
	attribute.MapValue(attribute.Int("a", 1), attribute.Int("a", 2), attribute.Map("b", attribute.Map("c", attribute.String("d", "express")))),
}

// useAtRandom makes a span and perhaps a child, by every method that a span has.
func useAtRandom(ctx context.Context, provider trace.TracerProvider, seed uint64) {
	random, at := rand.New(rand.NewPCG(seed, 0)), time.Unix(1_800_000_000, 0)
	keys, kinds := []int{3, 20, 400}[random.IntN(3)], []int{10, len(values)}[random.IntN(2)]
	pairs := func() (made []attribute.KeyValue) {
		for range random.IntN(keys) {
			key := strings.Repeat(fmt.Sprint("k", random.IntN(keys)), []int{0, 1, 1, 1, 1, 1, 1, 40}[random.IntN(8)])
			made = append(made, attribute.KeyValue{Key: attribute.Key(key), Value: values[random.IntN(kinds)]})
		}
		return made
	}
	link := func() trace.Link {
		return trace.Link{SpanContext: trace.SpanContext{}.WithTraceID(trace.TraceID{byte(random.IntN(2))}).WithSpanID(trace.SpanID{1}), Attributes: pairs()}
	}
	tracer := provider.Tracer([]string{"", "parcels"}[random.IntN(2)], trace.WithInstrumentationVersion("1"), trace.WithSchemaURL("url"))
	options := []trace.SpanStartOption{
		trace.WithTimestamp(at), trace.WithAttributes(pairs()...), trace.WithSpanKind(trace.SpanKind(random.IntN(3))),
		trace.WithAttributes(pairs()...), trace.WithLinks(link(), link()), trace.WithNewRoot(),
	}
	ctx, span := tracer.Start(ctx, "first name", options[:1+random.IntN(len(options))]...)
	for range random.IntN(12) {
		switch random.IntN(9) {
		case 0, 1:
			span.SetAttributes(pairs()...)
		case 2:
			span.SetStatus(codes.Code(random.IntN(3)), fmt.Sprint("message ", random.IntN(9)))
		case 3:
			span.AddEvent("event", trace.WithTimestamp(at), trace.WithAttributes(pairs()...))
		case 4:
			span.RecordError([]error{nil, io.EOF}[random.IntN(2)], trace.WithTimestamp(at))
		case 5:
			span.AddLink(link())
		case 6:
			span.SetName("second name")
		case 7:
			_, child := tracer.Start(ctx, "child", trace.WithTimestamp(at))
			child.End(trace.WithTimestamp(at))
		case 8:
			span.End(trace.WithTimestamp(at.Add(time.Second)))
		}
	}
	span.End(trace.WithTimestamp(at.Add(time.Minute)))
}

// stamping gives the SDK's spans the one attribute that the plug-in adds.
type stamping struct{ sdktrace.Sampler }

func (s stamping) ShouldSample(span sdktrace.SamplingParameters) sdktrace.SamplingResult {
	result := s.Sampler.ShouldSample(span)
	result.Attributes = []attribute.KeyValue{attribute.String("backtrail.visit", "copy")}
	return result
}

// withoutIDs also leaves out the plug-in's member of the tracestate.
func withoutIDs(spans []sdktrace.ReadOnlySpan) tracetest.SpanStubs {
	stubs := tracetest.SpanStubsFromReadOnlySpans(spans)
	for i := range stubs {
		// An empty list equals none.
		stubs[i].Events, stubs[i].Links = append([]sdktrace.Event(nil), stubs[i].Events...), append([]sdktrace.Link(nil), stubs[i].Links...)
		for _, of := range []*trace.SpanContext{&stubs[i].SpanContext, &stubs[i].Parent} {
			*of = of.WithTraceState(of.TraceState().Delete("bt"))
			if of.IsValid() {
				*of = of.WithTraceID(trace.TraceID{1}).WithSpanID(trace.SpanID{1})
			}
		}
	}
	return stubs
}

// uploads is the client of a stock exporter.
type uploads struct {
	otlptrace.Client
	spans []*pb.Span
}

func (u *uploads) UploadTraces(_ context.Context, groups []*pb.ResourceSpans) error {
	u.spans = append(u.spans, groups[0].ScopeSpans[0].Spans...)
	return nil
}

func TestProcessorsAndTheAgentGetTheSpansThatTheSDKWouldMake(t *testing.T) {
	state, _ := trace.ParseTraceState("rojo=1")
	remote := trace.SpanContext{}.WithTraceID(trace.TraceID{7}).WithSpanID(trace.SpanID{7}).WithTraceState(state).WithTraceFlags(trace.FlagsRandom)
	parents := []context.Context{t.Context(), trace.ContextWithRemoteSpanContext(t.Context(), remote)}
	limitsOf := func(count, length int) sdktrace.SpanLimits {
		return sdktrace.SpanLimits{
			AttributeValueLengthLimit: length, AttributeValueDepthLimit: length, AttributeCountLimit: count, EventCountLimit: count,
			LinkCountLimit: count, AttributePerEventCountLimit: count, AttributePerLinkCountLimit: count,
		}
	}
	for name, limits := range map[string]sdktrace.SpanLimits{"usual": sdktrace.NewSpanLimits(), "none": limitsOf(-1, -1), "tight": limitsOf(2, 4)} {
		t.Run(name, func(t *testing.T) {
			ours, stock, limited := tracetest.NewSpanRecorder(), tracetest.NewSpanRecorder(), sdktrace.WithRawSpanLimits(limits)
			agent := start(t, limited, sdktrace.WithSpanProcessor(ours))
			sdk := sdktrace.NewTracerProvider(limited, sdktrace.WithSpanProcessor(stock), sdktrace.WithSampler(stamping{sdktrace.AlwaysSample()}))
			for seed := range uint64(100) {
				useAtRandom(parents[seed%2], agent.provider, seed)
				useAtRandom(parents[seed%2], sdk, seed)
			}
			wanted, got := withoutIDs(stock.Ended()), withoutIDs(ours.Ended())
			recorded := slices.DeleteFunc(agent.spans(), func(span *pb.Span) bool { return span.Name == "" })
			require.Equal(t, []int{len(wanted), len(wanted), len(wanted)}, []int{len(ours.Started()), len(got), len(recorded)})
			exported := &uploads{}
			for i, span := range ours.Ended() {
				require.Equal(t, wanted[i], got[i])
				require.NoError(t, otlptrace.NewUnstarted(exported).ExportSpans(t.Context(), []sdktrace.ReadOnlySpan{span}))
				exported.spans[i].TraceState = span.SpanContext().TraceState().Delete("bt").String()
				exported.spans[i].Attributes[0] = recorded[i].Attributes[0]
				recorded[i].Status = cmp.Or(recorded[i].Status, &pb.Status{})
				require.True(t, proto.Equal(exported.spans[i], recorded[i]), "%.600v\n%.600v", exported.spans[i], recorded[i])
			}
		})
	}
}

func TestADeferredEndRecordsAPanicAsTheSDKDoes(t *testing.T) {
	for name, options := range map[string][]sdktrace.TracerProviderOption{"usual": nil, "off": {sdktrace.WithoutPanicRecording()}} {
		t.Run(name, func(t *testing.T) {
			seen := tracetest.NewSpanRecorder()
			options := append(options, sdktrace.WithSpanProcessor(seen))
			for _, provider := range []trace.TracerProvider{sdktrace.NewTracerProvider(options...), start(t, options...).provider} {
				assert.PanicsWithError(t, "out of parcels", func() {
					_, span := provider.Tracer("test").Start(t.Context(), "work")
					defer span.End()
					panic(errors.New("out of parcels"))
				})
			}
			stock, ours := seen.Ended()[0].Events(), seen.Ended()[1].Events()
			require.Len(t, ours, len(stock))
			for i := range stock {
				assert.Equal(t, stock[i].Attributes, ours[i].Attributes)
			}
		})
	}
}

func TestAProcessorGetsSpansOnlyWhileItIsRegisteredAndIsFlushed(t *testing.T) {
	agent, exporter := start(t), tracetest.NewInMemoryExporter()
	batcher := sdktrace.NewBatchSpanProcessor(exporter, sdktrace.WithBatchTimeout(time.Hour))
	seen := tracetest.NewSpanRecorder()
	agent.record(t.Context(), codes.Ok)
	agent.provider.RegisterSpanProcessor(batcher)
	agent.provider.RegisterSpanProcessor(seen)
	agent.record(t.Context(), codes.Ok)
	agent.provider.UnregisterSpanProcessor(seen)
	agent.record(t.Context(), codes.Ok)
	require.NoError(t, agent.provider.ForceFlush(t.Context()))
	assert.Equal(t, []int{2, 1, 3}, []int{len(exporter.GetSpans()), len(seen.Ended()), strings.Count(agent.log(), "[work]")})
	require.NoError(t, agent.provider.Shutdown(t.Context()))
	assert.Empty(t, exporter.GetSpans(), "this exporter forgets its spans as it shuts down")
}

type tagging struct{ *tracetest.SpanRecorder }

func (tagging) OnStart(ctx context.Context, span sdktrace.ReadWriteSpan) {
	span.SetAttributes(attribute.String("tenant", baggage.FromContext(ctx).Member("tenant").Value()))
}

func TestBaggageReachesProcessorsHandlersAndCallees(t *testing.T) {
	for name, options := range map[string][]sdktrace.TracerProviderOption{"alone": nil, "tagged": {sdktrace.WithSpanProcessor(tagging{tracetest.NewSpanRecorder()})}} {
		t.Run(name, func(t *testing.T) {
			agent, received := start(t, options...), make(chan string, 1)
			api := elsewhere(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { received <- r.Header.Get("Baggage") }))
			service := listen(t, Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { fetch(r.Context(), Transport(nil), api) })))
			request, _ := http.NewRequest(http.MethodGet, service, nil)
			request.Header.Set("Baggage", "tenant=larkspur")
			_, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			assert.Equal(t, "tenant=larkspur", <-received)
			assert.Equal(t, options != nil, strings.Contains(agent.last().String(), "larkspur"))
		})
	}
}

type wrappedSpan struct{ trace.Span }

func TestChildrenOfABareOrWrappedSpanJoinItsVisitWhileItIsUsedFromManyGoroutines(t *testing.T) {
	agent := start(t)
	var work sync.WaitGroup
	for range 40 {
		work.Go(func() {
			ctx, request := agent.tracer.Start(t.Context(), "request")
			var children sync.WaitGroup
			for _, parent := range []context.Context{ctx, trace.ContextWithSpan(ctx, wrappedSpan{request}), trace.ContextWithSpanContext(ctx, request.SpanContext())} {
				children.Go(func() {
					agent.record(parent, codes.Ok)
					request.SetAttributes(attribute.Int("rows", len(request.(sdktrace.ReadOnlySpan).Attributes())))
					request.AddEvent("done")
				})
			}
			children.Wait()
			request.End()
		})
	}
	work.Wait()
	assert.Equal(t, []int{40, 40}, []int{strings.Count(agent.log(), "; begin "), strings.Count(agent.log(), "; end 4;")})
}

func TestAWriterHasTheMethodsOfTheServersOwn(t *testing.T) {
	methodsOf := func(w http.ResponseWriter) (names []string) {
		for method := range reflect.TypeOf(w).Methods() {
			if method.Name != "Unwrap" && method.Name != "BacktrailWatch" {
				names = append(names, method.Name)
			}
		}
		return names
	}
	for _, protocol := range []string{"HTTP1", "HTTP2"} {
		start(t)
		found := make(chan [2][]string, 1)
		server := serveOver(t, protocol, 0, Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			found <- [2][]string{methodsOf(w.(interface{ Unwrap() http.ResponseWriter }).Unwrap()), methodsOf(w)}
		})).ServeHTTP)
		_, err := fetch(t.Context(), server.Client().Transport, server.URL)
		require.NoError(t, err)
		methods := <-found
		assert.Equal(t, methods[0], methods[1])
	}
}

// plugins/cases/cost.py measures a whole request.
func TestASpanTakesFourAllocations(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector empties pools at random")
	}
	agent := start(t)
	ctx, request := agent.tracer.Start(t.Context(), "request")
	defer request.End()
	options := []trace.SpanStartOption{trace.WithAttributes(attribute.String("db.system.name", "postgresql"), attribute.Int("zone", 4))}
	rows := []attribute.KeyValue{attribute.Int("rows", 1)}
	assert.LessOrEqual(t, testing.AllocsPerRun(1000, func() {
		_, span := agent.tracer.Start(ctx, "query", options...)
		span.SetAttributes(rows...)
		span.End()
	}), 4.0)
}
