package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func withItemPrecondition(request *meridianv1.Request, account, itemID uint64) *meridianv1.Request {
	item := &meridianv1.ItemPrecondition{Account: account, ItemId: itemID}
	request.GetAction().GetTransaction().Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: item}}}
	return request
}

func TestItemPreconditionOnAnotherShardPrecedesRejectionOfActor(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		c := newCluster(t)
		buyer, escrow := c.newAccount(1, 0), c.newAccount(2, 0)
		itemID := c.mintItem(escrow, 1, 1)
		for _, payee := range []uint64{escrow, c.newAccount(3, 0)} {
			for requiredID, expected := range map[uint64]meridianv1.Code{
				itemID: meridianv1.Code_CODE_INSUFFICIENT_FUNDS, itemID + 1: meridianv1.Code_CODE_ITEM_NOT_OWNED,
			} {
				waiter := c.submit(withItemPrecondition(c.newTransaction(buyer, pay(buyer, payee, 1)), escrow, requiredID))
				c.deliverAmong(testShardIDs...)
				c.requireCode(waiter, expected)
			}
		}
		for id, s := range c.shards {
			if s.PendingCount() != 0 {
				t.Errorf("shard %d has %d undecided transactions, expected 0", id, s.PendingCount())
			}
		}
	})
}

func TestItemPreconditionPrecedesRejectionOfActorAfterDecline(t *testing.T) {
	c := newTestCluster(t)
	buyer, escrow, rival := c.newAccount(1, 10), c.newAccount(2, 0), c.newAccount(3, 0)
	itemID := c.mintItem(escrow, 1, 1)
	c.submit(c.newTransaction(escrow, moveItem(escrow, rival, itemID)))
	late := c.submit(withItemPrecondition(c.newTransaction(buyer, pay(buyer, escrow, 10)), escrow, itemID))
	// The escrow's shard declines, because the item is reserved. The burn then empties the wallet before the second attempt.
	burn := c.submit(c.newTransaction(buyer, burnMoney(buyer, 10)))
	c.deliverAmong(1, 2)
	c.requireCode(burn, meridianv1.Code_CODE_OK)
	c.deliverAmong(testShardIDs...)
	c.requireCode(late, meridianv1.Code_CODE_ITEM_NOT_OWNED)
}
