package client

import (
	"container/heap"
	"time"
)

const (
	// The backlog is retried at a factor times the rate at which it grew. After each drainWindow, the factor is
	// multiplied by drainDecrease if most retries were slow or refused, and otherwise rises by drainIncrease.
	minDrainFactor = 0.25
	drainIncrease  = 1
	drainDecrease  = 0.8
	drainWindow    = 80 * time.Millisecond
	// slowAttemptLatency keeps the shards' batches large, but is below the queue delay at which nodes refuse calls.
	slowAttemptLatency = 150 * time.Millisecond
	// minBacklogRetriesPerSecond lets a client with few calls notice the end of the outage soon.
	minBacklogRetriesPerSecond = 8
	// minBacklogAge keeps one batch of calls from counting as an unbounded growth rate.
	minBacklogAge = time.Second
	// maxBacklogBurst is how far the schedule may lag the clock, which limits the size of a burst.
	maxBacklogBurst = retryBatchDelay
	// A call leaves the backlog for the ordinary retry queue once this fraction of its remaining time has passed.
	maxBacklogWaitFraction = 0.75
)

// retryBacklog paces the retries of calls that a shard without a majority has refused.
//
// Such calls accumulate for the whole outage in every client. Retried together when the shard returns, they
// overload the cluster, and new calls are refused with them. The backlog therefore has a queue and a budget of its
// own. Its rate is a multiple of the rate at which it grew, so that large and small clients finish together.
type retryBacklog struct {
	retries retryHeap
	budget  retryBudget
	// startTime is when the oldest call was first sent. growthPerSecond is the highest mean growth since then.
	startTime       time.Duration
	growthPerSecond float64
	factor          float64
	// slowExcessCount is the number of slow or refused retries in the current window, less that of the others.
	slowExcessCount int
	windowEnd       time.Duration
	// nextTime is the earliest time of the next retry.
	nextTime time.Duration
}

// addRetry schedules the retry of a call whose refused attempt was sent at sendTime.
func (b *retryBacklog) addRetry(entry retryEntry, sendTime, now time.Duration) {
	if len(b.retries) == 0 {
		b.startTime, b.growthPerSecond, b.factor = sendTime, 0, 1
	}
	heap.Push(&b.retries, entry)
	b.growthPerSecond = max(b.growthPerSecond, float64(len(b.retries))/max(minBacklogAge, now-b.startTime).Seconds())
}

// observeAttempt takes the response to a retry from the backlog.
func (b *retryBacklog) observeAttempt(now, latency time.Duration, isRefused bool) {
	if isRefused || latency > slowAttemptLatency {
		b.slowExcessCount++
	} else {
		b.slowExcessCount--
	}
	if now < b.windowEnd {
		return
	}
	if b.slowExcessCount > 0 {
		b.factor = max(minDrainFactor, b.factor*drainDecrease)
	} else {
		b.factor += drainIncrease
	}
	b.slowExcessCount, b.windowEnd = 0, now+drainWindow
}

// admitRetry implements retryLimiter.
func (b *retryBacklog) admitRetry(now time.Duration) (delay time.Duration) {
	if now < b.nextTime {
		return b.nextTime - now
	}
	if delay = b.budget.admitRetry(now); delay == 0 {
		retriesPerSecond := max(minBacklogRetriesPerSecond, b.factor*b.growthPerSecond)
		b.nextTime = max(b.nextTime, now-maxBacklogBurst) + time.Duration(float64(time.Second)/retriesPerSecond)
	}
	return delay
}
