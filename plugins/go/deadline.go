package backtrail

import (
	"net/http"
	"sync/atomic"
	"time"

	"backtrail/internal/served"
)

// headStart is how much sooner than Handler a server may have begun to count its WriteTimeout.
const headStart = 50 * time.Millisecond

// deadline estimates a response's write deadline, for a server whose own state cannot be read.
// It lacks what a middleware further out has done.
type deadline struct{ at atomic.Pointer[time.Time] }

func (d *deadline) start(r *http.Request) {
	if server := served.Server(r.Context()); server != nil && server.WriteTimeout > 0 {
		d.set(time.Now().Add(server.WriteTimeout))
	}
}

// set takes the zero time for no deadline.
func (d *deadline) set(at time.Time) { d.at.Store(&at) }

func (d *deadline) hasPassed(margin time.Duration) bool {
	at := d.at.Load()
	return at != nil && !at.IsZero() && time.Until(*at) <= margin
}
