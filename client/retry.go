package client

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	never = time.Duration(math.MaxInt64)
	// scanDelayPerCall spaces the scans for expired calls, so that a backlog cannot make them expensive.
	scanDelayPerCall = 10 * time.Microsecond
	// minMaintenanceDelay groups retries that are due at about the same time into one batch.
	minMaintenanceDelay = 4 * time.Millisecond
	// retryBatchDelay is how long after a batch a retry that needs a token waits to join the next one. A message
	// costs a node ten times as much as a refused request in it, and a game server sends one in each tick.
	retryBatchDelay   = 75 * time.Millisecond
	maxSessionBackoff = 200 * time.Millisecond

	initialRetryTokens = 100
	// retryTokensPerSecond is small because thousands of clients each spend it on messages of their own.
	retryTokensPerSecond = 4
	// tokenPollInterval is how often a call that waits for a token looks for one that an answer has earned.
	tokenPollInterval = 100 * time.Millisecond
)

// retryBudget keeps retries from multiplying an overload. A retry costs one token. Answers earn tokens,
// and an answered retry earns two, so a backlog drains at a doubling rate once the cluster recovers.
// Without a token a call waits; it does not fail.
type retryBudget struct {
	tokens, capacity float64
	refillTime       time.Duration
}

func (b *retryBudget) addAnswer(isRetry bool) {
	earned := 0.2
	if isRetry {
		earned = 2
	}
	b.tokens = min(b.capacity, b.tokens+earned)
}

func (b *retryBudget) takeToken(now time.Duration) bool {
	if b.tokens < initialRetryTokens {
		b.tokens = min(initialRetryTokens, b.tokens+(now-b.refillTime).Seconds()*retryTokensPerSecond)
	}
	b.refillTime = now
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}

// retryLimiter limits the rate of the retries in one queue.
type retryLimiter interface {
	// admitRetry returns 0 and counts a retry, or returns the delay after which to call it again.
	admitRetry(now time.Duration, retried *call) (delay time.Duration)
}

// admitRetry implements retryLimiter.
func (b *retryBudget) admitRetry(now time.Duration, _ *call) (delay time.Duration) {
	if b.takeToken(now) {
		return 0
	}
	return tokenPollInterval
}

// retryEntry schedules the call with tag. It is obsolete once that call has left the wait after attemptCount attempts.
type retryEntry struct {
	time         time.Duration
	tag          uint64
	attemptCount int
}

// retryHeap is a heap.Interface with the earliest entry first.
type retryHeap []retryEntry

func (h retryHeap) Len() int                  { return len(h) }
func (h retryHeap) Less(left, right int) bool { return h[left].time < h[right].time }
func (h retryHeap) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *retryHeap) Push(entry any)           { *h = append(*h, entry.(retryEntry)) }

// Pop returns nil, because the caller has read the entry already.
func (h *retryHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// isRetryFree exempts session calls, and the first retries after a change of leader, from the budget.
func (c *call) isRetryFree() bool {
	return c.kind == kindSession || c.attemptCount <= 2 && c.lastCode == meridianv1.Code_CODE_UNAVAILABLE
}

// addJitter returns a random duration from delay to 1.5 times delay.
func addJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/2+1) }

// computeBackoff returns the delay after attemptCount failed attempts, before jitter.
func (p *RetryPolicy) computeBackoff(attemptCount int) time.Duration {
	return min(p.MaxBackoff, p.MinBackoff<<min(attemptCount-1, 16))
}

// scheduleRetry handles a response with a 2xx code. It returns false if the call has no attempts left.
func (c *Client) scheduleRetry(refused *call, now time.Duration, failure *meridianv1.Error, response []byte) bool {
	backoff := c.options.Retry.computeBackoff(refused.attemptCount)
	if refused.kind == kindSession {
		backoff = min(backoff, maxSessionBackoff)
	} else if limit := c.options.Retry.MaxAttemptCount; limit != 0 && refused.attemptCount >= limit {
		return false
	}
	refused.state, refused.lastCode = stateAwaitingRetry, failure.Code
	refused.lastResponse = append(refused.lastResponse[:0], response...)
	delay := addJitter(max(backoff, time.Duration(failure.RetryAfterMs)*time.Millisecond))
	switch entry := (retryEntry{time: now + delay, tag: refused.tag, attemptCount: refused.attemptCount}); {
	case c.addToBacklog(refused, now, entry.time):
	case refused.isRetryFree():
		heap.Push(&c.freeRetries, entry)
	default:
		heap.Push(&c.budgetedRetries, entry)
	}
	c.armTimer(now, now+delay)
	return true
}

// armTimer makes runMaintenance run no later than about deadline.
func (c *Client) armTimer(now, deadline time.Duration) {
	deadline = max(deadline, now+minMaintenanceDelay)
	if c.timerDeadline == 0 || deadline < c.timerDeadline {
		c.timerDeadline = deadline
		c.timer.Reset(deadline - now)
	}
}

// runMaintenance ends the calls that are past their deadline, queues the retries that are due, and
// checks the link. Its cost follows the work that is due, not the number of pending calls.
func (c *Client) runMaintenance() {
	c.mutex.Lock()
	now := c.getElapsedTime()
	timerDelay := now - cmp.Or(c.timerDeadline, now)
	completions := c.expireCalls(now)
	queuedCount := len(c.sendQueue)
	nextTime := min(c.expiryScanTime, c.recallOverdueCalls(now, timerDelay), c.queueRetries(&c.freeRetries, now, nil))
	if batchTime := c.lastBatchTime + retryBatchDelay; now >= batchTime {
		nextTime = min(nextTime, c.queueLimitedRetries(now))
	} else if len(c.budgetedRetries) > 0 {
		nextTime = min(nextTime, batchTime)
	}
	if len(c.sendQueue) > queuedCount {
		c.wakeWriter()
	}
	if c.timerDeadline = 0; c.table.pendingCount > 0 && !c.isClosed {
		c.armTimer(now, min(nextTime, c.checkLink(now, timerDelay)))
	}
	c.mutex.Unlock()
	if len(completions) > 0 {
		c.deliverResults(completions)
	}
}

// queueLimitedRetries queues the due retries that have a token, and returns the time at which to run again.
func (c *Client) queueLimitedRetries(now time.Duration) time.Duration {
	return min(c.queueRetries(&c.budgetedRetries, now, &c.budget), c.queueRetries(&c.backlog.retries, now, &c.backlog))
}

// addRetriesToBatch adds the due retries to a send queue that is about to be sent.
func (c *Client) addRetriesToBatch(now time.Duration) {
	if len(c.sendQueue) > 0 {
		c.lastBatchTime = now
		c.queueLimitedRetries(now)
	}
}

// queueRetries queues the due calls of retries that limiter, unless it is nil, admits. It returns
// the time at which to run again.
func (c *Client) queueRetries(retries *retryHeap, now time.Duration, limiter retryLimiter) time.Duration {
	for ; len(*retries) > 0; heap.Pop(retries) {
		first := (*retries)[0]
		due := c.table.findCall(first.tag)
		if due == nil || due.state != stateAwaitingRetry || due.attemptCount != first.attemptCount {
			continue
		}
		if now < first.time {
			return first.time
		}
		if limiter != nil {
			if delay := limiter.admitRetry(now, due); delay > 0 {
				return now + delay
			}
		}
		c.queueCall(due)
	}
	return never
}

func (c *Client) expireCalls(now time.Duration) (completions []completion) {
	if now < c.expiryScanTime {
		return nil
	}
	earliestDeadline := never
	for pending := range c.table.iteratePending {
		if now >= pending.deadline {
			completions = append(completions, c.expireCall(pending))
		} else {
			earliestDeadline = min(earliestDeadline, pending.deadline)
		}
	}
	c.expiryScanTime = max(earliestDeadline, now+time.Duration(c.table.pendingCount)*scanDelayPerCall)
	c.pruneSendQueue()
	return completions
}

// pruneSendQueue removes the calls that have ended or have moved to the backlog.
func (c *Client) pruneSendQueue() {
	c.sendQueue = slices.DeleteFunc(c.sendQueue, func(tag uint64) bool {
		queued := c.table.findCall(tag)
		return queued == nil || queued.state != stateQueued
	})
}

func (c *Client) expireCall(expired *call) completion {
	if expired.lastResponse != nil {
		return c.completeCall(expired, expired.lastCode, expired.lastResponse)
	}
	message := fmt.Sprintf("no response before the timeout, after %d attempts", expired.attemptCount)
	if c.link == nil && c.connectError != nil {
		message += ": " + c.connectError.Error()
	}
	const code = meridianv1.Code_CODE_DEADLINE_EXCEEDED
	return c.completeCall(expired, code, encodeFailure(code, message))
}
