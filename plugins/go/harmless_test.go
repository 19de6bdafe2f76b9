package backtrail

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"backtrail/internal/visits"
)

const outsideParent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

// ask sends a request as an outsider would. Each of the header's lines ends with CRLF.
func ask(t *testing.T, url, header, body string) string {
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: test\r\n%s\r\n%s", header, body)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	response.Header.Del("Date")
	content, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, response.Close, response.Header, string(content))
}

type cache struct{ header http.Header }

func (c cache) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Header: c.header, Body: http.NoBody}, nil
}

func TestTransportLeavesAHeaderThatItsBaseSharesAlone(t *testing.T) {
	start(t)
	shared := http.Header{replyHeader: {"1AVasUEJtEjRW"}}
	response, err := fetch(t.Context(), Transport(cache{shared}), "http://rates")
	require.NoError(t, err)
	assert.Equal(t, []int{1, 0}, []int{len(shared), len(response.Header)})
}

func onError(t *testing.T, handle func(error)) {
	otel.SetErrorHandler(otel.ErrorHandlerFunc(handle))
	t.Cleanup(func() { otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Print(err) })) })
}

func await(t *testing.T, done chan bool) {
	select {
	case <-done:
	case <-time.After(30 * time.Second):
		t.Fatal("the warning has hung")
	}
}

func TestAnErrorHandlerMayMakeACallUnderALockThatTheWarnedCallHolds(t *testing.T) {
	needOverlay(t)
	p, hasLogged := newPlay(t), make(chan bool, 1)
	var logger sync.Mutex
	post := func() { logger.Lock(); defer logger.Unlock(); fetch(context.Background(), &http.Transport{}, p.api) }
	onError(t, func(error) { post(); hasLogged <- true })
	go Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { post() })).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
	await(t, hasLogged)
}

func TestAnErrorHandlerMayFlush(t *testing.T) {
	agent, hasFlushed := start(t), make(chan bool, 1)
	onError(t, func(error) { _ = agent.provider.ForceFlush(context.Background()); hasFlushed <- true })
	visits.Current.Load().Link.ReportUnfit("a test says so")
	await(t, hasFlushed)
}

func TestTheOverlayChangesNoRequestAndNoResponse(t *testing.T) {
	start(t)
	for name, test := range map[string]struct {
		header, body, shown string
		handler             http.HandlerFunc
	}{
		"undeclared trailer": {"Transfer-Encoding: chunked\r\n", "1\r\nx\r\n0\r\nDigest: 7\r\n\r\n", "Digest:[7]", func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, r.Trailer)
		}},
		"body over its limit": {"Content-Length: 4\r\n", "long", "200 true", func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, 1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			stock := ask(t, elsewhere(t, test.handler), test.header, test.body)
			assert.Contains(t, stock, test.shown)
			assert.Equal(t, stock, ask(t, listen(t, test.handler), test.header, test.body))
		})
	}
}

// alternating samples every other span about which it is asked, as a limit on the rate does.
type alternating struct {
	mu    sync.Mutex
	asked []string
}

func (s *alternating) Description() string { return "alternating" }

func (s *alternating) ShouldSample(span sdktrace.SamplingParameters) sdktrace.SamplingResult {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asked = append(s.asked, span.Name); len(s.asked)%2 == 0 {
		return sdktrace.SamplingResult{Decision: sdktrace.RecordOnly}
	}
	return sdktrace.SamplingResult{Decision: sdktrace.RecordAndSample}
}

// seenByApplication serves two requests, and returns what the application's sampler and processor have seen.
func seenByApplication(t *testing.T, isStock bool, header string, wrap func(http.Handler) http.Handler) (seen []string) {
	sampler, recorder := &alternating{}, tracetest.NewSpanRecorder()
	options, serve := []sdktrace.TracerProviderOption{sdktrace.WithSampler(sampler), sdktrace.WithSpanProcessor(recorder)}, listen
	if start(t, options...); isStock {
		otel.SetTracerProvider(sdktrace.NewTracerProvider(options...))
		otel.SetTextMapPropagator(propagation.TraceContext{})
		serve = elsewhere
	}
	url := serve(t, wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, span := otel.Tracer("test").Start(r.Context(), "work")
		span.End()
	})))
	for range 2 {
		ask(t, url, header, "")
	}
	for _, span := range recorder.Ended() {
		seen = append(seen, fmt.Sprint(span.Name(), span.SpanContext().IsSampled(), span.Parent().IsValid(), span.Parent().IsRemote()))
	}
	return append(append(seen, sampler.asked...), fmt.Sprint(len(recorder.Started())-len(recorder.Ended()), " open"))
}

var isPublic = otelhttp.WithPublicEndpointFn(func(*http.Request) bool { return true })

func TestTheApplicationSeesOfOtelhttpsRequestWhatItDoesWithTheStockSDK(t *testing.T) {
	ownPropagator, header := otelhttp.WithPropagators(propagation.TraceContext{}), "Traceparent: "+outsideParent+"\r\n"
	for name, test := range map[string]struct {
		header  string
		options []otelhttp.Option
	}{
		"no parent":                   {"", nil},
		"a parent":                    {header, nil},
		"public":                      {header, []otelhttp.Option{isPublic}},
		"its own propagator":          {header, []otelhttp.Option{ownPropagator}},
		"public with that of its own": {header, []otelhttp.Option{isPublic, ownPropagator}},
	} {
		t.Run(name, func(t *testing.T) {
			wrap := func(next http.Handler) http.Handler { return otelhttp.NewHandler(next, "", test.options...) }
			assert.Equal(t, seenByApplication(t, true, test.header, wrap), seenByApplication(t, false, test.header, wrap))
		})
	}
}

func TestAStandInThatStaysIsSampledOnceAndBeforeItsChild(t *testing.T) {
	needOverlay(t)
	request := []string{"workfalse true false", "POSTtrue false false"}
	assert.Equal(t, append(append(request, request...), "POST", "work", "POST", "work", "0 open"),
		seenByApplication(t, false, "", func(next http.Handler) http.Handler { return next }))
}
