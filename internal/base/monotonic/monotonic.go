// Package monotonic reads the monotonic clock, whatever the system clock shows.
//
// time.Now omits its monotonic reading while the system clock is outside the years 1885 to 2157, and time.Since then
// follows every step of the system clock. An instant that is kept for long must therefore come from this package.
package monotonic

import (
	"time"
	_ "unsafe" // For go:linkname.
)

// readNanoseconds is the clock of Go's timers. Unlike unix.ClockGettime, it is portable and makes no system call.
//
//go:linkname readNanoseconds runtime.nanotime
func readNanoseconds() int64

var startNanoseconds = readNanoseconds()

// GetTime returns the time since the start of the process. It never decreases.
func GetTime() time.Duration { return time.Duration(readNanoseconds() - startNanoseconds) }
