package gateway

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// The total wait at which answers get an early write stays between these. Below the first, a write saves too little.
	minTotalWait = 16 * time.Millisecond
	maxTotalWait = 512 * time.Millisecond
	// That wait doubles or halves in totalWaitDoublingTime, until the node writes responseBatchFraction of its limit of batches.
	totalWaitDoublingTime = 2 * time.Second
	responseBatchFraction = 0.9
	// minWriteAdvance is the least gain for which a write is scheduled again.
	minWriteAdvance = pollInterval / 2
)

// earlyWriteThreshold is the sum of the waits at which a connection's lingering answers are written before the rest of their batch.
//
// A write costs the same whatever it carries, so it should go where it ends the most waiting. With one threshold for all
// connections, a large batch gets several writes and a small one a single write. See journal/design/early-writes.md.
//
// getTotalWait is safe for concurrent use, and calls of update must not overlap.
type earlyWriteThreshold struct{ totalWait atomic.Int64 }

// getTotalWait returns 0 before the first update.
func (t *earlyWriteThreshold) getTotalWait() time.Duration { return time.Duration(t.totalWait.Load()) }

// update takes the rate of response batches in the last elapsed time, as a fraction of the node's limit.
func (t *earlyWriteThreshold) update(elapsed time.Duration, responseFraction float64) {
	factor := math.Exp2(min(1, float64(elapsed)/float64(totalWaitDoublingTime)))
	if responseFraction < responseBatchFraction {
		factor = 1 / factor
	}
	t.totalWait.Store(int64(min(max(time.Duration(factor*float64(t.getTotalWait())), minTotalWait), maxTotalWait)))
}

// waitingAnswers describes the answers of one connection that linger. The zero value has none.
type waitingAnswers struct {
	// firstTime is when the first arrived. offsetSum adds up the times from then to each arrival, and dueOffset is that to the write.
	firstTime, offsetSum, dueOffset time.Duration
	count                           int
}

// addAnswer returns the delay after now at which the answers will have waited totalWait together, if that is earlier than their write.
func (w *waitingAnswers) addAnswer(now, totalWait time.Duration) (delay time.Duration, isEarlier bool) {
	offset := now - w.firstTime
	w.count, w.offsetSum = w.count+1, w.offsetSum+offset
	dueOffset := max(offset, (totalWait+w.offsetSum)/time.Duration(w.count))
	if dueOffset > w.dueOffset-minWriteAdvance {
		return 0, false
	}
	w.dueOffset = dueOffset
	return dueOffset - offset, true
}
