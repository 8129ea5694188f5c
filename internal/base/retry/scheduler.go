// Package retry decides when the SDK sends a call again. It has no clock, goroutine or lock, so it runs in the simulator.
package retry

import (
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// Never is later than any time.
	Never = time.Duration(math.MaxInt64)
	// batchDelay is how long after a batch a retry that needs a token waits to join the next one. A message
	// costs a node ten times as much as a refused request in it, and a game server sends one in each tick.
	batchDelay        = 75 * time.Millisecond
	maxSessionBackoff = 200 * time.Millisecond
)

// Call describes a call that has no result yet.
type Call struct {
	Tag uint64
	// Group is the same for the calls of one shard, or of one part of a shard.
	Group uint8
	// OtherGroup is that of the call's book or second account, if HasOtherGroup.
	OtherGroup           uint8
	HasOtherGroup        bool
	AttemptCount         int
	LastCode             meridianv1.Code
	IsSession, IsOrder   bool
	SubmitTime, Deadline time.Duration
	Backlog              *BacklogState
	// retryAfter is that of ScheduleRetry.
	retryAfter time.Duration
}

// isRetryFree exempts session calls, and the first retries after a change of leader, from the budget.
func (c *Call) isRetryFree() bool {
	return c.IsSession || c.AttemptCount <= 2 && c.LastCode == meridianv1.Code_CODE_UNAVAILABLE
}

// CallTable is a Scheduler's access to the calls of its client.
type CallTable interface {
	// FindWaitingCall returns the state of the call with tag if that awaits a retry after attemptCount attempts, or nil.
	FindWaitingCall(tag uint64, attemptCount int) *BacklogState
	// QueueRetry ends the wait of the call with tag, and adds it to the next batch.
	QueueRetry(tag uint64)
}

// Options configures a Scheduler.
type Options struct {
	Calls                  CallTable
	MinBackoff, MaxBackoff time.Duration
	// MaxPendingCount is the most calls that the client holds.
	MaxPendingCount int
	// DrawDuration returns a random duration from 0 to below limit.
	DrawDuration func(limit time.Duration) time.Duration
}

// Scheduler holds the calls of one client that await a retry. It is not safe for concurrent use.
type Scheduler struct {
	options Options
	budget  budget
	// Calls in budgetedRetries need a token from budget.
	freeRetries, budgetedRetries retryQueue
	backlog                      backlog
	lastBatchTime                time.Duration
	// isFailing is set for each group whose last response was a refusal that a change of leader does not explain.
	isFailing [math.MaxUint8 + 1]bool
	// noQuorumTimes has the time of each group's last code 202.
	noQuorumTimes [math.MaxUint8 + 1]time.Duration
}

// MakeScheduler returns an empty Scheduler.
func MakeScheduler(options Options) Scheduler {
	initial := budget{tokens: initialTokens, capacity: max(initialTokens, float64(options.MaxPendingCount))}
	return Scheduler{options: options, budget: initial, backlog: backlog{budget: initial}}
}

// ComputeBackoff returns the delay after attemptCount failed attempts, before jitter.
func ComputeBackoff(minBackoff, maxBackoff time.Duration, attemptCount int) time.Duration {
	if shift := min(attemptCount-1, 16); minBackoff <= maxBackoff>>shift {
		return minBackoff << shift
	}
	return maxBackoff
}

// ScheduleRetry takes a call whose attempt got a 2xx code, and returns the time at which to call QueueDueRetries.
func (s *Scheduler) ScheduleRetry(refused Call, now, retryAfter time.Duration) (retryTime time.Duration) {
	backoff := ComputeBackoff(s.options.MinBackoff, s.options.MaxBackoff, refused.AttemptCount)
	if refused.IsSession {
		backoff = min(backoff, maxSessionBackoff)
	}
	if refused.LastCode == meridianv1.Code_CODE_NO_QUORUM {
		s.attributeRefusal(&refused, now)
	}
	if blocking, _ := refused.getGroups(); refused.LastCode != meridianv1.Code_CODE_UNAVAILABLE {
		s.isFailing[blocking] = true
	}
	refused.retryAfter = retryAfter
	delay := max(backoff, retryAfter)
	retryTime = now + delay + s.options.DrawDuration(delay/2+1)
	switch added := refused.makeEntry(retryTime); {
	case s.AddToBacklog(refused, now, retryTime):
	case refused.isRetryFree():
		s.freeRetries.addEntry(added)
	default:
		s.budgetedRetries.addEntry(added)
	}
	return retryTime
}

// attributeRefusal chooses the group in which a call of two shards waits, since code 202 does not say which of them is unavailable.
// In a group that answers, the call would be preferred at each retry.
func (s *Scheduler) attributeRefusal(refused *Call, now time.Duration) {
	state := refused.Backlog
	blocking, other := refused.getGroups()
	if refused.HasOtherGroup && !s.isFailing[blocking] && (state.hadNoQuorum || s.isFailing[other]) {
		state.isInOtherGroup, blocking = !state.isInOtherGroup, other
	}
	state.hadNoQuorum, s.noQuorumTimes[blocking] = true, now
}

// AddSuccess takes the OtherGroup of a call that has succeeded. A rejection may come from the shard of its Group alone.
func (s *Scheduler) AddSuccess(otherGroup uint8) { s.isFailing[otherGroup] = false }

// AddAnswer counts a response without a 2xx code, to a call of group.
func (s *Scheduler) AddAnswer(group uint8, isRetry bool) {
	s.isFailing[group] = false
	s.budget.addAnswer(isRetry)
	s.backlog.budget.addAnswer(isRetry)
}

// QueueDueRetries queues the retries that should not wait for a batch, and returns the time at which to call it again.
func (s *Scheduler) QueueDueRetries(now time.Duration) (nextTime time.Duration) {
	nextTime = s.queueRetries(&s.freeRetries, now, nil, noGroupLimit)
	if batchTime := s.lastBatchTime + batchDelay; now >= batchTime {
		return min(nextTime, s.queueLimitedRetries(now))
	} else if s.budgetedRetries.entryCount > 0 {
		return min(nextTime, batchTime)
	}
	return nextTime
}

// QueueRetriesForBatch queues the due retries, for a batch that is about to be sent.
func (s *Scheduler) QueueRetriesForBatch(now time.Duration) {
	s.lastBatchTime = now
	s.queueLimitedRetries(now)
}

func (s *Scheduler) queueLimitedRetries(now time.Duration) (nextTime time.Duration) {
	return min(s.queueRetries(&s.budgetedRetries, now, &s.budget, noGroupLimit), s.queueBacklogRetries(now))
}

// limiter limits the rate of the retries in one queue.
type limiter interface {
	// admitRetry reports whether a retry may be sent, and counts it if so.
	admitRetry(now time.Duration, retried *BacklogState) bool
}

// queueRetries queues the due calls of retries that rateLimiter, unless it is nil, admits. groupLimit is that of findNextGroup.
func (s *Scheduler) queueRetries(retries *retryQueue, now time.Duration, rateLimiter limiter, groupLimit int) (nextTime time.Duration) {
	for retries.entryCount > 0 {
		index := s.findNextGroup(retries, now, groupLimit)
		if index < 0 {
			break
		}
		first := retries.groups[index][0]
		state := s.options.Calls.FindWaitingCall(first.tag, first.attemptCount)
		switch {
		case state == nil:
		case now < first.time:
			return first.time
		case rateLimiter != nil && !rateLimiter.admitRetry(now, state):
			return now + tokenPollInterval
		default:
			s.options.Calls.QueueRetry(first.tag)
		}
		retries.removeFirstEntry(index)
	}
	return Never
}
