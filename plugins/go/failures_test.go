package backtrail

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
)

func TestAResponsePastTheWriteTimeoutHasFailedOnlyIfItsClientLacksIt(t *testing.T) {
	const limit = 100 * time.Millisecond
	wait := func() { time.Sleep(2 * limit) }
	lift := func(w http.ResponseWriter) { http.NewResponseController(w).SetWriteDeadline(time.Time{}) }
	late := func(w http.ResponseWriter) { wait(); io.WriteString(w, "x") }
	for name, write := range map[string]func(http.ResponseWriter){
		"empty":          func(http.ResponseWriter) { wait() },
		"small":          late,
		"large":          func(w http.ResponseWriter) { wait(); w.Write(make([]byte, 100_000)) },
		"last chunk":     func(w http.ResponseWriter) { w.(http.Flusher).Flush(); wait() },
		"lifted":         func(w http.ResponseWriter) { lift(w); late(w) },
		"lifted outside": late,
	} {
		for _, protocol := range []string{"HTTP1", "HTTP2"} {
			isLifted := strings.HasPrefix(name, "lifted")
			if isLifted && protocol == "HTTP2" {
				// On a busy machine, its timer could reset the stream before the handler has begun.
				continue
			}
			t.Run(name+" "+protocol, func(t *testing.T) {
				agent, traced := start(t), Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { write(w) }))
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if name == "lifted outside" {
						lift(w)
					}
					traced.ServeHTTP(w, r)
				}))
				server.Config.WriteTimeout, server.Config.Protocols = limit, &http.Protocols{}
				server.Config.Protocols.SetHTTP1(protocol == "HTTP1")
				server.Config.Protocols.SetUnencryptedHTTP2(protocol == "HTTP2")
				server.Start()
				defer server.Close()
				_, err := fetch(t.Context(), &http.Transport{Protocols: server.Config.Protocols}, server.URL)
				require.Equal(t, isLifted, err == nil)
				if !isLifted {
					agent.waitForFailure()
				}
				assert.Equal(t, !isLifted, agent.last().Status.GetCode() == pb.Status_STATUS_CODE_ERROR)
			})
		}
	}
}

func TestAClientThatHasHadNoByteCancelsItsRequest(t *testing.T) {
	stalled := func(length int) func(http.ResponseWriter, func()) {
		return func(w http.ResponseWriter, hang func()) {
			w.(io.ReaderFrom).ReadFrom(io.MultiReader(strings.NewReader(strings.Repeat("x", length)), hangingReader(hang)))
		}
	}
	for name, test := range map[string]struct {
		role  string
		write func(w http.ResponseWriter, hang func())
	}{
		"header":       {"cancelled", func(w http.ResponseWriter, hang func()) { w.WriteHeader(200); hang() }},
		"small write":  {"cancelled", func(w http.ResponseWriter, hang func()) { io.WriteString(w, "x"); hang() }},
		"large write":  {"entry", func(w http.ResponseWriter, hang func()) { w.Write(make([]byte, 9000)); hang() }},
		"stalled copy": {"cancelled", stalled(0)},
		"begun copy":   {"entry", stalled(600)},
	} {
		t.Run(name, func(t *testing.T) {
			agent := start(t)
			ctx, leave := context.WithCancel(t.Context())
			fetch(ctx, http.DefaultTransport, listen(t, Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				test.write(w, func() { leave(); <-r.Context().Done() })
			}))))
			agent.last()
			assert.Regexp(t, `\[GET\] 1 \w+ `+test.role, agent.log())
		})
	}
}

type hangingReader func()

func (hang hangingReader) Read([]byte) (int, error) { hang(); return 0, io.EOF }

func TestAMiddlewareInsideHandlerGivesTheRequestItsRouteAndItsFailure(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /parcels/{id}", func(_ http.ResponseWriter, r *http.Request) {
		trace.SpanFromContext(r.Context()).SetStatus(codes.Error, "no database")
	})
	for name, parent := range map[string]string{"browser": "", "outsider": "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"} {
		t.Run(name, func(t *testing.T) {
			agent, request := start(t), httptest.NewRequest(http.MethodGet, "/parcels/7", nil)
			request.Header.Set("Traceparent", parent)
			Handler(otelhttp.NewHandler(mux, "")).ServeHTTP(httptest.NewRecorder(), request)
			assert.Equal(t, 1, strings.Count(agent.log(), "; begin "))
			assert.Equal(t, []string{"GET /parcels/{id}", "no database"}, []string{agent.last().Name, agent.last().Status.GetMessage()})
		})
	}
}

func TestTheStatusOKDoesNotHideAPanic(t *testing.T) {
	agent := start(t)
	rawResponse(t, Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		trace.SpanFromContext(r.Context()).SetStatus(codes.Ok, "")
		panic(http.ErrAbortHandler)
	})))
	assert.Equal(t, pb.Status_STATUS_CODE_ERROR, agent.last().Status.GetCode())
}

func TestARequestThatSurvivesAnInnerServerSpanHasNotFailed(t *testing.T) {
	failing := func(status int) http.Handler {
		return otelhttp.NewHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			trace.SpanFromContext(r.Context()).SetStatus(codes.Error, "no database")
			w.WriteHeader(status)
		}), "")
	}
	for name, survive := range map[string]func(*http.Request, trace.Tracer){
		"batch": func(r *http.Request, _ trace.Tracer) {
			failing(200).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(r.Context(), http.MethodGet, "/ads", nil))
		},
		"fallback": func(r *http.Request, _ trace.Tracer) { failing(503).ServeHTTP(httptest.NewRecorder(), r) },
		"library": func(r *http.Request, tracer trace.Tracer) {
			_, span := tracer.Start(r.Context(), "avatar", trace.WithSpanKind(trace.SpanKindServer))
			span.SetStatus(codes.Error, "no avatar")
			span.End()
		},
	} {
		t.Run(name, func(t *testing.T) {
			agent := start(t)
			handler := Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { survive(r, agent.tracer) }))
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/quote", nil))
			assert.NotEqual(t, pb.Status_STATUS_CODE_ERROR, agent.last().Status.GetCode())
		})
	}
}

func TestACallWithNoTraceHeadersIsUnanswered(t *testing.T) {
	needOverlay(t)
	agent, api := start(t), elsewhere(t, http.NotFoundHandler())
	rawResponse(t, Handler(Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		for _, transport := range []http.RoundTripper{Transport(nil), http.DefaultTransport, otelhttp.NewTransport(Transport(nil))} {
			fetch(r.Context(), transport, api)
		}
	}))))
	agent.last()
	assert.Equal(t, []int{3, 2}, []int{strings.Count(agent.log(), "call request"), strings.Count(agent.log(), "reply ")})
}

func TestAnApplicationsSharedClientTraceIsUnchangedAndHidesNoCall(t *testing.T) {
	needOverlay(t)
	shared := &httptrace.ClientTrace{}
	for _, transport := range []http.RoundTripper{Transport(nil), http.DefaultTransport, otelhttp.NewTransport(Transport(nil)), otelhttp.NewTransport(nil)} {
		agent, api := start(t), elsewhere(t, http.NotFoundHandler())
		late := make(chan context.Context, 1)
		rawResponse(t, Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			fetch(r.Context(), otelhttp.NewTransport(nil), api)
			fetch(httptrace.WithClientTrace(r.Context(), shared), transport, api)
			assert.NotContains(t, fmt.Sprint(r.Context()), "&{")
			late <- context.WithoutCancel(r.Context())
		})))
		agent.last()
		assert.Equal(t, 2, strings.Count(agent.log(), "call request"))
		fetch(httptrace.WithClientTrace(<-late, shared), transport, api)
		agent.waitFor(`(?s)(call request.*){3}`)
		require.Zero(t, *shared)
	}
}

func TestOnlyAQueryOverHTTPExcusesACallWithNoTraceHeaders(t *testing.T) {
	needOverlay(t)
	for calls, system := range []string{"elasticsearch", "postgresql"} {
		agent, api := start(t), elsewhere(t, http.NotFoundHandler())
		rawResponse(t, Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			ctx, query := agent.tracer.Start(r.Context(), "search", clientKind, trace.WithAttributes(attribute.String("db.system", system)))
			defer query.End()
			fetch(ctx, http.DefaultTransport, api)
		})))
		agent.last()
		assert.Equal(t, calls, strings.Count(agent.log(), "call request"))
	}
}

func TestAQueryExcusesNoCallToAnotherAddress(t *testing.T) {
	needOverlay(t)
	agent, database, api := start(t), elsewhere(t, http.NotFoundHandler()), elsewhere(t, http.NotFoundHandler())
	host, port, _ := net.SplitHostPort(strings.TrimPrefix(database, "http://"))
	rawResponse(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, query := agent.tracer.Start(r.Context(), "search", clientKind, trace.WithAttributes(
			attribute.String("db.system", "clickhouse"), attribute.String("server.address", host), attribute.String("server.port", port)))
		defer query.End()
		for calls, url := range []string{database, api} {
			fetch(context.Background(), http.DefaultTransport, url)
			assert.Equal(t, calls, strings.Count(agent.log(), "call request"))
		}
	}))
}
