package market

import "github.com/dovetailforge/meridian/internal/ledger/command"

// DependsOnExpiry reports whether the result of c could differ between the times earliestTime and latestTime, because
// an order that it places, names, would meet or would show expires after the first and no later than the second.
// The caller first closes the book's orders that have expired at earliestTime.
func (m *Market) DependsOnExpiry(c *command.Command, earliestTime, latestTime int64) bool {
	placed := &c.Order
	if c.Type == command.TypePlaceOrder && hasExpired(placed.ExpireTime, latestTime) {
		return !hasExpired(placed.ExpireTime, earliestTime)
	}
	if m.FindExpiredBook(c, latestTime) == 0 {
		return false
	}
	switch b := m.findBook(placed.BookID()); c.Type {
	case command.TypePlaceOrder:
		return b.meetsExpiredOrder(orderTerms{side: placed.Side, price: placed.Price, quantity: placed.Quantity}, latestTime)
	case command.TypeAmendOrder:
		index := b.findOpenOrder(placed.OrderID)
		if index == noIndex {
			return false
		}
		terms := b.getTerms(index)
		terms.price, terms.quantity = placed.Price, min(terms.quantity, placed.Quantity)
		return hasExpired(terms.expireTime, latestTime) || b.meetsExpiredOrder(terms, latestTime)
	case command.TypeCancelOrders:
		return b.cancelsExpiredOrder(c, latestTime)
	default:
		return true
	}
}

// meetsExpiredOrder reports whether the matching of taker could reach an order that has expired at now.
func (b *book) meetsExpiredOrder(taker orderTerms, now int64) bool {
	makerSide, makerCount := buy+sell-taker.side, 0
	for levelIndex := range b.getSide(makerSide).listLevels() {
		level := b.levels.at(levelIndex)
		if getPriceRank(makerSide, level.price) > getPriceRank(makerSide, taker.price) {
			return false
		}
		for index := level.orders.first; index != noIndex; index = b.orders.at(index).links[levelLinks].next {
			maker := b.orders.at(index)
			if hasExpired(maker.expireTime, now) {
				return true
			}
			if makerCount, taker.quantity = makerCount+1, taker.quantity-maker.remainder; taker.quantity <= 0 || makerCount == command.MaxFillCount {
				return false
			}
		}
	}
	return false
}

// cancelsExpiredOrder reports whether the cancellation c would close an order that has expired at now.
func (b *book) cancelsExpiredOrder(c *command.Command, now int64) bool {
	for _, orderID := range c.IDs {
		if index := b.findOpenOrder(orderID); index != noIndex && hasExpired(b.orders.at(index).expireTime, now) {
			return true
		}
	}
	traderIndex := b.findTrader(c.Actor)
	if !c.Flag || traderIndex == noIndex {
		return false
	}
	index := b.traders.at(traderIndex).openOrders.first
	for orderCount := 0; index != noIndex && orderCount < command.MaxFillCount; orderCount++ {
		if hasExpired(b.orders.at(index).expireTime, now) {
			return true
		}
		index = b.orders.at(index).links[traderLinks].next
	}
	return false
}
