package client

import (
	"slices"
	"testing"
	"time"
)

func TestNewLinkCarriesRenewalFirstAndDefersOldCalls(t *testing.T) {
	const now = 10 * time.Second
	c := &Client{}
	c.initializeRetries()
	addCall := func(kind callKind, state callState, submitTime time.Duration) (tag uint64) {
		added := c.table.addCall(1)
		added.kind, added.isRenewal, added.state, added.submitTime, added.deadline = kind, kind == kindSession, state, submitTime, time.Minute
		if state == stateQueued {
			c.queueCall(added)
		}
		return added.tag
	}
	addCall(kindAction, stateSent, 0)
	addCall(kindRead, stateQueued, time.Second)
	recentTag := addCall(kindAction, stateQueued, now)
	expected := []uint64{addCall(kindSession, stateSent, 0), recentTag}
	if c.resendCalls(now); !slices.Equal(c.sendQueue, expected) {
		t.Fatalf("send queue %v, expected %v", c.sendQueue, expected)
	}
	if c.addRetriesToBatch(now); len(c.sendQueue) != len(expected)+2 {
		t.Fatalf("send queue %v with its retries, expected 2 more than %v", c.sendQueue, expected)
	}
	for _, tag := range c.sendQueue[len(expected):] {
		if !c.table.findCall(tag).backlog.IsDeferred {
			t.Errorf("call %d is not deferred", tag)
		}
	}
}
