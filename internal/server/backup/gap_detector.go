package backup

import (
	"cmp"
	"errors"
	"time"
)

const (
	// gapTimeout is how long no replica must have had the next entries before a new chain starts.
	gapTimeout = 3 * time.Second
	// maxGapTimeout bounds that wait while a node that may have the entries is silent.
	maxGapTimeout = 20 * time.Second
)

// gapDetector decides when the entries after an increment are lost. Its zero value has seen no failure.
type gapDetector struct {
	// gapTime is when errLogReleased first occurred.
	gapTime time.Time
	// missingAnswerTime is when errAnswerMissing last occurred.
	missingAnswerTime time.Time
	// logReadTime is when the nodes last answered or failed.
	logReadTime time.Time
}

// confirmGap records readError, an errLogReleased, and reports whether the chain must end. A node that
// answers again also gets gapTimeout, because it may refuse calls until it has reached its peers.
func (d *gapDetector) confirmGap(readError error) bool {
	if d.gapTime = cmp.Or(d.gapTime, time.Now()); errors.Is(readError, errAnswerMissing) {
		d.missingAnswerTime = time.Now()
	}
	elapsed := time.Since(d.gapTime)
	return elapsed >= maxGapTimeout || min(elapsed, time.Since(d.missingAnswerTime)) >= gapTimeout
}

// excludeStoreWait postpones the timeouts of confirmGap by the time in which no node was asked.
// Up to gapTimeout of it counts, so that a gap is also confirmed if the store is always slow.
func (d *gapDetector) excludeStoreWait() {
	if excess := min(time.Since(d.logReadTime), time.Since(d.gapTime)) - gapTimeout; excess > 0 && !d.gapTime.IsZero() {
		d.gapTime, d.missingAnswerTime, d.logReadTime = d.gapTime.Add(excess), d.missingAnswerTime.Add(excess), d.logReadTime.Add(excess)
	}
}
