package traffic

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// generator sends one kind of request about an account.
type generator struct {
	weight int
	send   func(c *Clients, a *account)
}

// generators holds the base weights, which each seed scales.
var generators = []generator{
	{8, (*Clients).sendLoot},
	{12, (*Clients).sendTrade},
	{10, (*Clients).sendPayment},
	{5, (*Clients).sendPayout},
	{12, (*Clients).sendRandomTransaction},
	{3, (*Clients).sendKill},
	{6, (*Clients).sendComposedTransaction},
	{2, (*Clients).burnAroundCheckedOutItem},
	{3, (*Clients).sendChargeback},
	{3, (*Clients).sendTimedPayment},
	{2, (*Clients).setDrawLocations},
	{6, (*Clients).sendDraw},
	{4, (*Clients).raceContentsChange},
	{3, (*Clients).loadCheckedOutContainer},
	{14, (*Clients).placeOrder},
	{5, (*Clients).changeOrder},
	{7, (*Clients).checkOutAccount},
	{4, (*Clients).changeLease},
	{1, (*Clients).replaceSession},
	{1, (*Clients).sendOperatorAction},
	{1, (*Clients).freezeTrader},
	{1, (*Clients).setBookFees},
	{2, (*Clients).placeCrossingOrders},
	{5, (*Clients).refreshAccount},
	{5, (*Clients).readPart},
	{3, (*Clients).readBook},
	{4, (*Clients).readAccounts},
	{2, (*Clients).readAroundPayments},
	{4, (*Clients).sendQuery},
	{4, func(c *Clients, _ *account) { c.repeatAction(c.drawEarlierAction()) }},
}

const minPrice = 20

// drawPrice returns one of few prices, so that orders cross and share levels. Their fills pay fees.
func (c *Clients) drawPrice() int64 { return minPrice + c.random.Int64N(6) }

func (c *Clients) placeOrder(a *account) {
	market, commodity := c.drawBook().Split()
	order := &meridianv1.PlaceOrder{
		Market: market, Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: c.drawPrice(), Quantity: 1 + c.random.Int64N(12),
		ImmediateOrCancel: c.drawChance(0.15), FillOrKill: c.drawChance(0.1), MaxBrokerFee: c.drawMaxBrokerFee(),
	}
	if c.drawChance(0.5) {
		order.Side, order.ItemId = meridianv1.Side_SIDE_SELL, c.drawStackForSale(a, order.Commodity)
	}
	if c.hasHugeAmounts && c.drawChance(0.2) {
		order.Price, order.Quantity = 1<<(50+c.random.IntN(12)), 1+c.random.Int64N(2)
	}
	if c.drawChance(0.3) {
		order.ExpireTime = c.drawExpireTime()
	}
	if c.drawChance(0.3) {
		order.DeliveryContainerId = c.drawItem(a, func(item *meridianv1.Item) bool { return item.Id != order.ItemId }).Id
	}
	if c.drawChance(0.3) {
		order.Metadata = []byte{byte(c.random.IntN(256))}
	}
	if market != 0 && c.drawChance(0.8) {
		c.useHangar(a, order)
	}
	c.sendAction(a, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}})
}

// changeOrder cancels or amends an order of a, or cancels all its orders in one book.
func (c *Clients) changeOrder(a *account) {
	cancel := &meridianv1.CancelOrders{All: true}
	cancel.Market, cancel.Commodity = c.drawBook().Split()
	body := &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: cancel}}
	if len(a.orders) > 0 && c.drawChance(0.85) {
		order := a.orders[c.random.IntN(len(a.orders))]
		cancel.Market, cancel.Commodity, cancel.OrderIds, cancel.All = order.Market, order.Commodity, []uint64{order.OrderId}, false
		if c.drawChance(0.5) {
			body.Body = &meridianv1.Action_AmendOrder{AmendOrder: &meridianv1.AmendOrder{
				Commodity: order.Commodity, OrderId: order.OrderId, Price: c.drawPrice(), Quantity: 1 + c.random.Int64N(12), AdditionalFunds: c.random.Int64N(50),
				Market: order.Market, MaxBrokerFee: c.drawMaxBrokerFee(),
			}}
		}
	}
	c.sendAction(a, body)
}

// sendOperatorAction freezes an account or halts a book, and undoes that soon after.
func (c *Clients) sendOperatorAction(a *account) {
	book, isFreeze := c.drawBook(), c.drawChance(0.5)
	setFlag := func(flag bool) {
		if isFreeze {
			c.setFrozen(a, flag)
			return
		}
		halt := &meridianv1.HaltBook{Market: book.Market(), Commodity: book.Commodity(), Halted: flag, Note: "simulated"}
		c.startAction(a, &meridianv1.Action{Body: &meridianv1.Action_HaltBook{HaltBook: halt}}, 3)
	}
	setFlag(true)
	c.runAfter(c.Environment.DrawDuration(0, 300*time.Millisecond), func() { setFlag(false) })
}

// drawAmount returns an amount of money that is sometimes more than a wallet holds or can accept.
func (c *Clients) drawAmount() int64 {
	if c.hasHugeAmounts && c.drawChance(0.3) {
		return 1<<62 - c.random.Int64N(3000)
	}
	return 1 + c.random.Int64N([]int64{100, 100, 2000}[c.random.IntN(3)])
}

func (c *Clients) drawCurrency() uint32 {
	if c.drawChance(0.1) {
		return command.MarketCurrency + 1
	}
	return command.MarketCurrency
}
