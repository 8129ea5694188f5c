package shard

import (
	"fmt"
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func (c *testCluster) newFeeSetting(actor uint64, commodity uint32, recipient uint64) *meridianv1.Request {
	setting := &meridianv1.SetBookFees{Commodity: commodity, Fees: &meridianv1.BookFees{SaleRatePpm: 10_000, Recipient: recipient}}
	return c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_SetBookFees{SetBookFees: setting}})
}

// submitIndexRead reads the order index of account, as ListOrders does if includesFeeBooks is true.
func (c *testCluster) submitIndexRead(account uint64, includesFeeBooks bool) Waiter {
	read := c.compile(&meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: account, Orders: true}}}}})
	if includesFeeBooks {
		read.IncludeFeeBooks()
	}
	return c.submitCommand(read)
}

func (c *testCluster) requireIndexedBook(read Waiter, commodity uint32) {
	c.t.Helper()
	if orders := c.requireCode(read, meridianv1.Code_CODE_OK).Read.Accounts[0].Orders; len(orders) != 1 || orders[0].Commodity != commodity {
		c.t.Fatalf("order index %v, expected one entry of book %d", orders, commodity)
	}
}

func TestFeeScheduleIndexesItsBookInTheRecipient(t *testing.T) {
	for _, recipientShard := range testShardIDs {
		c := newTestCluster(t)
		compareFollowers := c.addFollowers()
		actor, recipient := c.newAccount(1, 0), c.newAccount(recipientShard, 0)
		c.execute(c.newFeeSetting(actor, math.MaxUint32, recipient))
		compareFollowers()
		c.shards[recipientShard].restart()
		c.requireIndexedBook(c.submitIndexRead(recipient, true), math.MaxUint32)
		if view := c.requireCode(c.submitIndexRead(recipient, false), meridianv1.Code_CODE_OK).Read.Accounts[0]; len(view.Orders) > 0 {
			t.Fatalf("a client's read has the orders %v, expected none", view.Orders)
		}
	}
}

func TestIndexOfRecipientWaitsForFeeScheduleThatItsBookHasCommitted(t *testing.T) {
	c := newTestCluster(t)
	actor, commodity, recipient := c.newAccount(1, 0), c.findCommodity(2), c.newAccount(3, 0)
	c.submit(c.newFeeSetting(actor, commodity, recipient))
	c.deliverAmong(1, 3)
	c.deliverAmong(1, 2)
	read := c.submitIndexRead(recipient, true)
	c.requirePending(read)
	c.deliverAmong()
	c.requireIndexedBook(read, commodity)
}

// tradeUnderScheduleOfVersion3 makes a fee of 10 payable to recipient.
func (c *testCluster) tradeUnderScheduleOfVersion3() (commodity uint32, recipient uint64) {
	c.entryVersion = command.EntryVersion3
	buyer := c.newAccount(1, 1000)
	commodity, recipient = c.findCommodity(1), c.newAccount(2, 0)
	setting := c.compile(c.newFeeSetting(buyer, commodity, recipient))
	setting.Number, setting.Legs = 0, setting.Legs[:1]
	c.requireCode(c.submitCommand(setting), meridianv1.Code_CODE_OK)
	c.entryVersion = EntryVersion
	c.newMaker(3, commodity, 1000, 1)
	c.execute(c.newBuy(buyer, commodity, 1000, 1))
	return commodity, recipient
}

func TestKnownIssueFirstFeeOfAnEarlierScheduleIsUnlisted(t *testing.T) {
	c := newTestCluster(t)
	commodity, recipient := c.tradeUnderScheduleOfVersion3()
	c.requireBalance(recipient, 0)
	var violation error
	if view := c.requireCode(c.submitIndexRead(recipient, true), meridianv1.Code_CODE_OK).Read.Accounts[0]; len(view.Orders) == 0 {
		violation = fmt.Errorf("the order index of account %d lacks book %d, which owes it a fee", recipient, commodity)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestSettlementIndexesTheBookOfAFeeScheduleOfVersion3(t *testing.T) {
	c := newTestCluster(t)
	commodity, recipient := c.tradeUnderScheduleOfVersion3()
	c.tick(1, 50)
	c.deliverAmong()
	c.requireBalance(recipient, 10)
	c.requireIndexedBook(c.submitIndexRead(recipient, true), commodity)
}
