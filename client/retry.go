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
	maxSessionBackoff   = 200 * time.Millisecond

	initialRetryTokens   = 100
	retryTokensPerSecond = 20
	// fastAnswerLatency is the latency below which an answer shows that the cluster has spare capacity.
	fastAnswerLatency = 50 * time.Millisecond
)

// retryBudget keeps retries from multiplying an overload. A retry costs one token. Fast answers earn
// tokens, and a fast answer to a retry earns two, so a backlog drains at a doubling rate for as long as
// the cluster keeps up. Without a token a call waits; it does not fail.
type retryBudget struct {
	tokens, capacity float64
	refillTime       time.Duration
}

func (b *retryBudget) addAnswer(attemptCount int, attemptLatency time.Duration) {
	var earned float64
	switch isFast := attemptLatency < fastAnswerLatency; {
	case isFast && attemptCount > 1:
		earned = 2
	case isFast:
		earned = 0.2
	case attemptCount > 1:
		earned = 0.5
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

// retryEntry stands for the call with tag. It is obsolete once that call has ended or was sent again.
type retryEntry struct {
	key          time.Duration
	tag          uint64
	attemptCount int
}

// findWaitingCall returns nil if entry is obsolete.
func (c *Client) findWaitingCall(entry retryEntry) *call {
	if found := c.table.findCall(entry.tag); found != nil && found.state == stateAwaitingRetry && found.attemptCount == entry.attemptCount {
		return found
	}
	return nil
}

// retryHeap is a heap.Interface with the smallest key first.
type retryHeap []retryEntry

func (h retryHeap) Len() int                  { return len(h) }
func (h retryHeap) Less(left, right int) bool { return h[left].key < h[right].key }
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
	if failure.Code == meridianv1.Code_CODE_OVERLOADED && refused.attemptCount > 1 {
		c.budget.tokens /= 2
	}
	retryTime := now + addJitter(max(backoff, time.Duration(failure.RetryAfterMs)*time.Millisecond))
	heap.Push(&c.delayedRetries, retryEntry{key: retryTime, tag: refused.tag, attemptCount: refused.attemptCount})
	c.armTimer(now, retryTime)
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
	nextTime := min(c.expiryScanTime, c.endBackoffs(now), c.spendBudget(now))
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

// endBackoffs queues the due retries that are free, and passes the others to spendBudget. It returns the
// time at which to run again.
func (c *Client) endBackoffs(now time.Duration) time.Duration {
	for ; len(c.delayedRetries) > 0; heap.Pop(&c.delayedRetries) {
		entry := c.delayedRetries[0]
		switch due := c.findWaitingCall(entry); {
		case due == nil:
		case now < entry.key:
			return entry.key
		case due.isRetryFree():
			c.queueCall(due)
		default:
			entry.key = -due.deadline
			heap.Push(&c.dueRetries, entry)
		}
	}
	return never
}

// spendBudget queues due retries while there are tokens, the latest deadline first, so that new calls do
// not wait behind the backlog of an outage. It returns the time at which to run again.
func (c *Client) spendBudget(now time.Duration) time.Duration {
	for ; len(c.dueRetries) > 0; heap.Pop(&c.dueRetries) {
		if due := c.findWaitingCall(c.dueRetries[0]); due != nil {
			if !c.budget.takeToken(now) {
				return now + time.Second/retryTokensPerSecond
			}
			c.queueCall(due)
		}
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
	c.sendQueue = slices.DeleteFunc(c.sendQueue, func(tag uint64) bool { return c.table.findCall(tag) == nil })
	c.dueRetries = slices.DeleteFunc(c.dueRetries, func(entry retryEntry) bool { return c.findWaitingCall(entry) == nil })
	heap.Init(&c.dueRetries)
	return completions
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
