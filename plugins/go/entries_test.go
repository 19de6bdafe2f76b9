package backtrail

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
)

func bare(next http.Handler) http.Handler { return next }

func (a *fakeAgent) entries() (found []*pb.Span) {
	for _, span := range a.spans() {
		if strings.Fields(span.Attributes[0].Value.GetStringValue() + " . .")[2] == "entry" {
			found = append(found, span)
		}
	}
	return found
}

func TestARequestFailsOnceThoughItsHandlerHasEndedItsSpan(t *testing.T) {
	wraps := map[string]func(http.Handler) http.Handler{
		"Handler":  Handler,
		"otelhttp": func(next http.Handler) http.Handler { return otelhttp.NewHandler(next, "") },
		"both":     func(next http.Handler) http.Handler { return otelhttp.NewHandler(Handler(next), "") },
	}
	if hasOverlay {
		wraps["nothing"] = bare
	}
	for name, wrap := range wraps {
		for status, failures := range map[int]int{200: 0, 500: 1} {
			t.Run(fmt.Sprint(name, status), func(t *testing.T) {
				agent := start(t)
				rawResponse(t, wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					defer trace.SpanFromContext(r.Context()).End()
					w.WriteHeader(status)
				})))
				assert.Equal(t, failures, agent.failures())
			})
		}
	}
}

func TestAFrameworksStatusFailsARequestWhoseSpanHasEnded(t *testing.T) {
	agent := start(t)
	for _, status := range []int{404, 503} {
		_, span := agent.tracer.Start(t.Context(), "request", serverKind)
		span.End()
		span.SetAttributes(attribute.Int("http.response.status_code", status))
	}
	assert.Equal(t, 1, agent.failures())
}

func TestAPublicEndpointsOutcomeIsInTheTraceThatHasItsWork(t *testing.T) {
	needOverlay(t)
	for gaps, outerCalls := range map[int]bool{0: false, 1: true} {
		p := newPlay(t)
		public := otelhttp.NewHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			p.names.Store(trace.SpanContextFromContext(r.Context()).TraceID(), "work")
			w.Header().Set("Content-Length", "2")
		}), "", isPublic)
		ask(t, listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if p.names.Store(trace.SpanContextFromContext(r.Context()).TraceID(), "caller"); outerCalls {
				fetch(r.Context(), Transport(nil), p.api)
			}
			public.ServeHTTP(w, r)
		})), "Traceparent: "+outsideParent+"\r\n", "")
		entries := p.agent.entries()
		require.Len(t, entries, 1)
		name, _ := p.names.Load(trace.TraceID(entries[0].TraceId))
		assert.Equal(t, []any{"work", 1}, []any{name, p.agent.failures()})
		assert.Equal(t, []int{gaps, gaps + 1}, []int{p.gapsOf("work"), p.gapsOf("caller")})
		assert.Equal(t, 2, strings.Count(p.agent.log(), "; end "))
	}
}

func TestAStepUnderAMiddlewareThatOnlyReadsHeadersIsTheRequestsChild(t *testing.T) {
	needOverlay(t)
	for _, wrap := range []func(http.Handler) http.Handler{bare, Handler} {
		for _, header := range []string{"", "Traceparent: " + outsideParent + "\r\n"} {
			agent := start(t)
			inner := wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				agent.record(r.Context(), codes.Error, clientKind)
				agent.record(r.Context(), codes.Ok)
			}))
			ask(t, listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				inner.ServeHTTP(w, r.WithContext(otel.GetTextMapPropagator().Extract(r.Context(), propagation.HeaderCarrier(r.Header))))
			})), header, "")
			assert.Regexp(t, `^\[\w*\] .*; begin entry .*\n.*\[work\] 1 \w+ span .*\n.*\[work\] 1 \w+ span .*\n\[POST\] 1 \w+ entry 0; end 3; \.$`, agent.log())
		}
	}
}

func TestACallWithNoContextLeavesAGapInAnyKindOfEntry(t *testing.T) {
	sender := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": outsideParent})
	for name, entry := range map[string]struct {
		ctx  context.Context
		kind trace.SpanKind
	}{
		"request":  {context.Background(), trace.SpanKindServer},
		"consumer": {context.Background(), trace.SpanKindConsumer},
		"message":  {sender, trace.SpanKindInternal},
		"job":      {context.Background(), trace.SpanKindInternal},
	} {
		for client, transport := range map[string]http.RoundTripper{"bare": &http.Transport{}, "traced": Transport(nil)} {
			t.Run(name+", "+client, func(t *testing.T) {
				p := newPlay(t)
				worker := p.worker()
				worker.do(func() {
					_, ended := p.agent.tracer.Start(context.Background(), "earlier", trace.WithSpanKind(entry.kind))
					ended.End()
					_, open := p.agent.tracer.Start(entry.ctx, name, trace.WithSpanKind(entry.kind))
					p.names.Store(ended.SpanContext().TraceID(), "ended")
					p.names.Store(open.SpanContext().TraceID(), "open")
					t.Cleanup(func() { open.End() })
				})
				p.gapsAfterCall(worker, transport)
				assert.Equal(t, []int{1, 0}, []int{p.gapsOf("open"), p.gapsOf("ended")})
			})
		}
	}
}

func (p *play) begin(on *actor, name string, kind trace.SpanKind) (span trace.Span) {
	on.do(func() { _, span = p.agent.tracer.Start(context.Background(), name, trace.WithSpanKind(kind)) })
	p.names.Store(span.SpanContext().TraceID(), name)
	p.t.Cleanup(func() { span.End() })
	return span
}

func TestEachOpenMessageOfABatchGetsTheGap(t *testing.T) {
	p := newPlay(t)
	consumer := p.worker()
	p.begin(consumer, "A", trace.SpanKindConsumer)
	ended := p.begin(consumer, "B", trace.SpanKindConsumer)
	p.begin(consumer, "C", trace.SpanKindConsumer)
	ended.End()
	assert.ElementsMatch(t, []string{"A", "C"}, p.gapsAfterCall(consumer, &http.Transport{}))
}

func TestWorkersThatALongRootSpanHasStartedStillPassOnARequestsJob(t *testing.T) {
	p := newPlay(t)
	main := p.worker()
	p.begin(main, "main", trace.SpanKindInternal)
	var first, second *actor
	main.do(func() { first, second = p.worker(), p.worker() })
	a, _ := p.request("A")
	hand("queued", a, first)
	hand("queued", first, second)
	assert.ElementsMatch(t, []string{"A", "main"}, p.gapsAfterCall(second, &http.Transport{}))
}

func TestACallInAnEarlierRequestsContextLeavesAGap(t *testing.T) {
	p := newPlay(t)
	earlier, end := p.request("earlier")
	end()
	a, _ := p.request("A")
	a.do(func() { fetch(earlier.ctx, Transport(nil), p.api) })
	assert.Equal(t, 1, p.gapsOf("A"))
}

func TestAnInjectIntoTheResponseGivesNoTrailAway(t *testing.T) {
	injecting := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		otel.GetTextMapPropagator().Inject(r.Context(), propagation.HeaderCarrier(w.Header()))
	})
	for calls, handler := range []http.Handler{injecting, http.TimeoutHandler(injecting, time.Minute, "")} {
		agent := start(t)
		answer := ask(t, listen(t, Handler(handler)), "Traceparent: "+outsideParent+"\r\nTracestate: rojo=1\r\n", "")
		assert.Regexp(t, `Traceparent:\[00-4bf9\S+ Tracestate:\[rojo=1\]`, answer)
		// The copy of the header that a TimeoutHandler gives out cannot be told from a call's.
		assert.Equal(t, calls, strings.Count(agent.log(), "call request"))
	}
}

func TestAWebSocketThatAlsoOffersH2CIsAnOrdinaryOne(t *testing.T) {
	agent := start(t)
	t.Setenv("BACKTRAIL_WRAPS_ALL", "")
	ask(t, listen(t, Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		connection, _, _ := http.NewResponseController(w).Hijack()
		defer connection.Close()
		io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
	}))), "Connection: Upgrade\r\nUpgrade: websocket, h2c\r\n", "")
	agent.waitFor("; end 1")
	assert.NotContains(t, agent.log(), "unfit")
}

func TestALongHeadOverHTTP2IsWhole(t *testing.T) {
	agent := start(t)
	server := serveOver(t, "HTTP2", 0, Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write(make([]byte, 2*http2Buffer))
		<-r.Context().Done()
		io.WriteString(w, "the end")
	})).ServeHTTP)
	request := httptest.NewRequest(http.MethodHead, server.URL, nil)
	response, err := server.Client().Transport.RoundTrip(request)
	require.NoError(t, err)
	response.Body.Close()
	agent.last()
	assert.Empty(t, agent.ending())
}

func TestAMiddlewaresSpanOfNoKindFailsItsRequest(t *testing.T) {
	needOverlay(t)
	for _, wrap := range []func(http.Handler) http.Handler{bare, Handler} {
		for _, header := range []string{"", "Traceparent: " + outsideParent + "\r\n"} {
			for code, want := range map[codes.Code]pb.Status_StatusCode{codes.Unset: pb.Status_STATUS_CODE_UNSET, codes.Error: pb.Status_STATUS_CODE_ERROR} {
				agent := start(t)
				inner := wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					agent.record(r.Context(), codes.Error)
					trace.SpanFromContext(r.Context()).SetStatus(code, "the database is down")
				}))
				ask(t, listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					ctx, span := agent.tracer.Start(otel.GetTextMapPropagator().Extract(r.Context(), propagation.HeaderCarrier(r.Header)), "request")
					defer span.End()
					inner.ServeHTTP(w, r.WithContext(ctx))
				})), header, "")
				entries := agent.entries()
				require.Len(t, entries, 1)
				assert.Equal(t, want, entries[0].GetStatus().GetCode())
			}
		}
	}
}

func TestAJobsCallLeavesNoGapInItsDispatchersOtherJobs(t *testing.T) {
	p := newPlay(t)
	dispatcher := p.worker()
	ended := p.begin(dispatcher, "ended", trace.SpanKindInternal)
	ended.End()
	for _, name := range []string{"first", "second"} {
		ctx := trace.ContextWithSpan(context.Background(), p.begin(dispatcher, name, trace.SpanKindInternal))
		var worker *actor
		dispatcher.do(func() { worker = p.worker() })
		worker.do(func() { fetch(ctx, Transport(nil), p.api) })
	}
	// The count includes a job's own call.
	assert.Equal(t, []int{0, 1, 1}, []int{p.gapsOf("ended"), p.gapsOf("first"), p.gapsOf("second")})
}

func TestAPollAfterAMessageHasBeenHandedOver(t *testing.T) {
	p := newPlay(t)
	consumer := p.worker()
	message := p.begin(consumer, "message", trace.SpanKindConsumer)
	var worker *actor
	consumer.do(func() { worker = p.worker() })
	p.gapsAfterCall(consumer, Transport(nil))
	worker.do(func() { message.End() })
	knownIssue("a_go_consumers_poll_leaves_no_gap_in_a_message_that_it_has_handed_over", t, p.gapsOf("message") == 0)
}

func TestARootSpanThatHasLostAMessagesContextLeavesAGap(t *testing.T) {
	p := newPlay(t)
	consumer := p.worker()
	p.begin(consumer, "message", trace.SpanKindConsumer)
	ctx := trace.ContextWithSpan(context.Background(), p.begin(consumer, "step", trace.SpanKindInternal))
	consumer.do(func() { fetch(ctx, Transport(nil), p.api) })
	assert.Equal(t, 1, p.gapsOf("message"))
}
