package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// newMaker returns an account on shard that has a resting sell order.
func (c *testCluster) newMaker(shard command.ShardID, commodity uint32, price, quantity int64) uint64 {
	maker := c.newAccount(shard, 0)
	order := &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: price, Quantity: quantity}
	order.ItemId = c.mintItem(maker, commodity, quantity)
	c.execute(c.newOrder(maker, order))
	return maker
}

func (c *testCluster) newBuy(buyer uint64, commodity uint32, price, quantity int64) *meridianv1.Request {
	return c.newOrder(buyer, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: price, Quantity: quantity})
}

func TestFillsWithoutProceedsDoNotStopSettlement(t *testing.T) {
	for name, fillVersion := range map[string]byte{"stored by version 3": command.EntryVersion3, "new": EntryVersion} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.entryVersion = fillVersion
			buyer, commodity := c.newAccount(1, 1_000_000), c.findCommodity(1)
			fees := &meridianv1.SetBookFees{Commodity: commodity, Fees: &meridianv1.BookFees{SaleRatePpm: 10_000}}
			c.execute(c.newAction(buyer, &meridianv1.Action{Body: &meridianv1.Action_SetBookFees{SetBookFees: fees}}))
			for range command.MaxAccountCount {
				maker := c.newMaker(2, commodity, 1, 2)
				c.execute(c.newBuy(buyer, commodity, 1, 1))
				cancel := &meridianv1.CancelOrders{Commodity: commodity, All: true}
				c.execute(c.newAction(maker, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: cancel}}))
			}
			maker := c.newMaker(2, commodity, 1000, 1)
			c.execute(c.newBuy(buyer, commodity, 1000, 1))
			c.tick(1, 50)
			c.shards[1].restart()
			c.entryVersion = EntryVersion
			for range 2 {
				c.deliverAmong()
				c.tick(1, 50)
			}
			c.deliverAmong()
			if c.requireBalance(maker, 990); c.shards[1].market.HasPayables(2) {
				t.Fatal("shard 1 still has payables for shard 2, expected none")
			}
		})
	}
}
