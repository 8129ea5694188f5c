package traffic

import (
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// drawExpireTime returns a time up to a second ahead. It is often within the latency of an order, or already past.
func (c *Clients) drawExpireTime() int64 {
	if c.drawChance(0.4) {
		return c.Environment.WallTime() + int64(c.Environment.DrawDuration(0, 30*time.Millisecond)-5*time.Millisecond)
	}
	return c.Environment.WallTime() + int64(c.Environment.DrawDuration(0, time.Second))
}

// setBookFees gives a book random rates, with a as the recipient or with none, or restores its default.
func (c *Clients) setBookFees(a *account) {
	drawRate := func() uint32 {
		return []uint32{0, c.random.Uint32N(30_000), c.random.Uint32N(30_000), command.MaxFeeRatePPM}[c.random.IntN(4)]
	}
	setting := &meridianv1.SetBookFees{Note: "simulated"}
	setting.Market, setting.Commodity = c.drawBook().Split()
	if c.drawChance(0.8) {
		setting.Fees = &meridianv1.BookFees{SaleRatePpm: drawRate(), BrokerRatePpm: drawRate()}
		if c.drawChance(0.5) {
			setting.Fees.Recipient = a.id
		}
	}
	c.startAction(a, &meridianv1.Action{Body: &meridianv1.Action_SetBookFees{SetBookFees: setting}}, 3)
}

// drawMaxBrokerFee returns a limit that usually covers the fee.
func (c *Clients) drawMaxBrokerFee() int64 {
	if c.hasHugeAmounts && c.drawChance(0.2) {
		return 1 << 60
	}
	return []int64{0, c.random.Int64N(8), 80, 80, 80}[c.random.IntN(5)]
}

// placeCrossingOrders has a bid meet an ask, around the expire time of the first.
func (c *Clients) placeCrossingOrders(a *account) {
	lifetime, book := c.Environment.DrawDuration(10*time.Millisecond, 100*time.Millisecond), c.drawBook()
	c.placeBid(a, book, c.Environment.WallTime()+int64(lifetime))
	// The timestamp of another shard can be past the expire time before the wall time of the book's shard is.
	readBook := func() {
		c.sendRead(&meridianv1.Read{Accounts: []*meridianv1.AccountQuery{newFullQuery(c.drawAccount())}, Book: c.newBookQuery(book, a)}, 0)
	}
	c.runAfter(lifetime-c.Environment.DrawDuration(0, 10*time.Millisecond), func() {
		c.placeAsk(c.drawOtherAccount(a), book)
		readBook()
	})
	// That interval is short, because the nodes share the cluster's time.
	for range 4 {
		c.runAfter(lifetime-c.Environment.DrawDuration(0, 4*time.Millisecond), readBook)
	}
}

// placeBid bids the lowest price, which usually rests.
func (c *Clients) placeBid(a *account, book command.BookID, expireTime int64) {
	order := &meridianv1.PlaceOrder{
		Market: book.Market(), Commodity: book.Commodity(), Side: meridianv1.Side_SIDE_BUY, Price: minPrice, Quantity: 2, ExpireTime: expireTime, MaxBrokerFee: 10,
	}
	c.sendAction(a, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}})
}

// placeAsk sells into the best bids, whatever their price.
func (c *Clients) placeAsk(a *account, book command.BookID) {
	order := &meridianv1.PlaceOrder{
		Market: book.Market(), Commodity: book.Commodity(), Side: meridianv1.Side_SIDE_SELL, Price: minPrice, Quantity: 5,
		ItemId: c.drawStackForSale(a, book.Commodity()), ImmediateOrCancel: true,
	}
	c.sendAction(a, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}})
}

func (c *Clients) drawStackForSale(a *account, commodity uint32) uint64 {
	return c.drawItem(a, func(item *meridianv1.Item) bool { return item.Type == commodity && len(item.Attributes) == 0 }).Id
}

// freezeTrader freezes a while its orders rest or are in flight. It unfreezes it, at once in half of the cases, and
// then has it place another order.
func (c *Clients) freezeTrader(a *account) {
	for _, book := range c.listBooks() {
		c.placeBid(a, book, 0)
	}
	freezeDelay, maxDuration := c.Environment.DrawDuration(0, 30*time.Millisecond), 300*time.Millisecond
	if c.drawChance(0.5) {
		maxDuration = 10 * time.Millisecond
	}
	c.runAfter(freezeDelay, func() { c.setFrozen(a, true) })
	c.runAfter(freezeDelay+c.Environment.DrawDuration(0, maxDuration), func() {
		c.setFrozen(a, false)
		c.placeBid(a, c.drawBook(), 0)
	})
}

func (c *Clients) setFrozen(a *account, isFrozen bool) {
	const retryCount = 10
	c.startAction(a, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: isFrozen, Note: "simulated"}}}, retryCount)
}

// tradeWithFrozenAccount follows the success of freeze with what would meet an order that it left open.
func (c *Clients) tradeWithFrozenAccount(freeze *action) {
	if c.isStopped {
		return
	}
	c.placeAsk(c.drawOtherAccount(freeze.actor), c.drawBook())
	read := &meridianv1.Read{Book: c.newBookQuery(c.drawBook(), freeze.actor)}
	c.sendOnce(&meridianv1.Request{Body: &meridianv1.Request_Read{Read: read}}, func(response *meridianv1.Response) {
		if orders := response.GetRead().GetBook().GetOrders(); len(orders) > 0 && !c.mayBeUndone(freeze) {
			c.Fail("account %d has the open orders %v after its freeze succeeded", freeze.actor.id, orders)
		}
	})
}

// mayBeUndone reports whether an unfreeze that was sent so far may follow the committed freeze.
func (c *Clients) mayBeUndone(freeze *action) bool {
	return slices.ContainsFunc(c.actions, func(other *action) bool {
		body := other.body.GetFreezeAccount()
		return other.actor == freeze.actor && body != nil && !body.Frozen && (other.result == nil || other.result.Timestamp > freeze.result.Timestamp)
	})
}

// checkExpireTimes checks that a read shows no order that has expired at its timestamp.
func (c *Clients) checkExpireTimes(response *meridianv1.Response) {
	for _, order := range response.GetRead().GetBook().GetOrders() {
		if order.ExpireTime != 0 && order.ExpireTime <= response.Timestamp {
			c.Fail("a read at timestamp %d shows the expired order {%v}", response.Timestamp, order)
		}
	}
}
