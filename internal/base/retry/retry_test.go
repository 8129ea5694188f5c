package retry

import (
	"testing"
	"time"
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
	for range waitingCount - 1 {
		scheduler.backlog.retries.removeFirstEntry(0)
	}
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
