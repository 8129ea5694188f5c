package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// testMarket has a book on shard 3 with a resting bid for 10 units at 100, and a seller on shard 1.
type testMarket struct {
	*testCluster
	commodity             uint32
	seller, bidder, stack uint64
}

func newTestMarket(t *testing.T) testMarket { return addTestMarket(newTestCluster(t)) }

func addTestMarket(c *testCluster) testMarket {
	m := testMarket{testCluster: c, commodity: c.findCommodity(3), seller: c.newAccount(1, 0), bidder: c.newAccount(2, 1000)}
	m.stack = c.mintItem(m.seller, m.commodity, 10)
	c.execute(c.newOrder(m.bidder, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_BUY, Price: 100, Quantity: 10}))
	return m
}

func (m testMarket) newSell(quantity int64) *meridianv1.Request {
	return m.newOrder(m.seller, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: quantity, ItemId: m.stack})
}

func TestDebitWaitsForProceedsAboveTheLimitPrice(t *testing.T) {
	m := newTestMarket(t)
	m.submit(m.newSell(10))
	m.deliver(1, 3)
	debit := m.submit(m.newTransaction(m.seller, burnMoney(m.seller, 990)))
	m.requirePending(debit)
	m.deliverAmong()
	m.requireCode(debit, meridianv1.Code_CODE_OK)
}

func TestHandedOffOrderIsNeverCancelled(t *testing.T) {
	m := newTestMarket(t)
	request := m.newSell(10)
	sell := m.submit(request)
	m.deliver(1, 3)
	resolve := m.submit(newResolve(request))
	m.tick(1, 2*attemptTimeoutMs)
	m.requirePending(sell)
	m.requirePending(resolve)
	m.deliverAmong()
	m.requireCode(sell, meridianv1.Code_CODE_OK)
	m.requireCode(resolve, meridianv1.Code_CODE_OK)
	m.requireBalance(m.seller, 990)
}

func TestSettlementSubtractsOnlyItsOwnAmounts(t *testing.T) {
	m := newTestMarket(t)
	m.execute(m.newSell(4))
	m.tick(3, 50)
	second := m.submit(m.newSell(6))
	m.deliverAmong(1, 3) // The second fill adds to the payable while its settlement is in flight.
	m.requireCode(second, meridianv1.Code_CODE_OK)
	m.tick(3, 50)
	m.deliverAmong()
	m.tick(3, 50)
	m.deliverAmong()
	var delivered int64
	for _, item := range m.tryRead(m.bidder).Read.Accounts[0].Items {
		delivered += item.Quantity
	}
	if delivered != 10 {
		t.Fatalf("the bidder received %d units, expected 10", delivered)
	}
}
