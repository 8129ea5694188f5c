package shard

import (
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (c *testCluster) newFeeSetting(actor uint64, commodity uint32, recipient uint64) *meridianv1.Request {
	setting := &meridianv1.SetBookFees{Commodity: commodity, Fees: &meridianv1.BookFees{SaleRatePpm: 10_000, Recipient: recipient}}
	return c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_SetBookFees{SetBookFees: setting}})
}

// submitIndexRead reads the order index of account, as ListOrders does if includesFeeBooks is true.
func (c *testCluster) submitIndexRead(account uint64, includesFeeBooks bool) Waiter {
	return c.submitCommand(c.compileIndexRead(account, includesFeeBooks))
}

func (c *testCluster) compileIndexRead(account uint64, includesFeeBooks bool) *command.Command {
	read := c.compile(&meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: account, Orders: true}}}}})
	if includesFeeBooks {
		read.IncludeFeeBooks()
	}
	return read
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
		actor, recipient := c.newAccount(1, 0), c.newAccount(recipientShard, 0)
		c.execute(c.newFeeSetting(actor, math.MaxUint32, recipient))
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

// submitFeeSettingOfVersion3 submits request as the second release compiled it.
func (c *testCluster) submitFeeSettingOfVersion3(request *meridianv1.Request) Waiter {
	setting := c.compile(request)
	setting.Number, setting.Legs = 0, setting.Legs[:1]
	return c.submitCommand(setting)
}

// newScheduleOfVersion3 returns a cluster at that version, with a book on bookShard that pays its fees to recipient.
func newScheduleOfVersion3(t *testing.T, bookShard, recipientShard command.ShardID) (c *testCluster, commodity uint32, recipient uint64) {
	c = newTestCluster(t)
	c.entryVersion = command.EntryVersion3
	c.runTicks(1, testShardIDs...)
	commodity, recipient = c.findCommodity(bookShard), c.newAccount(recipientShard, 0)
	c.requireCode(c.submitFeeSettingOfVersion3(c.newFeeSetting(c.newAccount(bookShard, 0), commodity, recipient)), meridianv1.Code_CODE_OK)
	return c, commodity, recipient
}

// makeFeePayable executes a trade, and settles nothing.
func (c *testCluster) makeFeePayable(commodity uint32) (maker uint64) {
	maker = c.newMaker(3, commodity, 1000, 1)
	c.execute(c.newBuy(c.newAccount(1, 1000), commodity, 1000, 1))
	return maker
}

// upgradeShards gives each shard an empty entry of the present version.
func (c *testCluster) upgradeShards() {
	c.entryVersion = EntryVersion
	for _, id := range testShardIDs {
		c.shards[id].applyEntry(func() {})
	}
}

func TestFirstFeeOfAnEarlierScheduleIsListed(t *testing.T) {
	for _, recipientShard := range testShardIDs {
		c, commodity, recipient := newScheduleOfVersion3(t, 1, recipientShard)
		c.upgradeShards()
		c.makeFeePayable(commodity)
		c.shards[recipientShard].restart()
		c.requireBalance(recipient, 0)
		c.requireIndexedBook(c.submitIndexRead(recipient, true), commodity)
	}
}

func TestFeeThatWasPayableAtTheUpgradeIsNeverOmitted(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		c, commodity, recipient := newScheduleOfVersion3(t, 1, 2)
		maker := c.makeFeePayable(commodity)
		if isReplaced {
			c.requireCode(c.submitFeeSettingOfVersion3(c.newFeeSetting(c.newAccount(1, 0), commodity, 0)), meridianv1.Code_CODE_OK)
		}
		for _, s := range c.shards {
			s.restart()
		}
		c.upgradeShards()
		c.runTicks(30, 2, 3)
		c.requireCode(c.submitIndexRead(recipient, true), meridianv1.Code_CODE_UNAVAILABLE)
		c.requireCode(c.submitIndexRead(recipient, false), meridianv1.Code_CODE_OK)
		response := new(meridianv1.Response)
		for _, includesFeeBooks := range []bool{false, true, false} {
			if !c.shards[2].TryRead(c.compileIndexRead(recipient, includesFeeBooks), response) || (response.Error != nil) != includesFeeBooks || (response.Read == nil) != includesFeeBooks {
				t.Fatalf("TryRead returned {%v}, expected a refusal: %t", response, includesFeeBooks)
			}
		}
		c.deliverAmong()
		c.requireBalance(recipient, 0)
		c.requireIndexedBook(c.submitIndexRead(recipient, true), commodity)
		// The maker has only the entry of its order.
		c.requireIndexedBook(c.submitIndexRead(maker, true), commodity)
	}
}

func TestFeeBooksAreIndexedAcrossASplit(t *testing.T) {
	for _, shards := range [][2]command.ShardID{{3, 1}, {1, 3}, {3, 3}} {
		c, commodity, recipient := newScheduleOfVersion3(t, shards[0], shards[1])
		c.upgradeShards()
		c.splitLastShard()
		c.runTicks(30, 1, 2, 3, 4)
		c.requireIndexedBook(c.submitIndexRead(recipient, true), commodity)
	}
}

func TestFeeScheduleThatWasUndecidedAtTheUpgradeIsRetried(t *testing.T) {
	c, commodity, _ := newScheduleOfVersion3(t, 1, 2)
	recipient := c.newAccount(2, 0)
	setting := c.newFeeSetting(c.newAccount(3, 0), commodity, recipient)
	undecided := c.submitFeeSettingOfVersion3(setting)
	c.upgradeShards()
	c.deliverAmong(1, 2)
	c.deliverAmong()
	c.requireCode(undecided, meridianv1.Code_CODE_UNAVAILABLE)
	c.execute(setting)
	c.requireIndexedBook(c.submitIndexRead(recipient, true), commodity)
}

func TestFeeBooksAreRequestedConcurrently(t *testing.T) {
	c, commodity, recipient := newScheduleOfVersion3(t, 3, 2)
	c.upgradeShards()
	c.deliver(2, 3, 2)
	c.requireCode(c.submitIndexRead(recipient, true), meridianv1.Code_CODE_UNAVAILABLE)
	c.shards[2].restart()
	c.deliver(2, 1, 2)
	c.requireIndexedBook(c.submitIndexRead(recipient, true), commodity)
}

func TestFeeIsListedAfterAnEarlierSettlementClosesTheRecipientsLastOrder(t *testing.T) {
	c, commodity, _ := newScheduleOfVersion3(t, 1, 2)
	recipient, maker := c.newMaker(2, commodity, 1000, 1), c.newMaker(2, commodity, 1000, 1)
	setRecipient := func(account uint64) {
		c.requireCode(c.submitFeeSettingOfVersion3(c.newFeeSetting(c.newAccount(1, 0), commodity, account)), meridianv1.Code_CODE_OK)
	}
	c.newMaker(1, commodity, 1000, 1)
	buyer := c.newAccount(1, 3000)
	c.execute(c.newBuy(buyer, commodity, 1000, 2))
	// The settlement of both orders starts, and is undecided until shard 1 has listed its fee recipients.
	c.tick(1, 50)
	setRecipient(recipient)
	c.requireCode(c.submit(c.newBuy(buyer, commodity, 1000, 1)), meridianv1.Code_CODE_OK)
	setRecipient(0)
	c.upgradeShards()
	c.deliver(2, 1)
	c.deliverAmong()
	// The wallet has the proceeds, and the fee of 10 is still payable.
	c.requireBalance(recipient, 990)
	c.requireIndexedBook(c.submitIndexRead(recipient, true), commodity)
	if view := c.requireCode(c.submitIndexRead(maker, true), meridianv1.Code_CODE_OK).Read.Accounts[0]; len(view.Orders) > 0 {
		t.Errorf("a maker without a payable has the index %v, expected no entry", view.Orders)
	}
}
