package backtrail

import (
	"sync/atomic"
	"time"
)

// headStart is how much sooner than Handler a server may have begun to count its WriteTimeout.
const headStart = 50 * time.Millisecond

// deadline follows a response's write deadline, which net/http lets nobody read.
type deadline struct{ at atomic.Pointer[time.Time] }

// set takes the zero time for no deadline.
func (d *deadline) set(at time.Time) { d.at.Store(&at) }

// hasPassed reports whether there is a deadline, and it is past or within the margin.
func (d *deadline) hasPassed(margin time.Duration) bool {
	at := d.at.Load()
	return at != nil && !at.IsZero() && time.Until(*at) <= margin
}
