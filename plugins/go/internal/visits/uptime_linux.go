package visits

import (
	"time"

	"golang.org/x/sys/unix"
)

func uptime() time.Duration {
	var up unix.Timespec
	// Every kernel that Go supports has this clock.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up)
	return time.Duration(up.Nano())
}
