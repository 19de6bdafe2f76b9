package visits

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"weak"

	"go.opentelemetry.io/otel"
)

// serverOf returns the HTTP server that is serving the context's request, or nil.
func serverOf(ctx context.Context) *http.Server {
	server, _ := ctx.Value(http.ServerContextKey).(*http.Server)
	return server
}

// noteTracedServer notes that the context's server, if it has one, reads its requests' trace headers.
func (p *Processor) noteTracedServer(ctx context.Context) {
	if server := serverOf(ctx); server != nil && p.lastTracedServer.Load() != server {
		p.lastTracedServer.Store(server)
		if _, isKnown := p.tracedServers.LoadOrStore(weak.Make(server), nil); !isKnown {
			runtime.AddCleanup(server, p.tracedServers.Delete, any(weak.Make(server)))
		}
	}
}

// checkServer takes the context of a span that begins a trace. If that is a request's whose headers nothing has read, its
// caller takes this process for an outside API, and would be complete without the span.
func (p *Processor) checkServer(ctx context.Context) {
	server := serverOf(ctx)
	if server == nil || p.lastTracedServer.Load() == server {
		return
	}
	if _, isTraced := p.tracedServers.Load(weak.Make(server)); !isTraced {
		p.Link.CountLoss()
		p.warnOfServer.Do(func() {
			otel.Handle(errors.New("an HTTP server lacks backtrail.Handler, so its callers' traces may lack spans"))
		})
	}
}
