package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// newVersion2Market returns a market that was made by entries of version 2, with a frozen account's bid at 200.
func newVersion2Market(c *testCluster) (m testMarket, frozenAccount uint64) {
	c.entryVersion = command.EntryVersion2
	m, frozenAccount = addTestMarket(c), c.newAccount(2, 1000)
	c.placeBids(frozenAccount, m.commodity, 200, 2, 0)
	c.execute(c.newFreeze(frozenAccount, true))
	return m, frozenAccount
}

func TestEntriesOfVersion2KeepTheirMarketRules(t *testing.T) {
	c := newTestCluster(t)
	m, _ := newVersion2Market(c)
	m.runTicks(2, testShardIDs...)
	m.requireSaleValue(200)
	expired := m.newSell(1)
	expired.GetAction().GetPlaceOrder().ExpireTime = 1
	if order := m.execute(expired).Action.Order; order.FilledValue != 200 {
		t.Fatalf("order %v, expected a fill at 200", order)
	}
}

func TestAccountFrozenUnderVersion2DoesNotTrade(t *testing.T) {
	m, frozenAccount := newVersion2Market(newTestCluster(t))
	// The book has more accounts than one round asks about, and the frozen one is in the first.
	for range 700 {
		m.placeBids(m.newAccount(1, 1), m.commodity, 1, 1, 0)
	}
	m.entryVersion = command.EntryVersion3
	for range 2 {
		for _, id := range testShardIDs {
			m.shards[id].restart()
		}
		sale := m.submit(m.newSell(1))
		m.deliverAmong(1, 3)
		m.requireCode(sale, meridianv1.Code_CODE_UNAVAILABLE)
		m.runTicks(15, 1, 3)
	}
	m.runTicks(5, testShardIDs...)
	m.shards[3].restart()
	m.requireSaleValue(100, 1, 3)
	m.requireBalance(frozenAccount, 1000)
}

func TestBooksOfVersion2AreCheckedWithoutARequest(t *testing.T) {
	m, frozenAccount := newVersion2Market(newTestCluster(t))
	inFlight := m.submitAsOperator(m.newOrder(frozenAccount, &meridianv1.PlaceOrder{Commodity: m.findCommodity(1), Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}))
	m.entryVersion = command.EntryVersion3
	m.runTicks(1, 2, 3)
	m.runTicks(3, testShardIDs...)
	m.requireCode(inFlight, meridianv1.Code_CODE_OK)
	m.requireCancelledCount(3)
	for id, s := range m.shards {
		if len(s.freezes.jobs.byKey) > 0 {
			t.Errorf("shard %d still has the jobs %v", id, s.freezes.jobs.listKeys())
		}
	}
}
