package routing_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestOneCredentialLeavesSessionSlotsInTheRouterAndOnARemoteLeader(t *testing.T) {
	const floodCount, expectedCount = 10_000, 4096
	c := newTestCluster(t, 1)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, time.Second)
	leader := c.servers[1]
	leader.isStalled = true
	submitRenewal := func(credentialID, location uint64) {
		c.replies = append(c.replies, nil)
		c.routers[gatewayID].Submit([]routing.Call{{
			Class: routing.ClassSession, Caller: routing.MakeCaller(credentialID), Deadline: c.nodes[gatewayID].Process().MonotonicTime() + time.Minute,
			Payload: (&command.Command{Type: command.TypeRenewSession, Actor: location}).Append(nil), Sink: c, Token: uint64(len(c.replies) - 1),
		}})
	}
	var leaderSlots routing.SessionSlots
	// The second round shows that the answers free the slots.
	for range 2 {
		for location := range uint64(floodCount) {
			submitRenewal(1, 1000+location)
		}
		submitRenewal(2, 1)
		c.RunFor(50 * time.Millisecond)
		if len(leader.stalled) != expectedCount+1 {
			t.Fatalf("the leader received %d calls, expected %d of credential 1 and one of credential 2", len(leader.stalled), expectedCount)
		}
		for index := range leader.stalled {
			if call := &leader.stalled[index]; !leaderSlots.AdmitCall(call) || call.Commodity != 0 {
				t.Fatalf("call %d has caller %v and commodity %d, expected a slot and commodity 0", index, call.Caller, call.Commodity)
			}
		}
		for _, call := range leader.stalled {
			leaderSlots.ReleaseCall(&call)
			call.Sink.DeliverReply(call.Token, routing.StatusAnswered, nil)
		}
		leader.stalled = nil
		c.RunFor(50 * time.Millisecond)
	}
}
