package backtrail

import (
	"context"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/trace"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
)

// rawResponse returns all that the server sends, less the date.
func rawResponse(t *testing.T, handler http.Handler) string {
	connection, err := net.Dial("tcp", strings.TrimPrefix(listen(t, handler), "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	text, _ := io.ReadAll(connection)
	return regexp.MustCompile(`Date: .*\n`).ReplaceAllString(string(text), "")
}

func fetch(ctx context.Context, transport http.RoundTripper, url string) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response, err
}

func TestAResponseIsUnchangedAndABrokenOneHasFailed(t *testing.T) {
	for name, test := range map[string]struct {
		fails bool
		write func(http.ResponseWriter)
	}{
		"nothing":     {false, func(http.ResponseWriter) {}},
		"sniffed":     {false, func(w http.ResponseWriter) { io.WriteString(w, "<html>") }},
		"early hints": {false, func(w http.ResponseWriter) { w.WriteHeader(103); w.WriteHeader(404) }},
		"flushed":     {false, func(w http.ResponseWriter) { http.NewResponseController(w).Flush(); w.WriteHeader(500) }},
		"copied": {false, func(w http.ResponseWriter) {
			w.Header().Set("Content-Length", "900")
			io.CopyN(w, strings.NewReader(strings.Repeat("x", 900)), 900)
		}},
		"copied in chunks": {false, func(w http.ResponseWriter) { io.CopyN(w, strings.NewReader(strings.Repeat("x", 900)), 900) }},
		"hijacked": {false, func(w http.ResponseWriter) {
			connection, _, _ := w.(http.Hijacker).Hijack()
			io.WriteString(connection, "mine")
			connection.Close()
		}},
		"unreadable": {true, func(w http.ResponseWriter) { io.Copy(w, iotest.ErrReader(io.ErrNoProgress)); w.WriteHeader(500) }},
		"short":      {true, func(w http.ResponseWriter) { w.Header().Set("Content-Length", "9"); io.WriteString(w, "x") }},
		"aborted":    {true, func(w http.ResponseWriter) { w.(http.Flusher).Flush(); panic(http.ErrAbortHandler) }},
	} {
		t.Run(name, func(t *testing.T) {
			agent, handler := start(t), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { test.write(w) })
			assert.Equal(t, rawResponse(t, handler), rawResponse(t, Handler(handler)))
			assert.Equal(t, test.fails, agent.last().Status.GetCode() == pb.Status_STATUS_CODE_ERROR)
		})
	}
}

func TestTheHooksGiveTheNamesAndAttributesThatOtelhttpGives(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /parcels/{id}", func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusBadGateway) })
	agent := start(t)
	url := listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(agent.log(), "; end ") {
			Handler(mux).ServeHTTP(w, r)
		} else {
			otelhttp.NewHandler(mux, "").ServeHTTP(w, r)
		}
	}))
	for _, transport := range []http.RoundTripper{otelhttp.NewTransport(nil), Transport(nil)} {
		_, err := fetch(t.Context(), transport, url+"/parcels/7?a=b")
		require.NoError(t, err)
	}
	byName := map[string][][]string{}
	for _, span := range agent.spans() {
		pairs := []string{span.Status.String()}
		for _, pair := range span.Attributes[1:] {
			if pairs = append(pairs, pair.Key); pair.Key != "network.peer.port" {
				pairs = append(pairs, pair.String())
			}
		}
		byName[span.Name] = append(byName[span.Name], pairs)
	}
	for _, name := range []string{"HTTP GET", "GET /parcels/{id}"} {
		require.Len(t, byName[name], 2, name)
		assert.Subset(t, byName[name][1], byName[name][0])
	}
}

func TestAReplyIsDirectOnlyWithoutAProxyAndNeverReachesTheApplication(t *testing.T) {
	for header, route := range map[string]string{"Server": "direct", "Via": "indirect"} {
		t.Run(route, func(t *testing.T) {
			agent := start(t)
			url := listen(t, Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(header, "x") })))
			response, err := fetch(t.Context(), Transport(nil), url)
			require.NoError(t, err)
			assert.NotContains(t, response.Header, replyHeader)
			assert.Contains(t, agent.log(), "reply "+route+" 1 1AVasUEJtEjRW; end 3")
		})
	}
}

func TestAResponseThatNoHookHasReadIsNotAReply(t *testing.T) {
	agent := start(t)
	_, err := fetch(t.Context(), otelhttp.NewTransport(nil), elsewhere(t, http.NotFoundHandler()))
	require.NoError(t, err)
	assert.Regexp(t, `call request .*\n.*entry 0; end 2`, agent.log())
}

func TestARequestThatStaysOpenIsNamedOrMarkedAsAStream(t *testing.T) {
	for name, ending := range map[string]string{"GET /late": "cancelled", "http send": "entry"} {
		t.Run(ending, func(t *testing.T) {
			agent := start(t)
			url := listen(t, Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if trace.SpanFromContext(r.Context()).SetName("GET /late"); name == "http send" {
					w.(http.Flusher).Flush()
				}
				<-r.Context().Done()
			})))
			ctx, leave := context.WithCancel(t.Context())
			go fetch(ctx, http.DefaultTransport, url)
			agent.waitFor(`\[` + name + `\] 1 \w+ span`)
			leave()
			agent.waitFor(`\[GET /late\] 1 \w+ ` + ending)
		})
	}
}

func TestACallThatReachedItsServerIsUnansweredThoughItsRetryCannotConnect(t *testing.T) {
	agent := start(t)
	var isDown atomic.Bool
	url := elsewhere(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/die" {
			isDown.Store(true)
			panic(http.ErrAbortHandler)
		}
	}))
	base := &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		if isDown.Load() {
			return nil, &net.OpError{Op: "dial", Err: net.ErrClosed}
		}
		return net.Dial(network, address)
	}}
	// The base retries only on a connection that it has used before.
	_, err := fetch(t.Context(), base, url)
	require.NoError(t, err)
	_, err = fetch(t.Context(), Transport(base), url+"/die")
	require.Error(t, err)
	assert.Regexp(t, `call request .*\n.*entry 0; end 2`, agent.log())
}
