package client

import (
	"slices"
	"testing"
	"time"
)

// admitRetries returns the calls that backlog admits at now.
func admitRetries(backlog *retryBacklog, now time.Duration) (admitted []*call) {
	for next := new(call); backlog.admitRetry(now, next) == 0; next = new(call) {
		admitted = append(admitted, next)
	}
	return admitted
}

func TestBacklogWindowFollowsItsPeakSize(t *testing.T) {
	const waitingCount = 100 * backlogWindowDivisor
	backlog := &retryBacklog{budget: retryBudget{tokens: 1e6, capacity: 1e6}}
	for range waitingCount {
		backlog.addRetry(retryEntry{})
	}
	backlog.retries = backlog.retries[:1]
	admitted := admitRetries(backlog, 0)
	if len(admitted) != 100+minBacklogWindow {
		t.Fatalf("%d retries in flight, expected %d", len(admitted), 100+minBacklogWindow)
	}
	backlog.endAttempt(admitted[0])
	backlog.endAttempt(admitted[0])
	if retryCount := len(admitRetries(backlog, 0)); retryCount != 1 {
		t.Errorf("%d retries after the end of one attempt, expected 1", retryCount)
	}
}

func TestBacklogRetryNeedsToken(t *testing.T) {
	if retryCount := len(admitRetries(&retryBacklog{}, time.Second)); retryCount != retryTokensPerSecond {
		t.Errorf("%d retries in a second with an empty budget, expected %d", retryCount, retryTokensPerSecond)
	}
}

func TestNewLinkCarriesRenewalFirstAndDefersOldCalls(t *testing.T) {
	const now = 10 * time.Second
	c := &Client{}
	addCall := func(kind callKind, state callState, submitTime time.Duration) (tag uint64) {
		added := c.table.addCall(1)
		added.kind, added.isRenewal, added.state, added.submitTime, added.deadline = kind, kind == kindSession, state, submitTime, time.Minute
		if state == stateQueued {
			c.queueCall(added)
		}
		return added.tag
	}
	addCall(kindNewAction, stateSent, 0)
	addCall(kindRead, stateQueued, time.Second)
	recentTag := addCall(kindNewAction, stateQueued, now)
	expected := []uint64{addCall(kindSession, stateSent, 0), recentTag}
	if c.resendCalls(now); !slices.Equal(c.sendQueue, expected) || len(c.backlog.retries) != 2 {
		t.Errorf("send queue %v and %d calls in the backlog, expected %v and 2", c.sendQueue, len(c.backlog.retries), expected)
	}
}
