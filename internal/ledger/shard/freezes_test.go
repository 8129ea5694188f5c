package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (c *testCluster) newFreeze(account uint64, isFrozen bool) *meridianv1.Request {
	return c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: isFrozen}}})
}

// runTicks gives each of the shards tickCount ticks of 50 ms, and delivers the packets among them.
func (c *testCluster) runTicks(tickCount int, ids ...command.ShardID) {
	for range tickCount {
		for _, id := range ids {
			c.tick(id, 50)
		}
		c.deliverAmong(ids...)
	}
}

func (c *testCluster) requireCancelledCount(expected int) {
	c.t.Helper()
	if actual := c.countEffects(".freeze_cancellation", meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED); actual != expected {
		c.t.Fatalf("the history has %d orders that a freeze cancelled, expected %d", actual, expected)
	}
}

// requireSaleValue offers one unit at any price, with shards ids.
func (m testMarket) requireSaleValue(expected int64, ids ...command.ShardID) {
	m.t.Helper()
	request := m.newSell(1)
	request.GetAction().GetPlaceOrder().ImmediateOrCancel = true
	waiter := m.submit(request)
	m.deliverAmong(ids...)
	if order := m.requireCode(waiter, meridianv1.Code_CODE_OK).Action.Order; order.FilledValue != expected {
		m.t.Fatalf("order %v, expected filled_value %d", order, expected)
	}
}

func TestFreezeCancelsBidsAndAsks(t *testing.T) {
	m := newTestMarket(t)
	stack := m.mintItem(m.bidder, m.commodity, 5)
	m.execute(m.newOrder(m.bidder, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 200, Quantity: 5, ItemId: stack}))
	m.execute(m.newFreeze(m.bidder, true))
	m.requireSaleValue(0)
	if order := m.execute(m.newOrder(m.newAccount(3, 200), &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_BUY, Price: 200, Quantity: 1})).Action.Order; order.FilledQuantity != 0 {
		t.Fatalf("order %v bought from the frozen account", order)
	}
	m.requireCancelledCount(2)
	m.runTicks(1, testShardIDs...)
	m.requireBalance(m.bidder, 1000)
	if items := m.tryRead(m.bidder).Read.Accounts[0].Items; len(items) != 1 || items[0].Quantity != 5 {
		t.Fatalf("items %v, expected the 5 units of the ask", items)
	}
}

func TestFreezeCancelsAnOrderInFlight(t *testing.T) {
	m := newTestMarket(t)
	bidder := m.newAccount(2, 300)
	bid := m.submit(m.newOrder(bidder, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_BUY, Price: 300, Quantity: 1}))
	m.execute(m.newFreeze(bidder, true))
	m.requireCode(bid, meridianv1.Code_CODE_OK)
	m.requireSaleValue(100)
}

func TestFreezeHasNoResultWhileABookIsSilent(t *testing.T) {
	m := newTestMarket(t)
	bidder := m.newAccount(2, 1e7)
	m.placeBids(bidder, m.commodity, 200, 25_000, 0)
	// This book follows the silent one in the order index, in a later round.
	laterCommodity := m.commodity + 1
	for m.slotMap.FindShard(command.BookSlot(laterCommodity)) != 1 {
		laterCommodity++
	}
	m.placeBids(bidder, laterCommodity, 200, 1, 0)
	request := m.newFreeze(bidder, true)
	for _, attempt := range []*meridianv1.Request{request, request, newResolve(request), m.newFreeze(bidder, true), m.newFreeze(bidder, false)} {
		waiter := m.submit(attempt)
		m.runTicks(21, 1, 2)
		m.requireCode(waiter, meridianv1.Code_CODE_UNAVAILABLE)
		m.shards[2].restart()
	}
	m.requireCancelledCount(1)
	m.runTicks(4, testShardIDs...)
	m.requireCancelledCount(25_001)
	if retried, resolved := m.execute(request), m.execute(newResolve(request)); !retried.EqualVT(resolved) {
		t.Fatalf("the retry has response %v, and the resolution %v", retried, resolved)
	}
	m.requireSaleValue(100)
}

func TestFreezeCancelsManyOrdersInBoundedTransactions(t *testing.T) {
	const bookCount, bidCount = 300, 45_000
	m := newTestMarket(t)
	bidder := m.newAccount(2, 1e8)
	m.placeBids(bidder, m.commodity, 200, bidCount, 0)
	for commodity := range uint32(bookCount) {
		m.placeBids(bidder, 1000+commodity, 200, 1, 0)
	}
	request := m.newFreeze(bidder, true)
	first := m.submit(request)
	m.deliverAmong()
	m.runTicks(2, testShardIDs...)
	if response := m.requireCode(first, meridianv1.Code_CODE_OK); !response.EqualVT(m.execute(request)) {
		t.Fatalf("the retry's response differs from %v", response)
	}
	m.requireCancelledCount(bookCount + bidCount)
	for _, record := range m.shards[3].records {
		if len(record.Effects) > command.MaxFillCount {
			t.Fatalf("a %s record has %d effects, expected at most %d", record.Kind, len(record.Effects), command.MaxFillCount)
		}
	}
}

func TestLateCancellationSparesOrdersPlacedAfterTheUnfreeze(t *testing.T) {
	m := newTestMarket(t)
	m.submit(m.newFreeze(m.bidder, true))
	unfreeze := m.newFreeze(m.bidder, false)
	m.requireCode(m.submit(unfreeze), meridianv1.Code_CODE_UNAVAILABLE)
	m.deliverAmong()
	m.execute(unfreeze)
	m.execute(m.newTransaction(m.bidder, mintMoney(m.bidder, 70)))
	m.placeBids(m.bidder, m.commodity, 70, 1, 0)
	m.runTicks(3, testShardIDs...)
	m.requireSaleValue(70)
}

func TestFreezeFollowsABookToItsNewShard(t *testing.T) {
	m := newTestMarket(t)
	freeze := m.submit(m.newFreeze(m.bidder, true))
	m.splitLastShard()
	m.deliverAmong(1, 2, 3, 4)
	m.requirePending(freeze)
	m.runTicks(1, 1, 2, 3, 4)
	m.requireCode(freeze, meridianv1.Code_CODE_OK)
	m.requireSaleValue(0, 1, 4)
}

func TestFreezeFollowsItsAccountToANewShard(t *testing.T) {
	c := newTestCluster(t)
	bidder := c.newAccount(3, 1e7)
	c.placeBids(bidder, c.findCommodity(1), 200, 25_000, 0)
	request := c.newFreeze(bidder, true)
	c.submit(request)
	c.splitLastShard()
	c.shards[4].records = c.shards[3].records
	retry := c.submit(request)
	c.requirePending(retry)
	c.runTicks(2, 1, 2, 3, 4)
	c.requireCode(retry, meridianv1.Code_CODE_OK)
	c.requireCancelledCount(25_000)
}

func (m testMarket) submitAsOperator(request *meridianv1.Request) Waiter {
	compiled := m.compile(request)
	compiled.Operator = []byte("operator")
	m.waiterCount++
	s := m.shards[m.slotMap.FindShard(compiled.Slot)]
	s.applyEntry(func() { s.ApplyCommand(compiled.Append(nil), m.waiterCount) })
	return m.waiterCount
}

func TestOperatorPlacesNoOrderForAFrozenAccount(t *testing.T) {
	m := newTestMarket(t)
	m.execute(m.newFreeze(m.seller, true))
	waiter := m.submitAsOperator(m.newSell(1))
	m.deliverAmong()
	m.requireCode(waiter, meridianv1.Code_CODE_ACCOUNT_FROZEN)
}
