//go:build !linux

package monotonic

import "time"

// GetSuspendedTime returns 0, which is a lower bound of the time that GetTime has missed.
func GetSuspendedTime() time.Duration { return 0 }
