package retry

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// waitingCalls is a CallTable whose calls wait until they are queued.
type waitingCalls map[uint64]*BacklogState

func (w waitingCalls) FindWaitingCall(tag uint64, _ int) *BacklogState { return w[tag] }

func (w waitingCalls) QueueRetry(tag uint64) { delete(w, tag) }

func TestUnavailableShardDoesNotDelayTheRetriesOfOthers(t *testing.T) {
	const unavailableCount, healthyCount, healthyGroup = 5000, 10, 1
	// The calls of the healthy shard have lost their connection, or were refused before it answered again.
	for _, code := range []meridianv1.Code{meridianv1.Code_CODE_OK, meridianv1.Code_CODE_NO_QUORUM} {
		calls := waitingCalls{}
		scheduler := MakeScheduler(Options{Calls: calls, DrawDuration: func(time.Duration) time.Duration { return 0 }})
		for tag := range uint64(unavailableCount + healthyCount) {
			calls[tag] = &BacklogState{}
			call := Call{Tag: tag, AttemptCount: 1, LastCode: meridianv1.Code_CODE_NO_QUORUM, Deadline: time.Minute, Backlog: calls[tag]}
			if tag < unavailableCount {
				scheduler.ScheduleRetry(call, time.Second, 0)
			} else if call.Group, call.LastCode = healthyGroup, code; code == meridianv1.Code_CODE_OK {
				scheduler.AddToBacklog(call, 2*time.Second, 2*time.Second)
			} else {
				scheduler.ScheduleRetry(call, 2*time.Second, 0)
				scheduler.AddAnswer(healthyGroup, false)
			}
		}
		scheduler.QueueDueRetries(3 * time.Second)
		for tag := range calls {
			if tag >= unavailableCount {
				t.Errorf("last code %v: call %d of the healthy shard still waits", code, tag)
			}
		}
	}
}

func TestKnownIssueCallsForAnUnavailableThirdAccountDelayOthersOfTheirActor(t *testing.T) {
	// The last call needs only the two groups, and the others also a third shard that stays unavailable.
	const lastTag, actorGroup, payeeGroup = 400, 1, 2
	calls, states := waitingCalls{}, make([]BacklogState, lastTag+1)
	scheduler := MakeScheduler(Options{Calls: calls, MaxBackoff: time.Second, DrawDuration: func(time.Duration) time.Duration { return 0 }})
	for now := time.Second; now < 10*time.Second; now += 100 * time.Millisecond {
		for tag := range uint64(lastTag + 1) {
			if calls[tag] == nil {
				calls[tag] = &states[tag]
				scheduler.EndAttempt(calls[tag])
				scheduler.ScheduleRetry(Call{
					Tag: tag, Group: actorGroup, OtherGroup: payeeGroup, HasOtherGroup: true, AttemptCount: 1, LastCode: meridianv1.Code_CODE_NO_QUORUM,
					SubmitTime: time.Duration(tag), Deadline: time.Minute, Backlog: calls[tag],
				}, now, 0)
			}
		}
		scheduler.AddAnswer(actorGroup, false)
		scheduler.AddSuccess(payeeGroup)
		if scheduler.QueueDueRetries(now); calls[lastTag] == nil {
			knownissue.ExpectFailure(t, nil)
			return
		}
	}
	knownissue.ExpectFailure(t, errors.New("the call for available shards was not sent again in 9 s"))
}

func TestKnownIssueIdleClientFindsAReturnedShardLate(t *testing.T) {
	// The groups before returnedGroup are those of one unavailable shard.
	const returnedGroup, maxDelay = 43, 5 * time.Second
	calls := waitingCalls{}
	scheduler := MakeScheduler(Options{Calls: calls, DrawDuration: func(time.Duration) time.Duration { return 0 }})
	scheduler.backlog.budget.tokens = 0
	for tag := range uint64(returnedGroup + 1) {
		calls[tag] = &BacklogState{}
		call := Call{Tag: tag, Group: uint8(tag), AttemptCount: 1, LastCode: meridianv1.Code_CODE_NO_QUORUM, Deadline: time.Minute, Backlog: calls[tag]}
		scheduler.ScheduleRetry(call, time.Duration(tag), 0)
	}
	for now := time.Duration(0); now < maxDelay; now += tokenPollInterval {
		scheduler.QueueDueRetries(now)
		scheduler.backlog.inFlightCount = 0
	}
	var violation error
	if calls[returnedGroup] != nil {
		violation = errors.New("the call for the shard that is back was not sent again in 5 s")
	}
	knownissue.ExpectFailure(t, violation)
}

// BenchmarkRetryQueue removes and adds one entry of a backlog that has calls of every group.
func BenchmarkRetryQueue(b *testing.B) {
	var queue retryQueue
	var scheduler Scheduler
	addEntry := func(index int) {
		queue.addEntry(entry{time: time.Duration(index), group: queueGroup(uint8(rand.Uint32()))})
	}
	const entryCount = 100_000
	for index := range entryCount {
		addEntry(index)
	}
	for index := entryCount; b.Loop(); index++ {
		queue.removeFirstEntry(scheduler.findNextGroup(&queue, time.Hour, noGroupLimit))
		addEntry(index)
	}
}
