package backtrail

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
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
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	pb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"backtrail/internal/visits"
)

// fakeAgent introduces itself and takes posts, but never empties the spool.
type fakeAgent struct {
	t        *testing.T
	folder   string
	provider *Provider
	tracer   trace.Tracer
	refuses  atomic.Bool
	// mostBytes is a proxy's limit on a post, or zero.
	mostBytes atomic.Int64
	mu        sync.Mutex
	posted    []*pb.Span
}

func start(t *testing.T, options ...sdktrace.TracerProviderOption) *fakeAgent {
	// The watcher's last look may replace the spool as it is removed, for which t.TempDir would fail the test.
	folder, err := os.MkdirTemp("", "rings")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(folder) })
	return startWithFolder(t, folder, options...)
}

func startWithFolder(t *testing.T, folder string, options ...sdktrace.TracerProviderOption) *fakeAgent {
	agent := &fakeAgent{t: t, folder: folder}
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", elsewhere(t, agent))
	t.Setenv("BACKTRAIL_DATA_DIR", t.TempDir())
	t.Setenv("BACKTRAIL_WRAPS_ALL", "true")
	visits.Current.Store(nil)
	agent.provider = Start(options...)
	spareOutsiders()
	// On a busy machine the first request for an introduction may time out.
	require.Eventually(t, func() bool { return visits.Current.Load().Link.State().Delivers }, time.Minute, 10*time.Millisecond)
	agent.tracer = agent.provider.Tracer("test")
	t.Cleanup(func() { _ = agent.provider.Shutdown(context.Background()) })
	return agent
}

func listen(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

var clientKind, serverKind = trace.WithSpanKind(trace.SpanKindClient), trace.WithSpanKind(trace.SpanKindServer)

var _, hasOverlay = any(&http.Server{}).(overlaid)

func needOverlay(t *testing.T) {
	if !hasOverlay {
		t.Skip("this build lacks the overlay")
	}
}

// outsiders has the servers that stand for other processes, and so are not traced.
var outsiders sync.Map

func elsewhere(t *testing.T, handler http.Handler) string {
	server := httptest.NewUnstartedServer(handler)
	outsiders.Store(server.Config, true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func spareOutsiders() {
	if server, isOverlaid := any(&http.Server{}).(overlaid); isOverlaid {
		server.BacktrailInstall(func(next http.Handler, w http.ResponseWriter, r *http.Request) {
			if _, isOutside := outsiders.Load(r.Context().Value(http.ServerContextKey)); isOutside {
				next.ServeHTTP(w, r)
			} else {
				serveAtBoundary(next, w, r)
			}
		}, seeCall, stockOf)
	}
}

func (a *fakeAgent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		var stat syscall.Stat_t
		_ = syscall.Stat(a.folder, &stat)
		fmt.Fprintf(w, `{"crumb": "AVasUEJtEjRW", "rings": %q, "rings_id": "%d:%d", "trail_key": "%032d"}`, a.folder, stat.Dev, stat.Ino, 7)
		return
	}
	if most := a.mostBytes.Load(); most > 0 && r.ContentLength > most && !a.refuses.Load() {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	}
	var data pb.TracesData
	if body, _ := io.ReadAll(r.Body); a.refuses.Load() || proto.Unmarshal(body, &data) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, group := range data.ResourceSpans {
		a.posted = append(a.posted, group.ScopeSpans[0].Spans...)
	}
}

func (a *fakeAgent) spool() []byte {
	paths, _ := filepath.Glob(a.folder + "/*.spool")
	if len(paths) == 0 {
		return make([]byte, 1<<20)
	}
	content, err := os.ReadFile(paths[0])
	assert.NoError(a.t, err)
	return content
}

// spans returns those that were posted, and then those in the spool. Notes are among them.
func (a *fakeAgent) spans() []*pb.Span {
	a.mu.Lock()
	defer a.mu.Unlock()
	spans := slices.Clone(a.posted)
	spool := a.spool()
	for lines := spool[1<<20 : max(binary.LittleEndian.Uint64(spool[64:]), 1<<20)]; len(lines) > 0; {
		span, end := &pb.Span{}, 4+int(binary.LittleEndian.Uint32(lines))

		assert.NoError(a.t, proto.Unmarshal(lines[6:end], span))
		spans, lines = append(spans, span), lines[end:]
	}
	return spans
}

// log has a line for each span: its name in brackets, and its stamp.
func (a *fakeAgent) log() string {
	var lines []string
	for _, span := range a.spans() {
		lines = append(lines, "["+span.Name+"] "+strings.ReplaceAll(span.Attributes[0].Value.GetStringValue(), "\n", "; "))
	}
	return callNumber.ReplaceAllStringFunc(strings.Join(lines, "\n"), func(text string) string {
		parts := callNumber.FindStringSubmatch(text)
		number, _ := strconv.ParseUint(parts[2], 10, 32)
		assert.NotZero(a.t, number>>31, "%s has no time", text)
		return parts[1] + strconv.FormatUint(number%(1<<20), 10)
	})
}

// The log shows only the count in a call's number.
var callNumber = regexp.MustCompile(`(; (?:call \w+ \w+|reply \w+) )(\d+)`)

func (a *fakeAgent) waitFor(pattern string) {
	a.t.Helper()
	require.EventuallyWithT(a.t, func(t *assert.CollectT) { assert.Regexp(t, regexp.MustCompile(pattern), a.log()) }, time.Minute, 10*time.Millisecond)
}

// last waits until a visit has ended, and returns the last span.
func (a *fakeAgent) last() *pb.Span {
	a.waitFor(`end \d+; \.$`)
	spans := a.spans()
	return spans[len(spans)-1]
}
