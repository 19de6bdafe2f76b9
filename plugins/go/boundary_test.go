package backtrail

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"backtrail/internal/trail"
	"backtrail/internal/visits"
)

func TestABuildThatLacksTheOverlayIsUnfitUnlessItWrapsAll(t *testing.T) {
	agent := start(t)
	assert.NotContains(t, agent.log(), "unfit")
	t.Setenv("BACKTRAIL_WRAPS_ALL", "")
	hookNetHTTP(visits.Current.Load())
	assert.Equal(t, !hasOverlay, strings.Contains(agent.log(), "BACKTRAIL_WRAPS_ALL=true] unfit"))
}

func TestARequestHasOneSpanWhateverTracesIt(t *testing.T) {
	needOverlay(t)
	for name, wrap := range map[string]func(http.Handler) http.Handler{
		"nothing":  func(next http.Handler) http.Handler { return next },
		"Handler":  Handler,
		"otelhttp": func(next http.Handler) http.Handler { return otelhttp.NewHandler(next, "") },
		"both":     func(next http.Handler) http.Handler { return otelhttp.NewHandler(Handler(next), "") },
	} {
		for _, protocol := range []string{"HTTP1", "HTTP2"} {
			for caller, isTraced := range map[string]bool{"browser": false, "fleet": true} {
				t.Run(name+" "+protocol+" "+caller, func(t *testing.T) {
					exported, mux := tracetest.NewSpanRecorder(), http.NewServeMux()
					agent := start(t, sdktrace.WithSpanProcessor(exported))
					mux.HandleFunc("GET /parcels/{id}", func(_ http.ResponseWriter, r *http.Request) { agent.record(r.Context(), codes.Ok) })
					server := serveOver(t, protocol, 0, wrap(mux).ServeHTTP)
					transport, visitCount := server.Client().Transport, 1
					if isTraced {
						transport, visitCount = Transport(transport), 2
					}
					_, err := fetch(t.Context(), transport, server.URL+"/parcels/7")
					require.NoError(t, err)
					agent.waitFor(`\[GET /parcels/{id}\] 1 \w+ (entry|top) 0; end 2`)
					assert.Equal(t, visitCount, strings.Count(agent.log(), "; begin "))
					assert.Equal(t, isTraced, strings.Contains(agent.log(), "reply direct"))
					spans := exported.Ended()
					require.Len(t, spans, 1+visitCount)
					assert.Equal(t, spans[1].SpanContext().SpanID(), spans[0].Parent().SpanID())
					assert.Equal(t, isTraced, spans[1].Parent().IsValid())
					assert.Equal(t, name == "nothing" || name == "Handler", spans[1].InstrumentationScope().Name == visits.ScopeName)
				})
			}
		}
	}
}

func TestAMiddlewareOutsideOtelhttpFailsThatSpansRecord(t *testing.T) {
	needOverlay(t)
	agent, inner := start(t), otelhttp.NewHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), "")
	rawResponse(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inner.ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusBadGateway)
	}))
	assert.Contains(t, agent.last().String(), "int_value:502")
	assert.Equal(t, []int{1, 1}, []int{agent.failures(), strings.Count(agent.log(), "; begin ")})
}

func TestAProxyThatCopiesItsCallersHeadersLeavesAGap(t *testing.T) {
	needOverlay(t)
	agent := start(t)
	upstream, _ := url.Parse(elsewhere(t, http.NotFoundHandler()))
	fetch(t.Context(), Transport(nil), listen(t, httputil.NewSingleHostReverseProxy(upstream)))
	assert.Equal(t, []int{2, 1}, []int{strings.Count(agent.log(), "call request"), strings.Count(agent.log(), "reply ")})
}

func TestOnlyABodyThatStopsShortOfItsLengthIsStalled(t *testing.T) {
	agent, mux, done := start(t), http.NewServeMux(), make(chan bool)
	defer close(done)
	begin := func(w http.ResponseWriter, length string) {
		if length != "" {
			w.Header().Set("Content-Length", length)
		}
		io.WriteString(w, ".")
		w.(http.Flusher).Flush()
	}
	mux.HandleFunc("/stalls", func(w http.ResponseWriter, _ *http.Request) { time.Sleep(2 * time.Second); begin(w, "2"); <-done })
	mux.HandleFunc("/events", func(w http.ResponseWriter, _ *http.Request) { begin(w, ""); <-done })
	mux.HandleFunc("/whole", func(w http.ResponseWriter, _ *http.Request) { begin(w, "1"); <-done })
	mux.HandleFunc("/slow", func(w http.ResponseWriter, _ *http.Request) { begin(w, "100000"); io.Copy(w, trickle(done)) })
	server := listen(t, Handler(mux))
	for _, path := range []string{"/events", "/whole", "/slow", "/stalls"} {
		response, err := http.Get(server + path)
		require.NoError(t, err)
		defer response.Body.Close()
	}
	stalled := func() (names []string) {
		for _, span := range agent.spans() {
			if strings.Contains(span.String(), "backtrail.stalled") {
				names = append(names, span.Name)
			}
		}
		return names
	}
	require.Eventually(t, func() bool { return stalled() != nil }, 2*time.Minute, 100*time.Millisecond)
	assert.Equal(t, []string{"GET /stalls"}, stalled())
}

type trickle chan bool

func (done trickle) Read(into []byte) (int, error) {
	select {
	case <-done:
		return 0, io.EOF
	case <-time.After(time.Second):
		return copy(into, bytes.Repeat([]byte("."), 100)), nil
	}
}

func TestALongBodyArrivesUnchangedInPieces(t *testing.T) {
	start(t)
	content, path := bytes.Repeat([]byte("0123456789"), pieceLen/3), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	for _, handler := range []http.HandlerFunc{
		func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, path) },
		func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "873810")
			w.Write(content)
		},
	} {
		assert.True(t, strings.HasSuffix(rawResponse(t, Handler(handler)), "\r\n\r\n"+string(content)))
	}
}

// startEarly starts the plug-in before its agent. The function starts that with this folder.
func startEarly(t *testing.T) (own *fakeAgent, startAgent func(folder string) *fakeAgent) {
	var started atomic.Pointer[fakeAgent]
	data, err := os.MkdirTemp("", "data")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(data) })
	t.Setenv("BACKTRAIL_DATA_DIR", data)
	t.Setenv("BACKTRAIL_WRAPS_ALL", "true")
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", elsewhere(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Regexp(t, `^[0-9a-f]{16}$`, r.Header.Get("backtrail-process"))
		if agent := started.Load(); agent != nil {
			agent.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})))
	visits.Current.Store(nil)
	provider := Start()
	spareOutsiders()
	t.Cleanup(func() { _ = provider.Shutdown(context.Background()) })
	return &fakeAgent{t: t, folder: data + "/rings", provider: provider, tracer: provider.Tracer("test")}, func(folder string) *fakeAgent {
		started.Store(&fakeAgent{t: t, folder: folder})
		require.Eventually(t, func() bool { return visits.Current.Load().Link.State().Key != nil }, time.Minute, 10*time.Millisecond)
		return started.Load()
	}
}

func TestASpanFromBeforeTheFirstAgentOutlastsItsProcessAndArrivesOnce(t *testing.T) {
	for _, name := range []string{"same", "another", "unreachable"} {
		t.Run(name, func(t *testing.T) {
			own, startAgent := startEarly(t)
			own.record(t.Context(), codes.Error)
			assert.Contains(t, own.log(), "[work]")
			agent := startAgent(map[string]string{"same": own.folder, "another": t.TempDir(), "unreachable": own.folder + "/none"}[name])
			own.record(t.Context(), codes.Ok)
			require.NoError(t, own.provider.Shutdown(t.Context()))
			assert.Equal(t, 2, strings.Count(agent.log(), "[work]"))
			assert.Equal(t, name == "same", own.log() != "")
		})
	}
}

func TestAProcessWithNoKeyRecordsAndPassesOnItsCallersSignature(t *testing.T) {
	own, _ := startEarly(t)
	request, sent := httptest.NewRequest(http.MethodGet, "/", nil), http.Header{}
	request.Header.Set("Traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-b7ac67aa0ba902b7-01")
	request.Header.Set("Tracestate", "bt=1b7ac67aa0ba902b71.AVasUEJtEjRWsignedby")
	Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		Propagator().Inject(r.Context(), &visits.Headers{Header: sent})
	})).ServeHTTP(httptest.NewRecorder(), request)
	assert.Regexp(t, `begin entry .*AVasUEJtEjRWsignedby GET`, own.log())
	assert.Regexp(t, trail.UnknownCrumb+`AVasUEJtEjRWsignedby$`, sent.Get("Tracestate"))
}
