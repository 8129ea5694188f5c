package platform

import (
	"testing"
	"testing/synctest"
	"time"
)

// In a synctest bubble, time.Now has no monotonic reading, as after the year 2157, and time.Sleep steps it.
func TestMonotonicTimeIgnoresASystemClockAfter2157(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		time.Sleep(176 * 365 * day)
		system := NewSystem(func(error) {})
		defer system.Stop()
		before := system.MonotonicTime()
		time.Sleep(day)
		if elapsed := system.MonotonicTime() - before; elapsed < 0 || elapsed >= day {
			t.Fatalf("MonotonicTime advanced by %v in a step of the system clock by %v", elapsed, day)
		}
	})
}
