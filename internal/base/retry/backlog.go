package retry

import (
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

// BacklogState is the part of a call that belongs to its Scheduler.
type BacklogState struct {
	// endTime is when the call leaves the backlog. It is 0 until the call first joins it.
	endTime time.Duration
	// IsDeferred is set while an attempt from the backlog is queued or sent. It must be sent as a deferred request.
	IsDeferred bool
}

// IsInBacklog reports whether a call that awaits a retry does so in the backlog.
func (b *BacklogState) IsInBacklog(now time.Duration) bool { return now < b.endTime }

// backlog holds the calls that an outage has delayed.
//
// Such calls accumulate for the whole outage in every client. Retried together when it ends, they overload the
// cluster, and new calls are refused with them. They are therefore sent as deferred requests, which a node serves from
// spare capacity. A client's share of the node's queue follows the size of its backlog, so that all finish together.
type backlog struct {
	retries retryQueue
	// budget limits the retries while the outage lasts.
	budget budget
	// inFlightCount is the number of calls with IsDeferred.
	inFlightCount int
	// peakCount is the greatest length of retries since the backlog was last empty.
	peakCount int
}

func (b *backlog) addRetry(added entry) {
	if b.retries.entryCount+b.inFlightCount == 0 {
		b.peakCount = 0
	}
	b.retries.addEntry(added)
	b.peakCount = max(b.peakCount, b.retries.entryCount)
}

// admitRetry implements limiter.
func (b *backlog) admitRetry(now time.Duration, retried *BacklogState) bool {
	if b.inFlightCount >= minBacklogWindow+b.peakCount/backlogWindowDivisor || !b.budget.admitRetry(now, retried) {
		return false
	}
	retried.IsDeferred = true
	b.inFlightCount++
	return true
}

// EndAttempt takes any call whose attempt has been answered or abandoned.
func (s *Scheduler) EndAttempt(ended *BacklogState) {
	if ended.IsDeferred {
		ended.IsDeferred = false
		s.backlog.inFlightCount--
	}
}

func (c *Call) isDelayedByOutage(now time.Duration) bool {
	return c.LastCode == meridianv1.Code_CODE_NO_QUORUM || now-c.SubmitTime >= minBacklogAge && c.LastCode != meridianv1.Code_CODE_OVERLOADED
}

// AddToBacklog schedules the next attempt of delayed at retryTime, if that call belongs in the backlog.
func (s *Scheduler) AddToBacklog(delayed Call, now, retryTime time.Duration) (isAdded bool) {
	state := delayed.Backlog
	if state.endTime == 0 && !delayed.IsSession && delayed.isDelayedByOutage(now) {
		state.endTime = now + time.Duration(maxBacklogWaitFraction*float64(delayed.Deadline-now))
	}
	if !state.IsInBacklog(retryTime) {
		return false
	}
	s.backlog.addRetry(delayed.makeEntry(retryTime))
	s.budgetedRetries.addEntry(delayed.makeEntry(state.endTime))
	return true
}
