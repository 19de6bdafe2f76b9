package backtrail

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"google.golang.org/protobuf/proto"

	"backtrail/internal/failure"
	"backtrail/internal/otlp"
)

func (a *fakeAgent) waitForFailure() {
	a.t.Helper()
	require.Eventually(a.t, func() bool { return a.failures() > 0 }, 15*time.Second, 10*time.Millisecond)
}

// ending returns the role of the first span that has backtrail.ended_by, and that value.
func (a *fakeAgent) ending() string {
	for _, span := range a.spans() {
		for _, pair := range span.Attributes {
			if pair.Key == "backtrail.ended_by" {
				return strings.Fields(span.Attributes[0].Value.GetStringValue())[2] + " " + pair.Value.GetStringValue()
			}
		}
	}
	return ""
}

// abortOnceCancelled does as a ReverseProxy does.
func abortOnceCancelled(w http.ResponseWriter, r *http.Request) {
	http.NewResponseController(w).Flush()
	<-r.Context().Done()
	panic(http.ErrAbortHandler)
}

func TestAResponseThatItsServerBreaksOffAsItStopsHasFailed(t *testing.T) {
	for _, protocol := range []string{"HTTP1", "HTTP2"} {
		for cause, failures := range map[string]int{"BaseContext": 1, "Close": 1, "middleware": 1, "client": 0} {
			t.Run(cause+" "+protocol, func(t *testing.T) {
				agent := start(t)
				base, stop := context.WithCancel(t.Context())
				defer stop()
				cancels := make(chan func(), 1)
				server := unstartedServer(t, protocol, func(w http.ResponseWriter, r *http.Request) {
					ctx, cancel := context.WithCancel(r.Context())
					cancels <- cancel
					Handler(http.HandlerFunc(abortOnceCancelled)).ServeHTTP(w, r.WithContext(ctx))
				})
				server.Config.BaseContext = func(net.Listener) context.Context { return base }
				response, err := started(server).Client().Get(server.URL)
				require.NoError(t, err)
				defer response.Body.Close()
				map[string]func(){
					"BaseContext": stop, "middleware": <-cancels, "Close": func() { server.Config.Close() }, "client": func() { response.Body.Close() },
				}[cause]()
				agent.last()
				if cause == "Close" && protocol == "HTTP2" && !hasOverlay {
					assert.Equal(t, "cancelled unknown", agent.ending())
					return
				}
				assert.Equal(t, failures, agent.failures())
				assert.Equal(t, []string{"entry client", "entry server"}[failures], agent.ending())
			})
		}
	}
}

func TestAClientThatLeavesACopiedBodyFailsNothing(t *testing.T) {
	agent, size := start(t), 32<<20
	url := listen(t, Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// While a request's body is unread, the server does not listen for its client's leaving.
		http.NewResponseController(w).EnableFullDuplex()
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(strings.Repeat("x", size)))
	})))
	response, err := http.Post(url, "", strings.NewReader("unread"))
	require.NoError(t, err)
	response.Body.Close()
	agent.last()
	assert.Zero(t, agent.failures())
}

func TestAClientThatLeavesAProxyInsideOtelhttpFailsNothing(t *testing.T) {
	agent := start(t)
	response, err := http.Get(listen(t, otelhttp.NewHandler(Handler(http.HandlerFunc(abortOnceCancelled)), "")))
	require.NoError(t, err)
	response.Body.Close()
	encoded, err := proto.Marshal(agent.last())
	require.NoError(t, err)
	_, recorded := otlp.ReadOutcome(encoded)
	assert.False(t, failure.HasFailed(recorded))
	assert.Equal(t, "entry client", agent.ending())
}

func TestACallWhoseContextIsOverAwaitsNoAnswer(t *testing.T) {
	for _, protocol := range []string{"HTTP1", "HTTP2"} {
		agent := start(t)
		ctx, cancel := context.WithCancel(t.Context())
		server := serveOver(t, protocol, 0, func(_ http.ResponseWriter, r *http.Request) { cancel(); <-r.Context().Done() })
		for replies := range 2 {
			_, err := fetch(ctx, Transport(server.Client().Transport), server.URL)
			require.Error(t, err)
			assert.Equal(t, replies, strings.Count(agent.log(), "reply "))
		}
	}
}

func hijack(w http.ResponseWriter) net.Conn {
	connection, _, _ := http.NewResponseController(w).Hijack()
	return connection
}

func TestAHijackedConnectionHasFailedIfItIsClosedUnanswered(t *testing.T) {
	answer := func(connection io.WriteCloser) {
		io.WriteString(connection, "HTTP/1.1 204 \r\n\r\n")
		connection.Close()
	}
	later := func(work func()) { time.AfterFunc(20*time.Millisecond, work) }
	for name, handle := range map[string]func(http.ResponseWriter){
		"closed":       func(w http.ResponseWriter) { hijack(w).Close() },
		"closed later": func(w http.ResponseWriter) { c := hijack(w); later(func() { c.Close() }) },
		"closed slowly": func(w http.ResponseWriter) {
			c := hijack(w)
			later(func() { c.Close() })
			if plain, isPlain := c.(*net.TCPConn); isPlain {
				raw, _ := plain.SyscallConn()
				raw.Control(func(uintptr) { time.Sleep(100 * time.Millisecond) })
			}
		},
		"broken off":     func(w http.ResponseWriter) { w.(http.Flusher).Flush(); hijack(w).Close() },
		"answered":       func(w http.ResponseWriter) { answer(hijack(w)) },
		"answered later": func(w http.ResponseWriter) { c := hijack(w); later(func() { answer(c) }) },
		"answered first": func(w http.ResponseWriter) { w.WriteHeader(http.StatusNoContent); hijack(w).Close() },
		"handed on": func(w http.ResponseWriter) {
			var c io.WriteCloser = hijack(w)
			if plain, isPlain := c.(*net.TCPConn); isPlain {
				c, _ = plain.File()
				plain.Close()
			}
			later(func() { answer(c) })
		},
	} {
		for scheme, serve := range map[string]func(http.Handler) *httptest.Server{"http": httptest.NewServer, "https": httptest.NewTLSServer} {
			t.Run(name+" "+scheme, func(t *testing.T) {
				agent, server := start(t), serve(Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { handle(w) })))
				defer server.Close()
				if _, err := fetch(t.Context(), server.Client().Transport, server.URL); err != nil {
					agent.waitForFailure()
				} else {
					agent.last()
					assert.Never(t, func() bool { return agent.failures() > 0 }, 50*time.Millisecond, 10*time.Millisecond)
				}
			})
		}
	}
}

func TestAClientThatLeavesAHijackedConnectionFailsNothing(t *testing.T) {
	for _, serve := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		ctx, leave := context.WithCancel(t.Context())
		agent, server := start(t), serve(Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			connection := hijack(w)
			defer connection.Close()
			leave()
			io.Copy(io.Discard, connection)
		})))
		fetch(ctx, server.Client().Transport, server.URL)
		agent.last()
		server.Close()
		assert.Zero(t, agent.failures())
	}
}

func TestASourceThatIsClosedAsItsClientLeavesFailsNothing(t *testing.T) {
	agent := start(t)
	response, err := http.Get(listen(t, Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		source, feed := io.Pipe()
		context.AfterFunc(r.Context(), func() { feed.CloseWithError(net.ErrClosed) })
		http.NewResponseController(w).Flush()
		io.Copy(w, source)
	}))))
	require.NoError(t, err)
	response.Body.Close()
	agent.last()
	assert.Zero(t, agent.failures())
}

func TestAFailureFromOutsideHandlerFailsItsRequestOnce(t *testing.T) {
	nothing, fail := func(http.ResponseWriter, *http.Request) {}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(500) }
	abort := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	for _, protocol := range []string{"HTTP1", "HTTP2"} {
		for name, steps := range map[string][2]http.HandlerFunc{"500": {nothing, fail}, "both": {fail, fail}, "panic": {nothing, abort}} {
			t.Run(name+" "+protocol, func(t *testing.T) {
				agent := start(t)
				server := serveOver(t, protocol, 0, func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/healthy" {
						Handler(http.HandlerFunc(nothing)).ServeHTTP(w, r)
						return
					}
					Handler(steps[0]).ServeHTTP(w, r)
					steps[1](w, r)
				})
				for _, path := range []string{"/", "/healthy"} {
					fetch(t.Context(), server.Client().Transport, server.URL+path)
				}
				agent.waitForFailure()
				server.Close()
				agent.provider.Shutdown(t.Context())
				assert.Equal(t, 1, agent.failures())
			})
		}
	}
}

func TestAnHTTP2ClientThatDisconnectsAsItsServerStopsHasNotFailed(t *testing.T) {
	agent, server := start(t), serveOver(t, "HTTP2", 0, Handler(http.HandlerFunc(abortOnceCancelled)).ServeHTTP)
	connection, err := server.Client().Transport.(*http.Transport).NewClientConn(t.Context(), "http", server.Listener.Addr().String())
	require.NoError(t, err)
	_, err = (&http.Client{Transport: connection}).Get(server.URL)
	require.NoError(t, err)
	server.Config.RegisterOnShutdown(func() { connection.Close() })
	require.NoError(t, server.Config.Shutdown(t.Context()))
	agent.last()
	assert.Zero(t, agent.failures())
	assert.Equal(t, map[bool]string{true: "entry client", false: "cancelled unknown"}[hasOverlay], agent.ending())
}

func TestAHijackedUnixSocketThatIsClosedUnansweredIsUndecided(t *testing.T) {
	agent := start(t)
	listener, err := net.Listen("unix", agent.folder+"/socket")
	require.NoError(t, err)
	defer listener.Close()
	go http.Serve(listener, Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { hijack(w).Close() })))
	dial := func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", listener.Addr().String())
	}
	_, err = fetch(t.Context(), &http.Transport{DialContext: dial}, "http://test")
	require.ErrorIs(t, err, io.EOF)
	agent.last()
	assert.Equal(t, "cancelled unknown", agent.ending())
}
