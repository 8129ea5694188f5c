package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestLeaderCountsLiveAndExpiredSessions(t *testing.T) {
	c := newTestCluster(t)
	server := c.groups[1].server
	_, closed, live := c.openSessions(2), c.openSessions(1)[0], c.openSessions(20)
	c.execute(&meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: closed}}})
	for _, expected := range []LeaderStats{{SessionCount: 22}, {SessionCount: 20, ExpiredSessionCount: 2}} {
		if c.renewSessions(live, sessionTimeout*6/10); server.Stats().LeaderStats != expected {
			t.Errorf("the leader has %+v, expected %+v", server.Stats().LeaderStats, expected)
		}
	}
	server.SetLeadership(0)
	if expected := (LeaderStats{ExpiredSessionCount: 2}); server.Stats().LeaderStats != expected {
		t.Errorf("the former leader has %+v, expected %+v", server.Stats().LeaderStats, expected)
	}
}

func TestSettlementLagIsTheAgeOfTheOldestPayable(t *testing.T) {
	c := newTestCluster(t)
	bookSlots, commodity := c.slotMap.Ranges[0].Slots, uint32(1)
	for !bookSlots.Contains(command.BookSlot(commodity)) {
		commodity++
	}
	// An expiry makes the bid's money payable.
	placeExpiringBid := func(slots command.SlotRange) {
		account := c.newAccount(slots)
		c.execute(c.newMint(account, account))
		bid := &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ExpireTime: c.runtime.WallTime() + int64(time.Second)}
		c.execute(c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: bid}}))
	}
	expectLag := func(minLag, maxLag time.Duration) {
		t.Helper()
		if lag := c.groups[1].server.Stats().SettlementLag; lag < minLag || lag > maxLag {
			t.Errorf("the lag is %v at the simulated time %v, expected %v to %v", lag, c.runtime.MonotonicTime(), minLag, maxLag)
		}
	}
	// Payables that are delivered all the time are no lag.
	for range 100 {
		placeExpiringBid(c.slotMap.Ranges[1].Slots)
		c.environment.RunFor(tickInterval / 2)
		expectLag(0, 0)
	}
	destination := c.groups[2]
	delete(c.groups, 2)
	// The settlements to the book's own shard go on, and do not hide the older payables.
	for range 10 {
		placeExpiringBid(bookSlots)
		c.environment.RunFor(time.Second)
	}
	expectLag(9*time.Second, 11*time.Second)
	c.groups[2] = destination
	c.environment.RunFor(5 * time.Second)
	expectLag(0, 0)
}
