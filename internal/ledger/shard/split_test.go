package shard

import (
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// startSplit logs a split that moves all but the first slot of shard 3 to the new shard 4.
func (c *testCluster) startSplit() {
	parent, ranges := c.shards[3], slices.Clone(c.slotMap.Ranges)
	ranges = append(ranges, command.ShardRange{Shard: 4, Slots: command.SlotRange{First: parent.Slots().First + 1, Last: parent.Slots().Last}})
	ranges[2].Slots.Last = ranges[2].Slots.First
	c.slotMap = &command.SlotMap{Version: 2, Ranges: ranges}
	parent.applyEntry(func() { parent.ApplySplit((&Split{SlotMap: c.slotMap, Child: 4}).Append(nil)) })
}

func (c *testCluster) splitLastShard() {
	parent := c.shards[3]
	c.startSplit()
	parent.restart()
	c.shards[4] = &testShard{cluster: c, rows: parent.rows}
	c.shards[4].open(4)
	parent.FinishSplit()
}

func TestSettlementFromNewShardWaitsForOutcomeFromItsParent(t *testing.T) {
	c := newTestCluster(t)
	buyer, seller, commodity := c.newAccount(1, 10), c.newAccount(3, 0), c.findCommodity(3)
	itemID := c.mintItem(seller, commodity, 1)
	bid := c.submit(c.newOrder(buyer, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 10, Quantity: 1}))
	c.deliver(1, 3)
	c.splitLastShard()
	c.requireCode(c.submit(c.newOrder(seller, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 10, Quantity: 1, ItemId: itemID})), meridianv1.Code_CODE_OK)
	c.tick(4, 50)
	c.deliverAmong(1, 4)
	c.deliverAmong(1, 2, 3, 4)
	c.requireCode(bid, meridianv1.Code_CODE_OK)
	read := newRead(buyer)
	read.GetRead().Accounts[0].Orders = true
	if view := c.execute(read).Read.Accounts[0]; len(view.Orders) != 0 || view.ItemCount != 1 {
		t.Fatalf("view %v, expected the bought item and no open order", view)
	}
}

func TestSplitOutwaitsSlowRoundsButNotASilentShard(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		c := newTestCluster(t)
		payer, parent := c.newAccount(1, 10), c.shards[3]
		c.submit(c.newTransaction(payer, pay(payer, c.newAccount(2, 0), 1), pay(payer, c.newAccount(3, 0), 1)))
		c.deliver(1, 2, 1, 3, 1, 3)
		c.startSplit()
		for range 10 {
			if c.tick(3, splitTimeoutMs/3); !isSilent {
				// Shard 1 acknowledges, and lacks only the vote of shard 2.
				c.deliver(3, 1)
				c.shards[1].transmitter.Tick(time.Second)
				c.deliver(1, 3)
			}
		}
		if parent.PendingCount() != 1 || parent.HasSplit() == isSilent {
			t.Fatalf("isSilent is %t: %d pending transactions and HasSplit %t", isSilent, parent.PendingCount(), parent.HasSplit())
		}
		if c.deliver(1, 2, 1, 3); (parent.GetTakenSplit() == nil) != isSilent {
			t.Fatalf("isSilent is %t: the taken split is %v", isSilent, parent.GetTakenSplit())
		}
	}
}
