package client

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/slots"
	"github.com/dovetailforge/meridian/internal/base/retry"
)

const (
	never = retry.Never
	// scanDelayPerCall spaces the scans for expired calls, so that a backlog cannot make them expensive.
	scanDelayPerCall = 10 * time.Microsecond
	// minMaintenanceDelay groups retries that are due at about the same time into one batch.
	minMaintenanceDelay = 4 * time.Millisecond
)

// addJitter returns a random duration from delay to 1.5 times delay.
func addJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/2+1) }

// computeBackoff returns the delay after attemptCount failed attempts, before jitter.
func (p *RetryPolicy) computeBackoff(attemptCount int) time.Duration {
	return retry.ComputeBackoff(p.MinBackoff, p.MaxBackoff, attemptCount)
}

func (c *Client) initializeRetries() {
	c.retries = retry.MakeScheduler(retry.Options{
		Calls: (*retryTable)(c), MinBackoff: c.options.Retry.MinBackoff, MaxBackoff: c.options.Retry.MaxBackoff,
		MaxPendingCount: c.options.MaxPendingCount, DrawDuration: rand.N[time.Duration],
	})
}

// retryTable is the Client as its retry.Scheduler sees it.
type retryTable Client

// FindWaitingCall implements retry.CallTable.
func (t *retryTable) FindWaitingCall(tag uint64, attemptCount int) *retry.BacklogState {
	if found := t.table.findCall(tag); found != nil && found.state == stateAwaitingRetry && found.attemptCount == attemptCount {
		return &found.backlog
	}
	return nil
}

// QueueRetry implements retry.CallTable.
func (t *retryTable) QueueRetry(tag uint64) { (*Client)(t).queueCall(t.table.findCall(tag)) }

// getRetryGroup returns the top bits of slot. A shard has consecutive slots, so few groups span two.
func getRetryGroup(slot slots.Slot) uint8 {
	return uint8(min(uint32(slot), slots.Count-1) * (math.MaxUint8 + 1) / slots.Count)
}

// findOtherSlot returns the slot of the book of action, or of the first other account in its operations, or noSlot.
func findOtherSlot(action *meridianv1.Action) slots.Slot {
	if commodity := cmp.Or(action.GetPlaceOrder().GetCommodity(), action.GetAmendOrder().GetCommodity(), action.GetCancelOrders().GetCommodity()); commodity != 0 {
		return slots.ComputeBookSlot(commodity)
	}
	for _, operation := range action.GetTransaction().GetOperations() {
		for _, account := range listAccounts(operation) {
			if account != 0 && account != action.Actor {
				return slots.ComputeAccountSlot(account)
			}
		}
	}
	return noSlot
}

// listAccounts returns the account of operation, and its recipient or 0.
func listAccounts(o *meridianv1.Operation) [2]uint64 {
	return [...]uint64{
		o.GetMintItem().GetAccount() | o.GetBurnItem().GetAccount() | o.GetMoveItem().GetAccount() | o.GetSplitItem().GetAccount() |
			o.GetMergeItems().GetAccount() | o.GetSetAttributes().GetAccount() | o.GetMintMoney().GetAccount() | o.GetBurnMoney().GetAccount() |
			o.GetPay().GetAccount() | o.GetSetClaim().GetAccount() | o.GetSetDrawLocations().GetAccount(),
		o.GetMoveItem().GetToAccount() | o.GetSplitItem().GetToAccount() | o.GetPay().GetToAccount(),
	}
}

func (c *call) describeRetry() retry.Call {
	return retry.Call{
		Tag: c.tag, Group: getRetryGroup(c.slot), OtherGroup: getRetryGroup(c.otherSlot), HasOtherGroup: c.otherSlot != noSlot,
		IsOrder: c.isOrder, AttemptCount: c.attemptCount, LastCode: c.lastCode, IsSession: c.kind == kindSession,
		SubmitTime: c.submitTime, Deadline: c.deadline, Backlog: &c.backlog,
	}
}

// scheduleRetry handles a response with a 2xx code. It returns false if the call has no attempts left.
func (c *Client) scheduleRetry(refused *call, now time.Duration, failure *meridianv1.Error, response []byte) bool {
	if limit := c.options.Retry.MaxAttemptCount; refused.kind != kindSession && limit != 0 && refused.attemptCount >= limit {
		return false
	}
	if refused.kind == kindRead && failure.Code == meridianv1.Code_CODE_DEADLINE_EXCEEDED {
		refused.timeoutCount++
	}
	refused.state, refused.lastCode = stateAwaitingRetry, failure.Code
	refused.lastResponse = append(refused.lastResponse[:0], response...)
	c.armTimer(now, c.retries.ScheduleRetry(refused.describeRetry(), now, time.Duration(failure.RetryAfterMs)*time.Millisecond))
	return true
}

// addToBacklog makes delayed await a retry, if that call belongs in the backlog of an outage.
func (c *Client) addToBacklog(delayed *call, now time.Duration) (isAdded bool) {
	if isAdded = c.retries.AddToBacklog(delayed.describeRetry(), now, now); isAdded {
		delayed.state = stateAwaitingRetry
	}
	return isAdded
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
	nextTime := min(c.expiryScanTime, c.recallOverdueCalls(now, timerDelay), c.retries.QueueDueRetries(now))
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

// addRetriesToBatch adds the due retries to a send queue that is about to be sent.
func (c *Client) addRetriesToBatch(now time.Duration) {
	if len(c.sendQueue) > 0 {
		c.retries.QueueRetriesForBatch(now)
	}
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
		return c.completeCall(expired, expired.lastCode, nil, expired.lastResponse)
	}
	message := fmt.Sprintf("no response before the timeout, after %d attempts", expired.attemptCount)
	if c.link == nil && c.connectError != nil {
		message += ": " + c.connectError.Error()
	}
	const code = meridianv1.Code_CODE_DEADLINE_EXCEEDED
	return c.completeCall(expired, code, nil, encodeFailure(code, message))
}
