package retry

import (
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// admitRetries returns the calls that rateLimiter admits at now.
func admitRetries(rateLimiter limiter, now time.Duration) (admitted []*BacklogState) {
	for next := new(BacklogState); rateLimiter.admitRetry(now, next); next = new(BacklogState) {
		admitted = append(admitted, next)
	}
	return admitted
}

func TestBudgetRefillsWithTimeAndAnswers(t *testing.T) {
	tested := &budget{tokens: initialTokens, capacity: 1000}
	if tokenCount := len(admitRetries(tested, 0)); tokenCount != initialTokens {
		t.Errorf("%d initial tokens, expected %d", tokenCount, initialTokens)
	}
	if tokenCount := len(admitRetries(tested, time.Second)); tokenCount != tokensPerSecond {
		t.Errorf("%d tokens after 1 s, expected %d", tokenCount, tokensPerSecond)
	}
	for range 10 {
		tested.addAnswer(true)
	}
	if tokenCount := len(admitRetries(tested, time.Second)); tokenCount != 20 {
		t.Errorf("%d tokens after 10 answered retries, expected 20", tokenCount)
	}
	if tokenCount := len(admitRetries(tested, time.Hour)); tokenCount != initialTokens {
		t.Errorf("%d tokens after an idle hour, expected %d", tokenCount, initialTokens)
	}
}

func TestBacklogWindowFollowsItsPeakSize(t *testing.T) {
	const waitingCount = 100 * backlogWindowDivisor
	scheduler := &Scheduler{backlog: backlog{budget: budget{tokens: 1e6, capacity: 1e6}}}
	for range waitingCount {
		scheduler.backlog.addRetry(entry{})
	}
	scheduler.backlog.retries = scheduler.backlog.retries[:1]
	admitted := admitRetries(&scheduler.backlog, 0)
	if len(admitted) != 100+minBacklogWindow {
		t.Fatalf("%d retries in flight, expected %d", len(admitted), 100+minBacklogWindow)
	}
	scheduler.EndAttempt(admitted[0])
	scheduler.EndAttempt(admitted[0])
	if retryCount := len(admitRetries(&scheduler.backlog, 0)); retryCount != 1 {
		t.Errorf("%d retries after the end of one attempt, expected 1", retryCount)
	}
}

func TestBacklogRetryNeedsToken(t *testing.T) {
	if retryCount := len(admitRetries(&backlog{}, time.Second)); retryCount != tokensPerSecond {
		t.Errorf("%d retries in a second with an empty budget, expected %d", retryCount, tokensPerSecond)
	}
}

// outageClient has calls that were refused for lack of a quorum, the newest first. The tag of each is its SubmitTime in ms.
type outageClient struct {
	Scheduler
	now          time.Duration
	waitingCalls map[uint64]*Call
	sentCalls    []*Call
}

func newOutageClient(callCount int) *outageClient {
	c := &outageClient{now: time.Duration(callCount) * time.Millisecond, waitingCalls: map[uint64]*Call{}}
	c.Scheduler = MakeScheduler(Options{
		Calls: c, MinBackoff: time.Millisecond, MaxBackoff: time.Millisecond, MaxPendingCount: callCount,
		DrawDuration: func(time.Duration) time.Duration { return 0 },
	})
	for tag := callCount - 1; tag >= 0; tag-- {
		c.refuseCall(&Call{Tag: uint64(tag), SubmitTime: time.Duration(tag) * time.Millisecond, Deadline: time.Hour, Backlog: &BacklogState{}})
		c.now += time.Microsecond
	}
	return c
}

func (c *outageClient) FindWaitingCall(tag uint64, attemptCount int) *BacklogState {
	if found := c.waitingCalls[tag]; found != nil && found.AttemptCount == attemptCount {
		return found.Backlog
	}
	return nil
}

func (c *outageClient) QueueRetry(tag uint64) {
	c.sentCalls = append(c.sentCalls, c.waitingCalls[tag])
	delete(c.waitingCalls, tag)
}

func (c *outageClient) refuseCall(refused *Call) {
	refused.AttemptCount, refused.LastCode, c.waitingCalls[refused.Tag] = refused.AttemptCount+1, meridianv1.Code_CODE_NO_QUORUM, refused
	c.ScheduleRetry(*refused, c.now, 0)
}

// runFor refuses the calls whose tags are below minTag, and returns the tags of the others in the order of their answers.
func (c *outageClient) runFor(duration time.Duration, minTag uint64) (answeredTags []uint64) {
	for endTime := c.now + duration; c.now < endTime; c.sentCalls = nil {
		c.now += tokenPollInterval
		c.QueueDueRetries(c.now)
		for _, sent := range c.sentCalls {
			if c.EndAttempt(sent.Backlog); sent.Tag < minTag {
				c.refuseCall(sent)
			} else {
				c.AddAnswer(true)
				answeredTags = append(answeredTags, sent.Tag)
			}
		}
	}
	return answeredTags
}

func TestBacklogIsSentOldestFirstAfterTheOutage(t *testing.T) {
	const callCount = 1000
	c := newOutageClient(callCount)
	c.runFor(10*time.Second, callCount)
	// The oldest calls fail once more, as when their shard is the last to recover.
	answeredCount := len(c.runFor(time.Second, 20))
	tags := c.runFor(time.Minute, 0)
	if index := slices.Index(tags, 0); answeredCount+len(tags) != callCount || index > 2*reservedTokenCount || !slices.IsSorted(tags[len(tags)/4:]) {
		t.Errorf("%d answers, of which number %d is that of the oldest call, expected %d in ascending order", len(tags), index, callCount-answeredCount)
	}
	// The reserved tokens go to the calls that were refused first, which are the newest.
	if older := slices.DeleteFunc(tags, func(tag uint64) bool { return tag >= callCount*3/4 }); !slices.IsSorted(older) {
		t.Errorf("the older calls are answered in the order %v, expected ascending tags", older)
	}
}

func TestOlderCallsThatKeepFailingDoNotStarveTheBacklog(t *testing.T) {
	const callCount, failingCount = 1000, 150
	if tags := newOutageClient(callCount).runFor(time.Minute, failingCount); len(tags) != callCount-failingCount {
		t.Errorf("%d calls were answered, expected %d", len(tags), callCount-failingCount)
	}
}
