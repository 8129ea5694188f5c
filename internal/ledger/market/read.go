package market

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Read replaces view with the answer to the book query of c. It reuses the elements of view's slices
// and changes no replicated state.
func (m *Market) Read(c *command.Command, view *meridianv1.BookView) {
	*view = meridianv1.BookView{
		Commodity: c.Order.Commodity, Market: c.Order.Market, BestPrices: view.BestPrices[:0],
		Bids: view.Bids[:0], Asks: view.Asks[:0], Orders: view.Orders[:0], Candles: view.Candles[:0],
	}
	b := m.findBook(c.Order.BookID())
	if c.BookQuery.MarketLimit > 0 {
		m.readBestPrices(c.Order.BookID(), b, int(c.BookQuery.MarketLimit), view)
	}
	if b == nil {
		return
	}
	view.Halted, view.Fees = b.isHalted, b.fees
	view.Bids = b.appendDepth(view.Bids, &b.bids, int(c.BookQuery.Depth))
	view.Asks = b.appendDepth(view.Asks, &b.asks, int(c.BookQuery.Depth))
	if traderIndex := b.findTrader(c.BookQuery.Account); traderIndex != noIndex {
		b.readTrader(traderIndex, c.IDs, view)
	}
	for number := b.getFirstCandleNumber(int(c.BookQuery.CandleCount)); number < b.candleCount; number++ {
		source := b.getCandle(number)
		*addElement(&view.Candles) = meridianv1.Candle{
			StartTime: source.startTime, Open: source.open, High: source.high, Low: source.low, Close: source.close, Volume: source.volume,
		}
	}
}

func (b *book) appendDepth(depth []*meridianv1.PriceLevel, side *levelIndex, levelCount int) []*meridianv1.PriceLevel {
	if levelCount == 0 {
		return depth
	}
	for index := range side.listLevels() {
		level, added := b.levels.at(index), addElement(&depth)
		if added.Price, added.Quantity, added.OrderCount = level.price, level.quantity.Saturate(), level.orderCount; len(depth) == levelCount {
			break
		}
	}
	return depth
}

// readTrader adds the trader's payable to view, and its orders among orderIDs or else its oldest ones.
func (b *book) readTrader(traderIndex uint32, orderIDs []uint64, view *meridianv1.BookView) {
	t := b.traders.at(traderIndex)
	goods := t.goods
	for _, owed := range b.getDeliveries(t) {
		goods.Add(owed.goods.Saturate())
	}
	view.PayableMoney, view.PayableQuantity = t.money.Saturate(), goods.Saturate()
	addOrder := func(index uint32) {
		terms := b.getTerms(index)
		added := addElement(&view.Orders)
		*added = meridianv1.Order{
			Id: terms.id, Side: terms.side, Price: terms.price, RemainingQuantity: terms.quantity, ExpireTime: terms.expireTime,
		}
		if terms.details != nil {
			added.DeliveryContainerId, added.Metadata = terms.details.container, terms.details.metadata
		}
	}
	for _, orderID := range orderIDs {
		if index := b.findOpenOrder(orderID); index != noIndex && b.orders.at(index).trader == traderIndex {
			addOrder(index)
		}
	}
	if len(orderIDs) == 0 {
		index := t.openOrders.first
		for ; index != noIndex && len(view.Orders) < command.MaxOrderPageSize; index = b.orders.at(index).links[traderLinks].next {
			addOrder(index)
		}
		view.HasMoreOrders = index != noIndex
	}
	slices.SortFunc(view.Orders, func(left, right *meridianv1.Order) int { return cmp.Compare(left.Id, right.Id) })
}

// addElement extends list by one element and returns it. It reuses a message that is left in the
// list's capacity.
func addElement[T any](list *[]*T) *T {
	length := len(*list)
	*list = slices.Grow(*list, 1)[:length+1]
	if (*list)[length] == nil {
		(*list)[length] = new(T)
	}
	return (*list)[length]
}
