package monotonic

import (
	"time"

	"golang.org/x/sys/unix"
)

// The order of the readings makes this an upper bound, and GetSuspendedTime a lower one.
var startBootOffset = -GetTime() + readBootTime()

func readBootTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every kernel that Go supports has it.
	return time.Duration(now.Nano())
}

// GetSuspendedTime returns a lower bound of the time that GetTime has missed because the machine was suspended. It makes a system call.
func GetSuspendedTime() time.Duration { return max(0, readBootTime()-GetTime()-startBootOffset) }
