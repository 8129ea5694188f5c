package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// unknownTimeRuntime is the cluster's clock of a node that has not learned the time.
type unknownTimeRuntime struct{ platform.Runtime }

func (unknownTimeRuntime) WallTime() int64 { return 0 }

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
	setRuntime := func(runtime platform.Runtime) {
		for _, group := range c.groups {
			group.server.options.Runtime, group.server.options.IsTimeKnown = runtime, func() bool { return runtime.WallTime() != 0 }
		}
	}
	c.environment.RunFor(100 * time.Millisecond)
	setRuntime(unknownTimeRuntime{c.runtime})
	c.environment.RunFor(2 * time.Second)
	if book := c.execute(newRead(1)).Read.Book; len(book.Bids) != 1 {
		t.Fatalf("book %v, expected the bid that never expires", book)
	}
	call := c.start(newRead(2))
	if c.environment.RunFor(time.Second); call.isDone {
		t.Fatalf("response %v while the time is unknown, expected none", &call.response)
	}
	setRuntime(c.runtime)
	if book := c.waitForReply(call, time.Second).response.GetRead().GetBook(); book == nil || len(book.Bids) != 0 {
		t.Fatalf("response %v, expected a book without the expired bid", &call.response)
	}
}
