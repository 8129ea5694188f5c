package client

import (
	"container/heap"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// minBacklogAge is the age of a call that no ordinary change of leader explains.
	minBacklogAge = 1500 * time.Millisecond
	// The calls in flight from the backlog are at most minBacklogWindow plus 1/backlogWindowDivisor of its peak size.
	minBacklogWindow     = 16
	backlogWindowDivisor = 16
	// A call leaves the backlog for the ordinary retry queue once this fraction of its remaining time has passed.
	maxBacklogWaitFraction = 0.75
)

// retryBacklog holds the calls that an outage has delayed.
//
// Such calls accumulate for the whole outage in every client. Retried together when it ends, they overload the
// cluster, and new calls are refused with them. They are therefore sent as deferred requests, which a node serves from
// spare capacity. A client's share of the node's queue follows the size of its backlog, so that all finish together.
type retryBacklog struct {
	retries retryHeap
	// budget limits the retries while the outage lasts.
	budget retryBudget
	// inFlightCount is the number of calls with isDeferred.
	inFlightCount int
	// peakCount is the greatest length of retries since the backlog was last empty.
	peakCount int
}

func (b *retryBacklog) addRetry(entry retryEntry) {
	if len(b.retries)+b.inFlightCount == 0 {
		b.peakCount = 0
	}
	heap.Push(&b.retries, entry)
	b.peakCount = max(b.peakCount, len(b.retries))
}

// admitRetry implements retryLimiter.
func (b *retryBacklog) admitRetry(now time.Duration, retried *call) (delay time.Duration) {
	if b.inFlightCount >= minBacklogWindow+b.peakCount/backlogWindowDivisor {
		return tokenPollInterval
	}
	if delay = b.budget.admitRetry(now, retried); delay == 0 {
		retried.isDeferred = true
		b.inFlightCount++
	}
	return delay
}

// endAttempt takes any call whose attempt has been answered or abandoned.
func (b *retryBacklog) endAttempt(ended *call) {
	if ended.isDeferred {
		ended.isDeferred = false
		b.inFlightCount--
	}
}

func (c *call) isDelayedByOutage(now time.Duration) bool {
	return c.lastCode == meridianv1.Code_CODE_NO_QUORUM || now-c.submitTime >= minBacklogAge && c.lastCode != meridianv1.Code_CODE_OVERLOADED
}

// addToBacklog schedules the next attempt of delayed at retryTime, if that call belongs in the backlog.
func (c *Client) addToBacklog(delayed *call, now, retryTime time.Duration) (isAdded bool) {
	if delayed.backlogEndTime == 0 && delayed.kind != kindSession && delayed.isDelayedByOutage(now) {
		delayed.backlogEndTime = now + time.Duration(maxBacklogWaitFraction*float64(delayed.deadline-now))
	}
	if retryTime >= delayed.backlogEndTime {
		return false
	}
	delayed.state = stateAwaitingRetry
	c.backlog.addRetry(retryEntry{time: retryTime, tag: delayed.tag, attemptCount: delayed.attemptCount})
	heap.Push(&c.budgetedRetries, retryEntry{time: delayed.backlogEndTime, tag: delayed.tag, attemptCount: delayed.attemptCount})
	return true
}
