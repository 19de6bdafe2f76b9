//go:build !linux

package visits

import "time"

// uptime is zero, for unknown, since any agent is on another kernel.
func uptime() time.Duration { return 0 }
