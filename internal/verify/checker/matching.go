package checker

import (
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxOrderCount bounds the fills of one order, and the orders of one cancellation.
const maxOrderCount = 20_000

// orderOutcome is a comparable form of an OrderResult. money and goods are the actor's net gains.
type orderOutcome struct {
	orderID                                           uint64
	filledQuantity, filledValue, fee, restingQuantity int64
	money, goods                                      int64
	cancelledCount                                    uint32
}

func newOrderOutcome(result *meridianv1.OrderResult) orderOutcome {
	return orderOutcome{
		orderID: result.GetOrderId(), filledQuantity: result.GetFilledQuantity(), filledValue: result.GetFilledValue(),
		fee: result.GetFee(), restingQuantity: result.GetRestingQuantity(), money: result.GetMoneyChange(),
		goods: result.GetQuantityDelivered() - result.GetQuantityTaken(), cancelledCount: result.GetCancelledOrderCount(),
	}
}

// executeOnBook computes the effects of a request on b, and e.outcome. Sums wrap around, and are in
// range again once the deferred amounts are subtracted.
func (e *execution) executeOnBook(s *step, b *book) {
	e.reset(s)
	e.outcome = orderOutcome{}
	actor := s.action.Actor
	if getActionBook(s.action) != b.id {
		return
	}
	if b.isHalted && (s.action.GetPlaceOrder() != nil || s.action.GetAmendOrder() != nil) {
		e.fail(meridianv1.Code_CODE_BOOK_HALTED, uint64(b.id))
	}
	switch body := s.action.Body.(type) {
	case *meridianv1.Action_HaltBook:
		e.changes = append(e.changes, change{effectType: bookHalted, book: b.id, flag: encodeFlag(body.HaltBook.Halted)})
	case *meridianv1.Action_SetBookFees:
		fees := body.SetBookFees.GetFees()
		e.changes = append(e.changes, change{
			effectType: bookFeesSet, book: b.id, flag: encodeFlag(fees != nil),
			amount: int64(fees.GetSaleRatePpm()), quantity: int64(fees.GetBrokerRatePpm()), key: fees.GetRecipient(),
		})
	case *meridianv1.Action_PlaceOrder:
		place := body.PlaceOrder
		e.matchOrder(b, order{
			id: s.record.GetTransactionId(), account: actor, side: place.Side, price: place.Price,
			remainder: place.Quantity, expireTime: place.ExpireTime, container: place.DeliveryContainerId, metadata: hashAttributes(place.Metadata),
		}, !place.ImmediateOrCancel && !place.FillOrKill)
		if place.FillOrKill && e.outcome.filledQuantity < place.Quantity {
			e.fail(meridianv1.Code_CODE_ORDER_NOT_FILLED, uint64(b.id))
		}
		e.expectBrokerFee(b, place.Price*e.outcome.restingQuantity)
		e.deferGoods(b, place.DeliveryContainerId, e.outcome.goods)
	case *meridianv1.Action_CancelOrders:
		e.executeCancellation(b, actor, body.CancelOrders)
	case *meridianv1.Action_AmendOrder:
		e.executeAmendment(b, actor, body.AmendOrder)
		if amended := b.findOrder(actor, body.AmendOrder.OrderId); amended != nil {
			e.deferGoods(b, amended.container, e.outcome.goods)
		}
	}
	e.expectEscrowChange(b, actor)
}

// expectEscrowChange accepts whatever part of its proceeds the record leaves payable to the actor:
// that depends on undecided deposits, which no client can see.
func (e *execution) expectEscrowChange(b *book, actor uint64) {
	for _, effect := range e.step.record.GetEffects() {
		if effect.Type == payableDeferred && effect.ContainerId == 0 {
			e.changes = append(e.changes, change{
				effectType: payableDeferred, book: b.id, account: actor, amount: effect.Amount, quantity: effect.Quantity,
			})
			e.outcome.money -= effect.Amount
			e.outcome.goods -= effect.Quantity
		}
	}
	escrow := change{effectType: escrowChanged, book: b.id, amount: -e.outcome.money, quantity: -e.outcome.goods}
	for index := range e.changes {
		if paid := &e.changes[index]; (paid.effectType == orderFilled || paid.effectType == brokerFeePaid) && paid.key == 0 {
			escrow.amount -= paid.amount
		}
	}
	e.changes = append(e.changes, escrow)
}

func describeOrder(effectType meridianv1.EffectType, b *book, o *order, quantity int64) change {
	return change{
		effectType: effectType, book: b.id, account: o.account, order: o.id, side: o.side, price: o.price, quantity: quantity,
		container: o.container, attributes: o.metadata,
	}
}

// hasFillOrRest reports whether record matched its order, as the first release did even if that had expired.
func hasFillOrRest(record *meridianv1.TransactionRecord) bool {
	return slices.ContainsFunc(record.GetEffects(), func(effect *meridianv1.Effect) bool { return effect.Type == orderFilled || effect.Type == orderRested })
}

// matchOrder fills taker against the other side, by price and then time.
func (e *execution) matchOrder(b *book, taker order, mayRest bool) {
	makerSide := sideBuy + sideSell - taker.side
	if hasExpired(taker.expireTime, e.step.timestamp) && (e.step.isAfterUpgrade || !hasFillOrRest(e.step.record)) {
		taker.remainder = 0
	}
	var fillCount int
	b.getLevels(makerSide).Scan(func(rank int64, queue *level) bool {
		if rank > getRank(makerSide, taker.price) {
			return false
		}
		for maker := queue.first; maker != nil && taker.remainder > 0; maker = maker.next {
			quantity := min(taker.remainder, maker.remainder)
			if maker.account == taker.account || maker.price <= 0 || quantity > (math.MaxInt64-e.outcome.filledValue)/maker.price {
				mayRest = false
				return false
			}
			e.expectFill(b, &taker, maker, quantity)
			if fillCount++; fillCount == maxOrderCount {
				mayRest = false
				return false
			}
		}
		return taker.remainder > 0
	})
	e.outcome.orderID = taker.id
	if mayRest && taker.remainder > 0 {
		rested := describeOrder(orderRested, b, &taker, taker.remainder)
		rested.expireTime = taker.expireTime
		e.changes = append(e.changes, rested)
		e.outcome.restingQuantity = taker.remainder
		e.releaseEscrow(&taker, -taker.remainder)
	}
}

func (e *execution) expectFill(b *book, taker, maker *order, quantity int64) {
	value := quantity * maker.price
	fill := describeOrder(orderFilled, b, maker, quantity)
	fill.counterparty, fill.key = taker.account, b.fees.GetRecipient()
	if taker.side == sideSell {
		fill.amount, taker.exactFees = b.computeSaleFee(taker.exactFees, value)
	} else {
		fill.amount, _ = b.computeSaleFee(maker.exactFees, value)
	}
	e.changes = append(e.changes, fill)
	taker.remainder -= quantity
	e.outcome.filledQuantity += quantity
	e.outcome.filledValue += value
	if taker.side == sideBuy {
		e.outcome.money -= value
		e.outcome.goods += quantity
	} else {
		e.outcome.money += value - fill.amount
		e.outcome.goods -= quantity
		e.outcome.fee += fill.amount
	}
}

// releaseEscrow gives the actor the escrow of quantity units of o, or takes it if quantity is negative.
func (e *execution) releaseEscrow(o *order, quantity int64) {
	money, goods := getEscrow(o.side, o.price, quantity)
	e.outcome.money += money
	e.outcome.goods += goods
}

func (e *execution) expectRemoval(effectType meridianv1.EffectType, b *book, o *order, quantity int64) {
	e.changes = append(e.changes, describeOrder(effectType, b, o, quantity))
	e.releaseEscrow(o, quantity)
}

func (e *execution) executeCancellation(b *book, actor uint64, cancellation *meridianv1.CancelOrders) {
	var orders []*order
	if cancellation.All {
		orders = b.listOrders(actor, func(o *order) uint64 { return o.sequence })
		orders = orders[:min(len(orders), maxOrderCount)]
	}
	for _, id := range cancellation.OrderIds {
		if found := b.findOrder(actor, id); found == nil {
			e.fail(meridianv1.Code_CODE_ORDER_NOT_FOUND, id)
		} else if !cancellation.All {
			orders = append(orders, found)
		}
	}
	for _, cancelled := range orders {
		e.expectRemoval(orderCancelled, b, cancelled, cancelled.remainder)
		if cancelled.side == sideSell {
			e.deferGoods(b, cancelled.container, cancelled.remainder)
		}
	}
	e.outcome.cancelledCount = uint32(len(orders))
}

func (e *execution) executeAmendment(b *book, actor uint64, amendment *meridianv1.AmendOrder) {
	old := b.findOrder(actor, amendment.OrderId)
	if old == nil {
		e.fail(meridianv1.Code_CODE_ORDER_NOT_FOUND, amendment.OrderId)
		return
	}
	amended := *old
	amended.price, amended.remainder = amendment.Price, min(old.remainder, amendment.Quantity)
	if amended.price == old.price {
		if amended.remainder < old.remainder {
			e.expectRemoval(orderReduced, b, old, old.remainder-amended.remainder)
		}
		e.outcome.orderID, e.outcome.restingQuantity = old.id, amended.remainder
		return
	}
	if old.side == sideBuy && amended.price*amended.remainder-old.price*old.remainder > amendment.AdditionalFunds {
		e.fail(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, old.id)
	}
	e.expectRemoval(orderCancelled, b, old, old.remainder)
	e.matchOrder(b, amended, true)
	e.expectBrokerFee(b, amended.price*e.outcome.restingQuantity-old.price*old.remainder)
}

func (p *partition) compareOrderResult(s *step) {
	actual, expected := newOrderOutcome(s.record.Result.GetOrder()), p.execution.outcome
	if s.action.GetPlaceOrder() == nil {
		expected.orderID = actual.orderID // The API defines it only for PlaceOrder.
	}
	if len(p.execution.failures) == 0 && actual != expected {
		p.reportStep(PromiseMatching, s, "result %+v, expected %+v", actual, expected)
	}
}
