package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// maintenanceInterval is the longest delay between two checks of the pending calls.
	maintenanceInterval = 100 * time.Millisecond
	// minMaintenanceDelay groups retries that are due at about the same time into one batch.
	minMaintenanceDelay = 4 * time.Millisecond
	maxSessionBackoff   = 200 * time.Millisecond

	initialRetryTokens   = 100
	retryTokensPerSecond = 20
)

// retryBudget keeps retries from multiplying an overload. A retry costs one token. Answers earn tokens,
// and an answered retry earns two, so a backlog drains at a doubling rate once the cluster recovers.
// Without a token a call waits; it does not fail.
type retryBudget struct {
	tokens, capacity float64
	refillTime       time.Duration
}

func (b *retryBudget) addAnswer(attemptCount int) {
	earned := 0.2
	if attemptCount > 1 {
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
	refused.retryTime = now + addJitter(max(backoff, time.Duration(failure.RetryAfterMs)*time.Millisecond))
	c.armTimer(now, refused.retryTime)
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
// checks the link.
func (c *Client) runMaintenance() {
	var completions []completion
	c.mutex.Lock()
	now := c.getElapsedTime()
	nextTime, hasRetry := now+maintenanceInterval, false
	for pending := range c.table.iteratePending {
		switch {
		case now >= pending.deadline:
			completions = append(completions, c.expireCall(pending))
			continue
		case pending.state != stateAwaitingRetry:
		case now < pending.retryTime:
			nextTime = min(nextTime, pending.retryTime)
		case pending.isRetryFree() || c.budget.takeToken(now):
			c.queueCall(pending)
			hasRetry = true
		default:
			nextTime = min(nextTime, now+time.Second/retryTokensPerSecond)
		}
		nextTime = min(nextTime, pending.deadline)
	}
	if len(completions) > 0 {
		c.sendQueue = slices.DeleteFunc(c.sendQueue, func(tag uint64) bool { return c.table.findCall(tag) == nil })
	}
	if hasRetry {
		c.wakeWriter()
	}
	if c.timerDeadline = 0; c.table.pendingCount > 0 && !c.isClosed {
		c.armTimer(now, min(nextTime, c.checkStall(now)))
	}
	c.mutex.Unlock()
	if len(completions) > 0 {
		c.deliverResults(completions)
	}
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
