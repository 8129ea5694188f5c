package checker

import (
	"math/big"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// defaultFeeDivisor gives the default sale fee of 1%, rounded down.
const defaultFeeDivisor = 100

// addProduct returns sum + value * ratePPM. A nil sum is 0.
func addProduct(sum *big.Int, value int64, ratePPM uint32) *big.Int {
	if ratePPM == 0 {
		return sum
	}
	product := new(big.Int).Mul(big.NewInt(value), big.NewInt(int64(ratePPM)))
	if sum == nil {
		return product
	}
	return product.Add(product, sum)
}

// roundUp converts millionths, which may be nil for 0, to whole units. The result may wrap around.
func roundUp(millionths *big.Int) int64 {
	if millionths == nil {
		return 0
	}
	units := new(big.Int).Add(millionths, big.NewInt(999_999))
	return int64(units.Div(units, big.NewInt(1_000_000)).Uint64())
}

// computeSaleFee returns the fee of a fill of value, and the sell order's exactFees after it.
func (b *book) computeSaleFee(exactFees *big.Int, value int64) (fee int64, nextExactFees *big.Int) {
	if b.fees == nil {
		return value / defaultFeeDivisor, exactFees
	}
	nextExactFees = addProduct(exactFees, value, b.fees.SaleRatePpm)
	return roundUp(nextExactFees) - roundUp(exactFees), nextExactFees
}

// trackSaleFees precedes the application of effect to a resting order. It updates that order's exactFees, and returns the taker's.
func (b *book) trackSaleFees(effect *meridianv1.Effect, takerFees *big.Int) *big.Int {
	switch resting := b.findOrder(effect.Account, effect.OrderId); {
	case resting == nil:
	case effect.Type == orderCancelled:
		return resting.exactFees
	case effect.Type == orderFilled && resting.side == sideSell:
		_, resting.exactFees = b.computeSaleFee(resting.exactFees, effect.Price*effect.Quantity)
	case effect.Type == orderFilled:
		_, takerFees = b.computeSaleFee(takerFees, effect.Price*effect.Quantity)
	}
	return takerFees
}

// creditFee applies the fee of a fill or of brokerFeePaid to its recipient, if it has one.
func (b *book) creditFee(effect *meridianv1.Effect) {
	if effect.Key != 0 {
		b.addPayable(effect.Key, 0, effect.Amount, 0)
	}
}

func getMaxBrokerFee(action *meridianv1.Action) int64 {
	return action.GetPlaceOrder().GetMaxBrokerFee() | action.GetAmendOrder().GetMaxBrokerFee()
}

// expectBrokerFee follows the matching of an order whose price * resting quantity has grown by addedValue.
func (e *execution) expectBrokerFee(b *book, addedValue int64) {
	fee := roundUp(addProduct(nil, max(addedValue, 0), b.fees.GetBrokerRatePpm()))
	if fee == 0 {
		return
	}
	if fee > getMaxBrokerFee(e.step.action) {
		e.fail(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, e.outcome.orderID)
	}
	e.changes = append(e.changes, change{
		effectType: brokerFeePaid, book: b.id, account: e.step.action.Actor, order: e.outcome.orderID, amount: fee, key: b.fees.Recipient,
	})
	e.outcome.fee += fee
	e.outcome.money -= fee
}
