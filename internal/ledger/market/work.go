package market

import (
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// ChargeCommand charges meter with the work that Execute or Read would do for c. It stops once meter is exceeded, and changes nothing.
func (m *Market) ChargeCommand(c *command.Command, meter *work.Meter) {
	if c.BookQuery.MarketLimit > 0 {
		m.chargeBestPrices(c, meter)
	}
	b := m.findBook(c.Order.BookID())
	if b == nil {
		return
	}
	switch c.Type {
	case command.TypePlaceOrder:
		b.chargeMatch(makeTakerTerms(c), c.OrderOptions.IsFillOrKill, meter)
	case command.TypeAmendOrder:
		if index := b.findOpenOrder(c.Order.OrderID); index != noIndex {
			terms := b.getTerms(index)
			terms.price, terms.quantity = c.Order.Price, min(c.Order.Quantity, terms.quantity)
			b.chargeMatch(terms, false, meter)
		}
	case command.TypeCancelOrders:
		if meter.Charge(len(c.IDs)*work.ChangedOrder) && c.Flag {
			b.chargeOpenOrders(c.Actor, work.ChangedOrder, meter)
		}
	case command.TypeRead:
		// The most price levels and candles of one read take a few microseconds.
		if meter.Charge(len(c.IDs)*work.ViewElement) && len(c.IDs) == 0 {
			b.chargeOpenOrders(c.BookQuery.Account, work.ViewElement, meter)
		}
	default:
	}
}

func (b *book) chargeMatch(taker orderTerms, isFillOrKill bool, meter *work.Meter) {
	remainder, fillCount, _ := b.previewMatch(taker, meter)
	if !meter.IsExceeded() && (remainder == 0 || !isFillOrKill) {
		meter.Charge(fillCount * work.ChangedOrder)
	}
}

// chargeOpenOrders charges unitsPerOrder for each open order of account, up to the number that one command reads or cancels.
func (b *book) chargeOpenOrders(account uint64, unitsPerOrder int, meter *work.Meter) {
	traderIndex := b.findTrader(account)
	if traderIndex == noIndex {
		return
	}
	index := b.traders.at(traderIndex).openOrders.first
	for orderCount := 0; index != noIndex && orderCount < max(command.MaxFillCount, command.MaxOrderPageSize) && meter.Charge(unitsPerOrder); orderCount++ {
		index = b.orders.at(index).links[traderLinks].next
	}
}

// chargeBestPrices also charges the books without orders, which readBestPrices skips.
func (m *Market) chargeBestPrices(c *command.Command, meter *work.Meter) {
	remainingCount := int(c.BookQuery.MarketLimit)
	for _, entry := range m.listRegionalBooks(c.Order.BookID()) {
		units := work.ExaminedRow
		if entry.book.openOrderCount > 0 {
			units, remainingCount = work.ViewElement, remainingCount-1
		}
		if !meter.Charge(units) || remainingCount < 0 {
			return
		}
	}
}
