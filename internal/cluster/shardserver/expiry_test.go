package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestReadOfAnIdleBookOmitsAnOrderThatHasJustExpired(t *testing.T) {
	const lifetime = 20 * time.Millisecond
	c := newTestCluster(t)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	c.execute(c.newMint(account, account))
	bid := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ExpireTime: c.runtime.WallTime() + int64(lifetime)}
	c.execute(c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: bid}}))
	read := &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Book: &meridianv1.BookQuery{Commodity: 1, Account: account, Depth: 1}}}}
	if book := c.execute(read).Read.Book; len(book.Bids) != 1 || len(book.Orders) != 1 {
		t.Fatalf("book %v before the expire time, expected the bid", book)
	}
	c.environment.RunFor(lifetime)
	if book := c.execute(read).Read.Book; len(book.Bids) != 0 || len(book.Orders) != 0 || book.PayableMoney != 1 {
		t.Fatalf("book %v after the expire time, expected only a payable of 1", book)
	}
}
