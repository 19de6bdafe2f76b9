package backtrail

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"
)

func (a *fakeAgent) record(ctx context.Context, code codes.Code, options ...trace.SpanStartOption) context.Context {
	ctx, span := a.tracer.Start(ctx, "work", options...)
	span.SetStatus(code, "")
	span.End()
	return ctx
}

func TestTheApplicationsSamplerDecidesOnlyWhatItsExportersGet(t *testing.T) {
	for sampler, exported := range map[string]int{"always_off": 0, "always_on": 1} {
		t.Run(sampler, func(t *testing.T) {
			t.Setenv("OTEL_TRACES_SAMPLER", sampler)
			exporter := tracetest.NewInMemoryExporter()
			agent := start(t, sdktrace.WithSyncer(exporter))
			span := trace.SpanContextFromContext(agent.record(t.Context(), codes.Ok))
			assert.Regexp(t, `^.{8}b7acb7ac.{16} b7ac`, span.TraceID().String()+" "+span.SpanID().String())
			assert.Regexp(t, `\[work\] 1 b7ac\w{12} entry 0; end 1`, agent.log())
			require.Len(t, exporter.GetSpans(), exported)
			for _, span := range exporter.GetSpans() {
				assert.Equal(t, []attribute.KeyValue{attribute.String("backtrail.visit", "copy")}, span.Attributes)
			}
		})
	}
}

func TestOnlyTheRootThatMadeATraceIDTakesItsVisitIDFromThat(t *testing.T) {
	agent := start(t)
	id := trace.SpanContextFromContext(agent.record(t.Context(), codes.Ok)).TraceID()
	agent.record(trace.ContextWithSpanContext(t.Context(), trace.SpanContext{}.WithTraceID(id)), codes.Ok)
	assert.Equal(t, 2, strings.Count(agent.log(), "[work] 1 b7ac"))
	assert.Equal(t, 1, strings.Count(agent.log(), id.String()[21:]+" entry 0"))
}

func TestEveryRecordIsCountedOnceWhenGoroutinesRaceWithTheirRequestsEnd(t *testing.T) {
	agent := start(t)
	var work sync.WaitGroup
	for range 200 {
		ctx, request := agent.tracer.Start(t.Context(), "request")
		for range 5 {
			work.Go(func() { otel.GetTextMapPropagator().Inject(ctx, propagation.MapCarrier{}) })
			work.Go(func() { agent.record(ctx, codes.Ok) })
		}
		runtime.Gosched()
		request.End()
	}
	work.Wait()
	log, counted := agent.log(), 0
	ends := regexp.MustCompile(`; end (\d+)`).FindAllStringSubmatch(log, -1)
	for _, end := range ends {
		count, _ := strconv.Atoi(end[1])
		counted += count
	}
	assert.Equal(t, []int{200 * 11, len(ends)}, []int{counted, strings.Count(log, "; begin ")})
}

func TestAFullSpoolCountsItsDropsAndKeepsRoomForFailures(t *testing.T) {
	agent := start(t)
	large := trace.WithAttributes(attribute.String("padding", strings.Repeat("x", 1<<20)))
	for _, code := range []codes.Code{codes.Ok, codes.Error} {
		for range 33 {
			agent.record(t.Context(), code, large)
		}
	}
	drops := agent.spool()[8:]
	// 31 successes fit, and then 4 failures. The Begins after the first failure do not.
	assert.Equal(t, []uint32{2 + 29 + 32, 29}, []uint32{binary.LittleEndian.Uint32(drops), binary.LittleEndian.Uint32(drops[4:])})
}

func TestAVisitIsListedInTheSpoolOnlyWhileItIsOpen(t *testing.T) {
	agent := start(t)
	_, span := agent.tracer.Start(t.Context(), "request")
	listed := func() trace.TraceID { return trace.TraceID(agent.spool()[768<<10:]) }
	require.Eventually(t, func() bool { return listed() == span.SpanContext().TraceID() }, time.Minute, 10*time.Millisecond)
	span.End()
	assert.Zero(t, listed())
}

func TestWithoutTheFolderSpansArePostedUntilTheyAreTaken(t *testing.T) {
	agent := startWithFolder(t, t.TempDir()+"/missing")
	agent.waitFor(`cannot write to .*/missing\] unfit`)
	agent.refuses.Store(true)
	agent.record(t.Context(), codes.Error)
	require.Error(t, agent.provider.ForceFlush(t.Context()))
	agent.refuses.Store(false)
	agent.waitFor(`(?s)note 700; begin entry.*\[work\] 1 \w+ entry 700; end 1`)
}

func TestAReplacedPropagatorOrProviderIsReported(t *testing.T) {
	t.Run("propagator", func(t *testing.T) {
		agent := start(t)
		otel.SetTextMapPropagator(propagation.TraceContext{})
		agent.waitFor(`global propagator.*\] unfit`)
	})
	for name, other := range map[string]trace.TracerProvider{"provider": sdktrace.NewTracerProvider(), "no-op": noop.NewTracerProvider()} {
		t.Run(name, func(t *testing.T) {
			agent := start(t)
			otel.SetTracerProvider(other)
			agent.waitFor(`global tracer provider.*\] unfit`)
		})
	}
}

type wrapper struct {
	trace.TracerProvider
	uses atomic.Int32
}

func (w *wrapper) Tracer(name string, options ...trace.TracerOption) trace.Tracer {
	w.uses.Add(1)
	return w.TracerProvider.Tracer(name, options...)
}

func TestAWrapperAroundTheProviderIsNotReported(t *testing.T) {
	agent := start(t)
	global := &wrapper{TracerProvider: agent.provider}
	otel.SetTracerProvider(global)
	require.Eventually(t, func() bool { return global.uses.Load() > 2 }, time.Minute, 10*time.Millisecond)
	assert.Empty(t, agent.log())
}

func TestAMessageSentThroughAnotherPropagatorIsStillACall(t *testing.T) {
	agent := start(t)
	agent.record(t.Context(), codes.Ok, trace.WithSpanKind(trace.SpanKindProducer))
	assert.Regexp(t, `call message b7ac\w+ 1  ; end 2`, agent.log())
}

func TestAForgottenSpanEndsItsVisitOnceItIsFreedAndAHeldOneDoesNot(t *testing.T) {
	agent := start(t)
	ctx, request := agent.tracer.Start(t.Context(), "request")
	_, held := agent.tracer.Start(ctx, "held")
	agent.tracer.Start(ctx, "forgotten")
	request.End()
	isRecorded := func() bool { runtime.GC(); return strings.Contains(agent.log(), "[forgotten]") }
	require.Eventually(t, isRecorded, time.Minute, 50*time.Millisecond)
	assert.NotContains(t, agent.log(), "end ")
	held.End()
	assert.Regexp(t, `\[held\] .* end 3`, agent.log())
}

func TestAnEmptiedSpoolCausesNoFaultAndIsReplacedWithALoss(t *testing.T) {
	agent := start(t)
	agent.record(t.Context(), codes.Ok)
	paths, _ := filepath.Glob(agent.folder + "/*.spool")
	require.NoError(t, os.Truncate(paths[0], 0))
	agent.record(t.Context(), codes.Ok)
	hasLoss := func() bool { return bytes.HasPrefix(agent.spool(), []byte("BTSPOOL2\x01")) }
	require.Eventually(t, hasLoss, time.Minute, 10*time.Millisecond)
}

func TestARequestThatComesAfterTheShutdownIsALoss(t *testing.T) {
	agent := start(t)
	require.NoError(t, agent.provider.Shutdown(t.Context()))
	Propagator().Extract(t.Context(), propagation.MapCarrier{"traceparent": "00-4bf92f3577b34da6a3ce929d0e0e4736-b7ac67aa0ba902b7-01"})
	assert.EqualValues(t, 1, agent.spool()[8])
}

func TestACallToAWSIsAnsweredByItsStatus(t *testing.T) {
	agent := start(t)
	ctx, span := agent.tracer.Start(t.Context(), "S3.GetObject", clientKind)
	Propagator().Inject(ctx, propagation.MapCarrier{})
	span.SetAttributes(attribute.String("rpc.system", "aws-api"), attribute.Int("http.response.status_code", 404))
	span.SetStatus(codes.Error, "")
	span.End()
	assert.Contains(t, agent.log(), "reply indirect 1 ; end 3")
}

func TestAStartRemovesOnlyDeadSpoolsAndCountsTheirFailures(t *testing.T) {
	agent := start(t)
	agent.record(t.Context(), codes.Ok)
	agent.record(t.Context(), codes.Error)
	agent.record(t.Context(), codes.Unset, trace.WithAttributes(attribute.Int("http.response.status_code", 503)))
	_, open := agent.tracer.Start(t.Context(), "dies")
	defer open.End()
	live, _ := filepath.Glob(agent.folder + "/*.spool")
	require.NoError(t, os.WriteFile(agent.folder+"/dead.spool", agent.spool(), 0o600))
	newest, err := os.Create(agent.folder + "/newest.spool")
	require.NoError(t, err)
	defer newest.Close()
	require.NoError(t, syscall.Fallocate(int(newest.Fd()), 0, 0, 257<<20))
	require.NoError(t, os.Chtimes(newest.Name(), time.Time{}, time.Now().Add(time.Hour)))

	startWithFolder(t, agent.folder)
	left, _ := filepath.Glob(agent.folder + "/*.spool")
	require.Len(t, left, 2)
	require.Contains(t, left, live[0])
	fresh, _ := os.ReadFile(left[1-slices.Index(left, live[0])])
	assert.EqualValues(t, 3, binary.LittleEndian.Uint32(fresh[12:]))
}
