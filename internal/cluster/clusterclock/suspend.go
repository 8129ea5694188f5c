package clusterclock

import (
	"sync/atomic"
	"time"
)

// suspendReporter is a platform.Runtime whose machine can be suspended.
type suspendReporter interface {
	// GetSuspendedTime returns a lower bound of the time that MonotonicTime has missed.
	GetSuspendedTime() time.Duration
}

// suspendDetector notices a suspend before the next exchange, until which the node could lead with a stale time. The runtime's report
// costs a system call, so it is read only after the system clock has moved against the monotonic one.
type suspendDetector struct {
	// reporter may be nil.
	reporter suspendReporter
	// systemOrigin is the system time minus the monotonic time at the last report.
	systemOrigin atomic.Int64
	// suspendedTime is the last report. Clock.mutex protects it.
	suspendedTime time.Duration
}

// hasSystemClockMoved reports whether applySuspend has work to do.
func (c *Clock) hasSystemClockMoved(now time.Duration) bool {
	d := &c.suspends
	return d.reporter != nil && time.Duration(c.Runtime.WallTime()-int64(now)-d.systemOrigin.Load()).Abs() > maxMonotonicLag
}

// applySuspend adds the length of any new suspend to the time. It is called with mutex held.
func (c *Clock) applySuspend(now time.Duration) {
	if !c.hasSystemClockMoved(now) {
		return
	}
	d, systemOrigin := &c.suspends, c.measureSystemOrigin().low
	if missedTime := d.reporter.GetSuspendedTime() - d.suspendedTime; missedTime > maxMonotonicLag {
		d.suspendedTime += missedTime
		clear(c.peers)
		// With the old incarnation's echo, a frame that has waited in a socket would pass for a recent one.
		c.incarnation, c.medianTime = c.Random()|1, distantPast
		c.estimate.addMissedTime(missedTime)
		c.publishBounds(now)
	}
	// Other readers wait for mutex until the bounds are right.
	d.systemOrigin.Store(systemOrigin)
}
