package retry

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// minBacklogAge is the age of a call that no ordinary change of leader explains.
	minBacklogAge = 1500 * time.Millisecond
	// queueRetryDelay is the least retry_after_ms of a refusal by a node's queue, which holds seconds of work.
	queueRetryDelay = 500 * time.Millisecond
	// The calls in flight from the backlog are at most minBacklogWindow plus 1/backlogWindowDivisor of its peak size.
	minBacklogWindow     = 16
	backlogWindowDivisor = 16
	// A call leaves the backlog for the ordinary retry queue once this fraction of its remaining time has passed.
	maxBacklogWaitFraction = 0.75
)

// BacklogState is the part of a call that belongs to its Scheduler.
type BacklogState struct {
	// endTime is when the call leaves the backlog. It is 0 until the call first joins it.
	endTime, submitTime time.Duration
	// IsDeferred is set while an attempt from the backlog is queued or sent. It must be sent as a deferred request.
	IsDeferred bool
	// hadNoQuorum is set after the first code 202. isInOtherGroup is set while the call waits in its OtherGroup.
	hadNoQuorum, isInOtherGroup bool
	group                       queueGroup
}

// IsInBacklog reports whether a call that awaits a retry does so in the backlog.
func (b *BacklogState) IsInBacklog(now time.Duration) bool { return now < b.endTime }

// backlog holds the calls that an outage or a lasting overload has delayed.
//
// Such calls accumulate for the whole outage in every client. Retried together when it ends, they overload the
// cluster, and new calls are refused with them. They are therefore sent as deferred requests, which a node serves from
// spare capacity. A client's share of the node's queue follows the size of its backlog, so that all finish together.
//
// The oldest call is sent first. The calls of the failing groups follow in turns, so that the old calls of a
// shard that is still down do not keep the client from finding one that is back. A group that has half of the window gets
// more only if no other has a due call, so that a saturated book or account does not delay the rest of the backlog.
type backlog struct {
	// A call moves from retries to byAge once it is due and its group is not failing. There its entry has its submitTime.
	retries, byAge retryQueue
	// budget limits the retries while the outage lasts.
	budget budget
	// inFlightCount is the number of calls with IsDeferred, and groupCounts that of each group.
	inFlightCount int
	groupCounts   [firstOrderGroup + 1]int32
	// peakCount is the greatest number of waiting calls since the backlog was last empty.
	peakCount int
}

func (b *backlog) addRetry(added entry) {
	if b.isEmpty() {
		b.peakCount = 0
	}
	b.retries.addEntry(added)
	b.peakCount = max(b.peakCount, b.retries.entryCount+b.byAge.entryCount)
}

func (b *backlog) isEmpty() bool { return b.retries.entryCount+b.byAge.entryCount+b.inFlightCount == 0 }

// queueBacklogRetries queues the due calls of the backlog that its window and its budget admit.
func (s *Scheduler) queueBacklogRetries(now time.Duration) (nextTime time.Duration) {
	b := &s.backlog
	for b.retries.entryCount > 0 {
		index := s.findNextGroup(&b.retries, now, noGroupLimit)
		first := b.retries.groups[index][0]
		if now < first.time || s.isFailing[uint8(first.group)] {
			break
		}
		b.retries.removeFirstEntry(index)
		if state := s.options.Calls.FindWaitingCall(first.tag, first.attemptCount); state != nil {
			first.time = state.submitTime
			b.byAge.addEntry(first)
		}
	}
	for _, groupLimit := range [...]int{b.getWindow() / 2, noGroupLimit} {
		nextTime = min(s.queueRetries(&b.byAge, now, b, groupLimit), s.queueRetries(&b.retries, now, b, groupLimit))
	}
	return nextTime
}

func (b *backlog) getWindow() int { return minBacklogWindow + b.peakCount/backlogWindowDivisor }

// admitRetry implements limiter.
func (b *backlog) admitRetry(now time.Duration, retried *BacklogState) bool {
	if b.inFlightCount >= b.getWindow() || !b.budget.admitRetry(now, retried) {
		return false
	}
	retried.IsDeferred = true
	b.inFlightCount++
	b.groupCounts[retried.group.getWindowIndex()]++
	return true
}

// EndAttempt takes any call whose attempt has been answered or abandoned.
func (s *Scheduler) EndAttempt(ended *BacklogState) {
	if ended.IsDeferred {
		ended.IsDeferred = false
		s.backlog.inFlightCount--
		s.backlog.groupCounts[ended.group.getWindowIndex()]--
	}
}

// shouldHold includes an old call that a node's queue has refused, which would otherwise compete with new ones at each attempt. While
// the backlog lasts it includes any overload, so that the calls that the backlog displaces keep their order too.
func (b *backlog) shouldHold(delayed *Call, now time.Duration) bool {
	return delayed.LastCode == meridianv1.Code_CODE_NO_QUORUM ||
		now-delayed.SubmitTime >= minBacklogAge && (delayed.LastCode != meridianv1.Code_CODE_OVERLOADED || delayed.retryAfter >= queueRetryDelay || !b.isEmpty())
}

// AddToBacklog schedules the next attempt of delayed at retryTime, if that call belongs in the backlog.
func (s *Scheduler) AddToBacklog(delayed Call, now, retryTime time.Duration) (isAdded bool) {
	state := delayed.Backlog
	if state.endTime == 0 && !delayed.IsSession && s.backlog.shouldHold(&delayed, now) {
		state.endTime = now + time.Duration(maxBacklogWaitFraction*float64(delayed.Deadline-now))
	}
	if !state.IsInBacklog(retryTime) {
		return false
	}
	state.submitTime, state.group = delayed.SubmitTime, delayed.getQueueGroup()
	s.backlog.addRetry(delayed.makeEntry(retryTime))
	s.budgetedRetries.addEntry(delayed.makeEntry(state.endTime))
	return true
}
