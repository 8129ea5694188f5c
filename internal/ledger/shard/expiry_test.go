package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// placeBids rests bidCount bids of bidder for one unit at price, in one entry, and returns the ID of the last.
func (c *testCluster) placeBids(bidder uint64, commodity uint32, price int64, bidCount int, expireTime int64) (lastOrderID uint64) {
	compiled := c.compile(c.newOrder(bidder, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: price, Quantity: 1, ExpireTime: expireTime}))
	s := c.shards[c.slotMap.FindShard(compiled.Slot)]
	for ; bidCount > 0; bidCount -= 100 {
		// FindRequest of the test's history is linear in the records.
		earlierRecords := s.records
		s.records = nil
		s.applyEntry(func() {
			for range min(bidCount, 100) {
				copy(compiled.RequestID[:], c.newRequestID())
				s.ApplyCommand(compiled.Append(nil), 0)
			}
		})
		c.deliverAmong()
		lastOrderID, s.records = s.records[len(s.records)-1].TransactionId, earlierRecords
	}
	return lastOrderID
}

// countEffects returns the number of effects of effectType in the records of kind, on all shards.
func (c *testCluster) countEffects(kind string, effectType meridianv1.EffectType) (effectCount int) {
	for _, s := range c.shards {
		for _, record := range s.records {
			for _, effect := range record.Effects {
				if record.Kind == kind && effect.Type == effectType {
					effectCount++
				}
			}
		}
	}
	return effectCount
}

func newBookRead(commodity uint32, account uint64) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Book: &meridianv1.BookQuery{Commodity: commodity, Account: account, Depth: 10}}}}
}

// expireBids adds bidCount bids at 200 to the market, and moves the wall time to their expire time.
func (m testMarket) expireBids(bidCount int) (bidder, lastOrderID uint64) {
	bidder, expireTime := m.newAccount(2, 200*int64(bidCount)), m.wallTime+1e9
	lastOrderID = m.placeBids(bidder, m.commodity, 200, bidCount, expireTime)
	m.wallTime = expireTime
	return bidder, lastOrderID
}

func TestOrdersThatShareAnExpireTimeDoNotFill(t *testing.T) {
	m := newTestMarket(t)
	m.expireBids(24_000)
	if order := m.execute(m.newSell(9)).Action.Order; order.FilledValue != 900 {
		t.Fatalf("order %v, expected 9 units at 100 from the bid without an expire time", order)
	}
}

func TestExpiredOrdersAreNotReadAmendedOrCancelled(t *testing.T) {
	t.Run("read", func(t *testing.T) {
		m := newTestMarket(t)
		bidder, _ := m.expireBids(3000)
		if book := m.execute(newBookRead(m.commodity, bidder)).Read.Book; len(book.Bids) != 1 || len(book.Orders) != 0 || book.PayableMoney != 600_000 {
			t.Fatalf("levels %v, %d orders and payable %d, expected one level, no order and 600000", book.Bids, len(book.Orders), book.PayableMoney)
		}
	})
	for name, newAction := range map[string]func(uint32, uint64) *meridianv1.Action{
		"amendment": func(commodity uint32, orderID uint64) *meridianv1.Action {
			return &meridianv1.Action{Body: &meridianv1.Action_AmendOrder{AmendOrder: &meridianv1.AmendOrder{Commodity: commodity, OrderId: orderID, Price: 150, Quantity: 1}}}
		},
		"cancellation": func(commodity uint32, orderID uint64) *meridianv1.Action {
			return &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Commodity: commodity, OrderIds: []uint64{orderID}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMarket(t)
			bidder, orderID := m.expireBids(3000)
			waiter := m.submit(m.newAction(bidder, newAction(m.commodity, orderID)))
			m.deliverAmong()
			m.requireCode(waiter, meridianv1.Code_CODE_ORDER_NOT_FOUND)
		})
	}
}

func TestExpiredTakerNeitherFillsNorRests(t *testing.T) {
	m := newTestMarket(t)
	request := m.newSell(10)
	request.GetAction().GetPlaceOrder().ExpireTime = m.wallTime + 1500 // It passes while the order is in flight.
	if order := m.execute(request).Action.Order; order.FilledQuantity != 0 || order.RestingQuantity != 0 || order.QuantityTaken != 0 {
		t.Fatalf("order %v, expected no fill and no remainder", order)
	}
}

func TestOrderExpiresByATimestampThatIsAheadOfItsShardsWallTime(t *testing.T) {
	m := newTestMarket(t)
	m.placeBids(m.newAccount(2, 200), m.commodity, 200, 1, m.wallTime+1e8)
	m.shards[1].clockSkew = 2e8
	if order := m.execute(m.newSell(1)).Action.Order; order.FilledValue != 100 {
		t.Fatalf("order %v, expected 1 unit at 100", order)
	}
}

func TestOneEntryClosesABoundedNumberOfExpiredOrders(t *testing.T) {
	const bidCount = 50_000
	m := newTestMarket(t)
	m.expireBids(bidCount)
	request := m.newSell(9)
	waiter := m.submit(request)
	m.deliver(1, 3)
	if closedCount := m.countEffects(".expiry", meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED); closedCount != 33_000 {
		t.Fatalf("one entry closed %d of %d orders, expected 33000", closedCount, bidCount)
	}
	m.deliverAmong()
	m.requireCode(waiter, meridianv1.Code_CODE_UNAVAILABLE)
	if order := m.execute(request).Action.Order; order.FilledValue != 900 {
		t.Fatalf("the retry has order %v, expected 9 units at 100", order)
	}
}
