package market

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// matchOrder fills taker against the other side and lowers its quantity. It returns false if a rule
// stopped the matching: the remainder might then cross the book, so it must not rest.
func (e *execution) matchOrder(taker *orderTerms) (mayRest bool) {
	b, makerSide := e.book, buy+sell-taker.side
	makers, limitRank := b.getSide(makerSide), getPriceRank(makerSide, taker.price)
	for range command.MaxFillCount {
		if taker.quantity == 0 || makers.bestLevel == noIndex {
			return true
		}
		level := b.levels.at(makers.bestLevel)
		if getPriceRank(makerSide, level.price) > limitRank {
			return true
		}
		makerIndex := level.orders.first
		fill := b.getTerms(makerIndex)
		if !taker.takeFill(&fill, e.outcome.FilledValue) {
			return false
		}
		e.fillOrder(makerIndex, &fill, taker)
	}
	return false
}

// previewMatch returns the remainder that matchOrder would leave of taker, the number of orders that it would visit, and its
// result. It changes nothing, and stops early if meter is exceeded.
func (b *book) previewMatch(taker orderTerms, meter *work.Meter) (remainder int64, fillCount int, mayRest bool) {
	makerSide, filledValue := buy+sell-taker.side, int64(0)
	for levelIndex := range b.getSide(makerSide).listLevels() {
		level := b.levels.at(levelIndex)
		if taker.quantity == 0 || getPriceRank(makerSide, level.price) > getPriceRank(makerSide, taker.price) {
			break
		}
		for index := level.orders.first; index != noIndex && taker.quantity > 0; index = b.orders.at(index).links[levelLinks].next {
			fill := b.getTerms(index)
			if fillCount++; !taker.takeFill(&fill, filledValue) || fillCount == command.MaxFillCount || !meter.Charge(work.ExaminedRow) {
				return taker.quantity, fillCount, false
			}
			filledValue += fill.price * fill.quantity
		}
	}
	return taker.quantity, fillCount, true
}

// takeFill lowers fill.quantity, which is a maker's remainder, to what the two orders trade, and subtracts that from
// the taker t. It reports false if a rule forbids the fill. filledValue is the value of the taker's earlier fills.
func (t *orderTerms) takeFill(fill *orderTerms, filledValue int64) bool {
	fill.quantity = min(fill.quantity, t.quantity)
	if fill.account == t.account || fill.price*fill.quantity > math.MaxInt64-filledValue {
		return false
	}
	t.quantity -= fill.quantity
	return true
}

// fillOrder trades fill.quantity of the resting order at makerIndex with taker.
func (e *execution) fillOrder(makerIndex uint32, fill, taker *orderTerms) {
	b, maker := e.book, e.book.orders.at(makerIndex)
	value, sellOrder := fill.price*fill.quantity, fill
	if fill.side == buy {
		sellOrder = taker
	}
	fee := b.takeSaleFee(sellOrder, value)
	if fill.quantity == maker.remainder {
		b.closeOrder(makerIndex)
	} else {
		b.reduceOrder(makerIndex, fill.quantity)
		maker.prepaidFee = fill.prepaidFee
	}
	report := command.OrderReport{RemainingQuantity: maker.remainder}
	if fill.side == buy {
		b.addOrderProceeds(maker.trader, fill, 0, fill.quantity)
	} else {
		b.addPayable(maker.trader, value-fee, 0)
		report.Fee = fee
	}
	b.reportOrder(maker.trader, fill, report)
	e.outcome.FilledQuantity += fill.quantity
	e.outcome.FilledValue += value
	e.saleFees += fee
	b.recordTrade(e.timestamp, fill.price, fill.quantity)
	filled := b.addOrderEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED, fill)
	filled.Counterparty, filled.Amount, filled.Key = e.actor, fee, b.fees.GetRecipient()
}
