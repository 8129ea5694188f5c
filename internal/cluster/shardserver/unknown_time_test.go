package shardserver

import (
	"math"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// setTimeBounds makes the time of all shards an interval from lowOffset to highOffset around the true time.
func (c *testCluster) setTimeBounds(lowOffset, highOffset time.Duration) {
	for _, group := range c.groups {
		group.server.options.GetTimeBounds = func() (int64, int64) {
			return c.runtime.WallTime() + int64(lowOffset), c.runtime.WallTime() + int64(highOffset)
		}
	}
}

func TestReadOfABookWithAnExpiryWaitsForTheTime(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	newRead := func(commodity uint32) *meridianv1.Request {
		return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Book: &meridianv1.BookQuery{Commodity: commodity, Depth: 1}}}}
	}
	for index, expireTime := range []int64{0, c.runtime.WallTime() + int64(time.Second)} {
		c.execute(c.newMint(account, account))
		bid := &meridianv1.PlaceOrder{Commodity: uint32(index + 1), Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ExpireTime: expireTime}
		c.execute(c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: bid}}))
	}
	c.environment.RunFor(100 * time.Millisecond)
	for _, group := range c.groups {
		group.server.options.GetTimeBounds = func() (int64, int64) { return 0, math.MaxInt64 }
		group.server.SetLeadership(2)
	}
	c.environment.RunFor(2 * time.Second)
	if book := c.execute(newRead(1)).Read.Book; len(book.Bids) != 1 {
		t.Fatalf("book %v, expected the bid that never expires", book)
	}
	call := c.start(newRead(2))
	if c.environment.RunFor(time.Second); call.isDone {
		t.Fatalf("response %v while the time is unknown, expected none", &call.response)
	}
	c.setTimeBounds(-time.Hour, 0)
	if code := c.waitForReply(call, time.Second).response.Error.GetCode(); code != meridianv1.Code_CODE_UNAVAILABLE {
		t.Fatalf("response %v while the time is uncertain, expected CODE_UNAVAILABLE", &call.response)
	}
	c.setTimeBounds(0, 0)
	if book := c.execute(newRead(2)).Read.Book; len(book.Bids) != 0 {
		t.Fatalf("book %v, expected one without the expired bid", book)
	}
}

func TestRestoredShardWaitsForAnExactTime(t *testing.T) {
	c := newTestCluster(t)
	c.environment.RunFor(100 * time.Millisecond)
	c.setTimeBounds(-time.Hour, 0)
	server, account := c.groups[1].server, c.newAccount(c.slotMap.Ranges[0].Slots)
	server.lifecycle.isRestored = true
	server.SetLeadership(2)
	call := c.start(c.newMint(account, account))
	if c.environment.RunFor(time.Second); call.isDone {
		t.Fatalf("response %v while the time is uncertain, expected none", &call.response)
	}
	c.setTimeBounds(0, 0)
	c.waitForReply(call, time.Second)
	c.setTimeBounds(-time.Hour, 0)
	server.SetLeadership(3)
	if timestamp := c.execute(c.newMint(account, account)).Timestamp; server.getCutTime() < timestamp {
		t.Fatalf("a cut has time %d, expected at least the last timestamp %d", server.getCutTime(), timestamp)
	}
}
