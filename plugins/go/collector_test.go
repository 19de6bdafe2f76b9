package backtrail

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/visits"
)

// besideCollector starts the plug-in with an endpoint that is no agent. The agent's folder has these files.
func besideCollector(t *testing.T, files map[string]string) *fakeAgent {
	data, err := os.MkdirTemp("", "data")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(data) })
	agent := &fakeAgent{t: t, folder: data + "/rings"}
	agent.leave(files)
	t.Setenv("BACKTRAIL_DATA_DIR", data)
	t.Setenv("BACKTRAIL_WRAPS_ALL", "true")
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", elsewhere(t, http.NotFoundHandler()))
	visits.Current.Store(nil)
	agent.provider = Start()
	spareOutsiders()
	t.Cleanup(func() { _ = agent.provider.Shutdown(context.Background()) })
	return agent
}

func (a *fakeAgent) leave(files map[string]string) {
	require.NoError(a.t, os.MkdirAll(a.folder, 0o700))
	for name, text := range files {
		require.NoError(a.t, os.WriteFile(a.folder+"/"+name, []byte(text), 0o600))
	}
}

func TestBesideACollectorTheKeyAndTheCrumbFollowTheFolder(t *testing.T) {
	agent := besideCollector(t, map[string]string{"trail.key": fmt.Sprintf("%032d", 7), "crumb": "AVasUEJtEjRW"})
	link := visits.Current.Load().Link
	assert.Equal(t, "AVasUEJtEjRW", link.State().Crumb)
	agent.leave(map[string]string{"trail.key": fmt.Sprintf("%032d", 8), "crumb": "AVasUEJtNEXT"})
	require.NoError(t, agent.provider.ForceFlush(t.Context()))
	assert.Equal(t, []any{"AVasUEJtNEXT", byte(8)}, []any{link.State().Crumb, link.State().Key[15]})
}

func TestBesideACollectorAnUnfitProcessGoesOnSayingSo(t *testing.T) {
	agent := besideCollector(t, map[string]string{"trail.key": fmt.Sprintf("%032d", 7)})
	visits.Current.Load().Link.ReportUnfit("a test says so")
	require.Eventually(t, func() bool { return strings.Count(agent.log(), "] unfit") > 1 }, 30*time.Second, 10*time.Millisecond)
}

func TestAProcessThatReachesOnlyACollectorPassesOnItsCallersTrail(t *testing.T) {
	agent := besideCollector(t, nil)
	require.Error(t, agent.provider.ForceFlush(t.Context()))
	for _, inbound := range []string{"", "bt=1b7ac67aa0ba902b71.AVasUEJtEjRWsignedby,rojo=1"} {
		request, sent := httptest.NewRequest(http.MethodGet, "/", nil), http.Header{}
		request.Header = http.Header{"Traceparent": {outsideParent}, "Tracestate": {inbound}}
		Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			Propagator().Inject(r.Context(), &visits.Headers{Header: sent})
		})).ServeHTTP(httptest.NewRecorder(), request)
		assert.Equal(t, inbound, sent.Get("Tracestate"))
	}
}

func TestABatchThatAProxyRefusesGoesInPartsAndAFailureThatCannotIsCounted(t *testing.T) {
	agent := startWithFolder(t, t.TempDir()+"/missing")
	agent.refuses.Store(true)
	agent.mostBytes.Store(10_000)
	for _, size := range []int{4000, 4000, 20_000, 4000} {
		agent.record(t.Context(), codes.Error, trace.WithAttributes(attribute.String("padding", strings.Repeat("x", size))))
	}
	agent.record(t.Context(), codes.Ok)
	agent.refuses.Store(false)
	require.NoError(t, agent.provider.ForceFlush(t.Context()))
	agent.waitFor("dropped 1")
}
