package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func (c *testCluster) makeRepeatResponse(request *meridianv1.Request) *meridianv1.Response {
	compiled := c.compile(request)
	s := c.shards[c.slotMap.FindShard(compiled.Slot)]
	return s.CaptureRepeatState(compiled).MakeResponse(compiled, s.FindRequest(compiled.Actor, compiled.RequestID))
}

// requireConfirmedRepeat checks that the repeat of request has no response before the other shards' confirmations, and then that of its execution.
func (c *testCluster) requireConfirmedRepeat(request *meridianv1.Request) {
	c.t.Helper()
	c.requirePending(c.submit(request))
	if response := c.makeRepeatResponse(request); response != nil {
		c.t.Fatalf("the repeat of an unconfirmed request has response %v, expected none", response)
	}
	c.runTicks(2, testShardIDs...)
	if actual, expected := c.makeRepeatResponse(request), c.execute(request); !actual.GetAction().EqualVT(expected.Action) || !actual.GetSession().EqualVT(expected.Session) {
		c.t.Fatalf("the repeat has response %v, expected %v", actual, expected)
	}
}

func TestRepeatStateAnswersOnlyAConfirmedFreeze(t *testing.T) {
	m := newTestMarket(t)
	m.requireConfirmedRepeat(m.newFreeze(m.bidder, true))
}

func TestRepeatStateAnswersOnlyAConfirmedOpenSession(t *testing.T) {
	i := newTestInstance(t)
	i.requireConfirmedRepeat(i.newOpenSession(i.session.Location))
}
