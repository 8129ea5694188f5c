package routing_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/reservation"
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
	var leaderSlots reservation.Usage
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
			call := &leader.stalled[index]
			if call.IdentifyLocation(); !leaderSlots.HasCapacity(call.Caller.GetOwner(), 1, &routing.SessionSlotLimit) || call.Commodity != 0 {
				t.Fatalf("call %d has caller %v and commodity %d, expected a slot and commodity 0", index, call.Caller, call.Commodity)
			}
			leaderSlots.AddAmount(call.Caller.GetOwner(), 1)
		}
		for _, call := range leader.stalled {
			leaderSlots.AddAmount(call.Caller.GetOwner(), -1)
			call.Sink.DeliverReply(call.Token, routing.StatusAnswered, nil)
		}
		leader.stalled = nil
		c.RunFor(50 * time.Millisecond)
	}
}

func TestOneCredentialLeavesCheckoutSlotsInTheRouter(t *testing.T) {
	const floodCount, commodity = 10_000, 7
	c := newTestCluster(t, 1)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, time.Second)
	leader := c.servers[1]
	leader.isStalled = true
	// The second round shows that the answers free each credential's part.
	for _, credentialIDs := range [][]uint64{{1, 2}, {2, 1}} {
		for index, expectedCount := range []int{8192, 8192 + 512} {
			caller := routing.MakeCaller(credentialIDs[index])
			for range floodCount {
				c.replies = append(c.replies, nil)
				c.routers[gatewayID].Submit([]routing.Call{{
					Class: routing.ClassCheckout, Commodity: commodity, Caller: caller,
					Deadline: c.nodes[gatewayID].Process().MonotonicTime() + time.Minute, Payload: []byte{1}, Sink: c, Token: uint64(len(c.replies) - 1),
				}})
			}
			c.RunFor(50 * time.Millisecond)
			if last := leader.stalled[len(leader.stalled)-1]; len(leader.stalled) != expectedCount || last.Caller != caller || last.Commodity != commodity {
				t.Fatalf("the leader has %d calls, the last with caller %v and commodity %d, expected %d, %v and %d",
					len(leader.stalled), last.Caller, last.Commodity, expectedCount, caller, commodity)
			}
		}
		for _, call := range leader.stalled {
			call.Sink.DeliverReply(call.Token, routing.StatusAnswered, nil)
		}
		leader.stalled = nil
		c.RunFor(50 * time.Millisecond)
	}
}
