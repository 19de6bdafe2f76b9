package backtrail

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/http/httputil"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/codes"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
)

const writeTimeout = 100 * time.Millisecond

// logged is a middleware's writer that has neither Flush nor Unwrap.
type logged struct{ http.ResponseWriter }

func unstartedServer(t *testing.T, protocol string, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetHTTP1(protocol == "HTTP1")
	server.Config.Protocols.SetUnencryptedHTTP2(protocol == "HTTP2")
	t.Cleanup(server.Close)
	return server
}

func started(server *httptest.Server) *httptest.Server {
	server.Start()
	server.Client().Transport.(*http.Transport).Protocols = server.Config.Protocols
	return server
}

func serveOver(t *testing.T, protocol string, limit time.Duration, handler http.HandlerFunc) *httptest.Server {
	server := unstartedServer(t, protocol, handler)
	server.Config.WriteTimeout = limit
	return started(server)
}

func (a *fakeAgent) failures() (count int) {
	for _, span := range a.spans() {
		if span.Status.GetCode() == pb.Status_STATUS_CODE_ERROR && strings.Contains(span.Attributes[0].String(), " entry ") {
			count++
		}
	}
	return count
}

func TestADeadlineThatIsLiftedOutsideHandlerFailsNoRequest(t *testing.T) {
	for _, body := range []string{"", "report"} {
		for _, isLogged := range []bool{false, true} {
			agent, traced := start(t), Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if time.Sleep(2 * writeTimeout); body != "" {
					io.WriteString(w, body)
				}
			}))
			server := serveOver(t, "HTTP1", writeTimeout, func(w http.ResponseWriter, r *http.Request) {
				if http.NewResponseController(w).SetWriteDeadline(time.Time{}); isLogged {
					w = logged{w}
				}
				traced.ServeHTTP(w, r)
			})
			response, err := server.Client().Get(server.URL)
			require.NoError(t, err)
			server.Close()
			agent.provider.Shutdown(t.Context())
			assert.EqualValues(t, len(body), response.ContentLength)
			assert.Empty(t, agent.ending())
			assert.Zero(t, agent.failures())
		}
	}
}

func TestASmallResponseThatAMiddlewareMakesLateHasFailed(t *testing.T) {
	for _, protocol := range []string{"HTTP1", "HTTP2"} {
		for name, waits := range map[string][2]time.Duration{"before": {5 * writeTimeout, 0}, "after": {0, 5 * writeTimeout}} {
			t.Run(name+" "+protocol, func(t *testing.T) {
				agent, traced := start(t), Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "x") }))
				server := serveOver(t, protocol, writeTimeout, func(w http.ResponseWriter, r *http.Request) {
					time.Sleep(waits[0])
					traced.ServeHTTP(logged{w}, r)
					time.Sleep(waits[1])
				})
				_, err := fetch(t.Context(), server.Client().Transport, server.URL)
				require.Error(t, err)
				require.Eventually(t, func() bool { return agent.failures() > 0 }, 15*time.Second, 10*time.Millisecond)
				server.Close()
				agent.provider.Shutdown(t.Context())
				assert.Equal(t, 1, agent.failures())
			})
		}
	}
}

// announcing closes its channel just before it passes the status on.
type announcing struct {
	http.ResponseWriter
	answering chan struct{}
}

func (w announcing) WriteHeader(status int) {
	close(w.answering)
	w.ResponseWriter.WriteHeader(status)
}

func TestATimeoutHandlerOutsideHandlerFailsARequestThatWritesNothing(t *testing.T) {
	agent, answering := start(t), make(chan struct{})
	// TimeoutHandler may answer 200 if it finds both the deadline passed and its handler done.
	waiting := Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-answering }))
	rawResponse(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.TimeoutHandler(waiting, time.Millisecond, "").ServeHTTP(announcing{w, answering}, r)
	}))
	assert.Equal(t, pb.Status_STATUS_CODE_ERROR, agent.last().Status.GetCode())
}

func TestAnHTTP2ClientThatLeavesDuringTheFirstWriteCancelsNothing(t *testing.T) {
	agent := start(t)
	server := serveOver(t, "HTTP2", 0, Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 32<<20)) })).ServeHTTP)
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	response.Body.Close()
	agent.last()
	assert.NotContains(t, agent.log(), "cancelled")
}

func TestAnHTTP2ProbeOfABareServerIsNoLoss(t *testing.T) {
	agent := start(t)
	check := func(_ http.ResponseWriter, r *http.Request) { agent.record(r.Context(), codes.Ok) }
	secure := httptest.NewUnstartedServer(http.HandlerFunc(check))
	secure.EnableHTTP2 = true
	secure.StartTLS()
	defer secure.Close()
	for _, server := range []*httptest.Server{serveOver(t, "HTTP2", 0, check), secure} {
		probe, _ := http.NewRequest(http.MethodGet, server.URL, nil)
		probe.Header = http.Header{"X-Envoy-Internal": {"true"}, "X-Probe": {"1"}, "X-Timeout": {"1"}}
		response, err := server.Client().Do(probe)
		require.NoError(t, err)
		assert.Equal(t, 2, response.ProtoMajor)
		assert.Zero(t, agent.spool()[8])
	}
}

func TestACallWithNeitherTransportNorContextLeavesAGapInItsOwnRequest(t *testing.T) {
	needOverlay(t)
	get := func(url string) {
		_, err := fetch(context.Background(), http.DefaultTransport, url)
		assert.NoError(t, err)
	}
	// A poller's call is no request's, though one is open.
	var polled atomic.Pointer[string]
	done := make(chan bool)
	go func() {
		for polled.Load() == nil {
			time.Sleep(time.Millisecond)
		}
		_, _ = fetch(context.Background(), &http.Transport{}, *polled.Load())
		done <- true
	}()
	for _, way := range []struct {
		call func(string)
		gaps int
	}{{get, 1}, {func(url string) { go func() { get(url); done <- true }(); <-done }, 1}, {func(url string) { polled.Store(&url); <-done }, 0}} {
		agent, api := start(t), elsewhere(t, http.NotFoundHandler())
		rawResponse(t, Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { way.call(api) })))
		agent.last()
		assert.Equal(t, way.gaps, strings.Count(agent.log(), "call request"))
	}
}

type tripper func(*http.Request) (*http.Response, error)

func (trip tripper) RoundTrip(r *http.Request) (*http.Response, error) { return trip(r) }

func TestAProxyThatSendsNothingMakesNoCall(t *testing.T) {
	agent, breaker := start(t), tripper(func(*http.Request) (*http.Response, error) { return nil, io.EOF })
	rawResponse(t, Handler(&httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: breaker}))
	agent.last()
	assert.NotContains(t, agent.log(), "call request")
}

func TestATracedCallHidesNoOtherUnderTheSameHooks(t *testing.T) {
	needOverlay(t)
	agent, api := start(t), elsewhere(t, http.NotFoundHandler())
	rawResponse(t, Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		ctx := httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{})
		fetch(ctx, Transport(nil), api)
		fetch(ctx, http.DefaultTransport, api)
	})))
	assert.Equal(t, 2, strings.Count(agent.log(), "call request"))
}

func TestHandlerKeepsAGoroutinesProfileLabels(t *testing.T) {
	start(t)
	var profile strings.Builder
	pprof.Do(t.Context(), pprof.Labels("port", "admin"), func(context.Context) {
		profiling := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { pprof.Lookup("goroutine").WriteTo(&profile, 1) })
		Handler(profiling).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	})
	assert.Contains(t, profile.String(), `"port":"admin"`)
}

// knownIssue takes a name from docs/known-issues.md, and fails once what it names holds.
func knownIssue(name string, t *testing.T, holds bool) {
	assert.False(t, holds, "the known issue %s is mended", name)
}

func TestACallWithATransportOfItsOwnAndNoContextLeavesAGap(t *testing.T) {
	needOverlay(t)
	agent, api := start(t), elsewhere(t, http.NotFoundHandler())
	rawResponse(t, Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		_, err := fetch(context.Background(), &http.Transport{}, api)
		assert.NoError(t, err)
	})))
	agent.last()
	assert.Equal(t, 1, strings.Count(agent.log(), "call request"))
}

func TestACallWithNoContextLeavesAGapUnderProfileLabels(t *testing.T) {
	needOverlay(t)
	agent, api := start(t), elsewhere(t, http.NotFoundHandler())
	call := func(context.Context) { fetch(context.Background(), http.DefaultTransport, api) }
	pprof.Do(t.Context(), pprof.Labels("port", "public"), func(context.Context) {
		rawResponse(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			call(r.Context())
			pprof.Do(r.Context(), pprof.Labels("tenant", "7"), call)
			call(r.Context())
		}))
	})
	assert.Equal(t, 3, strings.Count(agent.log(), "call request"))
}

func TestCallsWithNoContextAfterTheHandlerLeaveOneGap(t *testing.T) {
	needOverlay(t)
	agent, api, turn := start(t), elsewhere(t, http.NotFoundHandler()), make(chan bool)
	rawResponse(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		go func() {
			<-turn
			fetch(context.Background(), http.DefaultTransport, api)
			fetch(context.Background(), http.DefaultTransport, api)
			close(turn)
		}()
	}))
	request := agent.last()
	turn <- true
	<-turn
	assert.Equal(t, 1, strings.Count(agent.log(), "call request"))
	assert.Equal(t, request.TraceId, agent.last().TraceId)
}

func TestAServerWithNoHandlerPassesNoCopiedTrailOn(t *testing.T) {
	needOverlay(t)
	start(t)
	copying := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(replyHeader, "copied") })
	assert.NotContains(t, rawResponse(t, otelhttp.NewHandler(copying, "")), "copied")
}

func TestAProbesLateSpanInAServerWithNoHandlerIsNoLoss(t *testing.T) {
	agent, late := start(t), make(chan context.Context, 1)
	rawResponse(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { late <- context.WithoutCancel(r.Context()) }))
	agent.record(<-late, codes.Ok)
	assert.Zero(t, agent.spool()[8])
}

func TestARequestThatSetsClientHooksAndCallsNothingHasNoGap(t *testing.T) {
	agent := start(t)
	rawResponse(t, Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_ = httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{})
	})))
	assert.NotContains(t, agent.log(), "call request")
}

func TestHooksThatTheBaseOfTransportSharesAreUnchanged(t *testing.T) {
	agent, shared, closed := start(t), &httptrace.ClientTrace{}, httptest.NewServer(nil)
	closed.Close()
	fetch(t.Context(), Transport(tripper(func(r *http.Request) (*http.Response, error) {
		return http.DefaultTransport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), shared)))
	})), closed.URL)
	require.Zero(t, *shared)
	assert.Equal(t, hasOverlay, strings.Contains(agent.log(), "reply "))
}
