package client

import (
	"container/heap"
	"time"
)

const (
	// The backlog is retried at a fraction of the rate at which it grew. The fraction rises linearly with time
	// from minBacklogFraction to 1, and is halved by each slow response or 2xx code.
	minBacklogFraction       = 0.125
	backlogFractionPerSecond = 0.125
	// slowAttemptLatency is the latency limit of the API.
	slowAttemptLatency = 50 * time.Millisecond
	// minBacklogAge keeps one batch of calls from counting as an unbounded growth rate.
	minBacklogAge = time.Second
	// maxBacklogBurst is how far the schedule may lag the clock, which limits the size of a burst.
	maxBacklogBurst = 50 * time.Millisecond
	// A call leaves the backlog for the ordinary retry queue once this fraction of its remaining time has passed.
	maxBacklogWaitFraction = 0.75
)

// retryBacklog paces the retries of calls that a shard without a majority has refused.
//
// Such calls accumulate for the whole outage in every client. Retried together when the shard returns, they
// saturate the cluster while the returning nodes also catch up, and new calls wait behind them. The backlog
// therefore has a queue and a budget of its own, and never drains faster than it grew.
type retryBacklog struct {
	retries retryHeap
	budget  retryBudget
	// startTime is when the oldest call was first sent. growthPerSecond is the highest mean growth since then.
	startTime       time.Duration
	growthPerSecond float64
	// fraction is the value at fractionTime. getFraction adds the increase since then.
	fraction     float64
	fractionTime time.Duration
	// nextTime is the earliest time of the next retry.
	nextTime time.Duration
}

// addRetry schedules the retry of a call whose refused attempt was sent at sendTime.
func (b *retryBacklog) addRetry(entry retryEntry, sendTime, now time.Duration) {
	if len(b.retries) == 0 {
		b.startTime, b.growthPerSecond, b.fraction, b.fractionTime = sendTime, 0, minBacklogFraction, now
	}
	heap.Push(&b.retries, entry)
	b.growthPerSecond = max(b.growthPerSecond, float64(len(b.retries))/max(minBacklogAge, now-b.startTime).Seconds())
}

func (b *retryBacklog) getFraction(now time.Duration) float64 {
	return min(1, b.fraction+(now-b.fractionTime).Seconds()*backlogFractionPerSecond)
}

func (b *retryBacklog) reduceRate(now time.Duration) {
	b.fraction, b.fractionTime = max(minBacklogFraction, b.getFraction(now)/2), now
}

// admitRetry implements retryLimiter.
func (b *retryBacklog) admitRetry(now time.Duration) (delay time.Duration) {
	if now < b.nextTime {
		return b.nextTime - now
	}
	if delay = b.budget.admitRetry(now); delay == 0 {
		retriesPerSecond := max(retryTokensPerSecond, b.getFraction(now)*b.growthPerSecond)
		b.nextTime = max(b.nextTime, now-maxBacklogBurst) + time.Duration(float64(time.Second)/retriesPerSecond)
	}
	return delay
}
