package agent

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"backtrail/internal/trail"
)

func TestNoFailureIsPostedWhileTheSpoolIsBeingMade(t *testing.T) {
	folder := t.TempDir()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"crumb": "AVasUEJtEjRW", "rings": %q, "rings_id": %q}`, folder, identify(folder))
	}))
	defer server.Close()
	link := &Link{url: server.URL, headers: http.Header{}, outbox: &outbox{}, spools: map[string]*spool{}}
	link.state.Store(&State{Crumb: trail.UnknownCrumb, Outlet: link.outbox})

	// The outbox's lock stops the link between making the spool and handing over to it.
	link.outbox.mu.Lock()
	met := make(chan error, 1)
	go func() { met <- link.meetAgent(t.Context()) }()
	assert.Eventually(t, func() bool {
		spools, _ := filepath.Glob(folder + "/*.spool")
		return len(spools) > 0
	}, time.Minute, time.Millisecond)
	assert.False(t, link.outbox.express.isReady())
	link.outbox.mu.Unlock()
	require.NoError(t, <-met)
	assert.IsType(t, &spool{}, link.State().Outlet)
}
