package checker

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// settledOrderModel checks the orders that the notifications of settlements name against the fills and expiries of the history.
type settledOrderModel struct {
	remainders map[uint64]int64
	payables   map[payableID]*namedPayable
}

type payableID struct {
	account   uint64
	commodity uint32
}

// namedPayable exists from the first credit of a payable until it is empty.
type namedPayable struct {
	// events holds the fills and expiries that no notification has named or passed.
	events []*meridianv1.SettledOrder
	// passedMoneyEvents holds, during matchReport, the events that are paid in money and precede a named one that is paid in goods.
	passedMoneyEvents []*meridianv1.SettledOrder
	// The amounts wrap around like those that they are compared with. named counts what was named but not yet settled.
	owed, named proceeds
	// isPartlyNamed is set once the payable has a part that a notification may omit.
	isPartlyNamed bool
}

type proceeds struct{ money, goods int64 }

func (p *proceeds) add(money, goods int64) { p.money, p.goods = p.money+money, p.goods+goods }

func newSettledOrderModel() settledOrderModel {
	return settledOrderModel{map[uint64]int64{}, map[payableID]*namedPayable{}}
}

func getProceeds(order *meridianv1.SettledOrder) (money, goods int64) {
	if order.Expired {
		return getEscrow(order.Side, order.Price, order.Quantity)
	}
	return getMakerProceeds(&meridianv1.Effect{Side: order.Side, Price: order.Price, Quantity: order.Quantity, Amount: order.Fee})
}

func isPaidInMoney(order *meridianv1.SettledOrder) bool {
	return (order.Side == sideSell) != order.Expired
}

// credit adds to a payable. isNamed means that the notification of its settlement must name the cause.
func (m *settledOrderModel) credit(id payableID, money, goods int64, isNamed bool) *namedPayable {
	// Larger amounts may be settled in parts.
	const maxWholeAmount = 1 << 50
	if m.payables[id] == nil {
		m.payables[id] = &namedPayable{}
	}
	p := m.payables[id]
	p.owed.add(money, goods)
	p.isPartlyNamed = p.isPartlyNamed || !isNamed || max(money, goods) > maxWholeAmount
	return p
}

// applyEffect applies an effect on a book. isReported means that a notification must name it, if it is a fill or an expiry.
func (m *settledOrderModel) applyEffect(effect *meridianv1.Effect, isReported bool) {
	id := payableID{effect.Account, effect.Commodity}
	if effect.Type == orderRested {
		m.remainders[effect.OrderId] = effect.Quantity
	} else if isOrderEffect(effect) {
		if m.remainders[effect.OrderId] -= effect.Quantity; m.remainders[effect.OrderId] == 0 {
			delete(m.remainders, effect.OrderId)
		}
	}
	if (effect.Type == orderFilled || effect.Type == brokerFeePaid) && effect.Key != 0 && effect.Amount != 0 {
		m.credit(payableID{effect.Key, effect.Commodity}, effect.Amount, 0, false)
	}
	switch effect.Type {
	case orderFilled, orderExpired:
		event := &meridianv1.SettledOrder{
			Commodity: effect.Commodity, OrderId: effect.OrderId, Side: effect.Side, Price: effect.Price, Quantity: effect.Quantity,
			RemainingQuantity: m.remainders[effect.OrderId], Expired: effect.Type == orderExpired, Metadata: slices.Clone(effect.Attributes),
		}
		if effect.Side == sideSell {
			event.Fee = effect.Amount
		}
		money, goods := getProceeds(event)
		p := m.credit(id, money, goods, isReported)
		p.events = append(p.events, event)
	case payableDeferred:
		m.credit(id, effect.Amount, effect.Quantity, false)
	case payableSettled:
		p := m.credit(id, -effect.Amount, -effect.Quantity, true)
		// A settlement without a recorded notification leaves its events unnamed.
		if p.named.add(-effect.Amount, -effect.Quantity); p.named.money < 0 || p.named.goods < 0 {
			p.isPartlyNamed = true
		}
		if p.owed == (proceeds{}) && len(p.events) == 0 {
			delete(m.payables, id)
		} else if p.owed == (proceeds{}) {
			p.named, p.isPartlyNamed = proceeds{}, false
		}
	}
}

// matchReport checks the notification of a settlement, before its effects are applied. It returns what is wrong, or "".
func (m *settledOrderModel) matchReport(n *meridianv1.Notification) (difference string) {
	for _, order := range n.SettledOrders {
		p := m.payables[payableID{n.Account, order.Commodity}]
		if p == nil || !p.takeEvents(order) {
			return fmt.Sprintf("the history has no unsettled fills or expiry like {%v}", order)
		}
		p.named.add(getProceeds(order))
	}
	for _, order := range n.SettledOrders {
		// Goods may arrive before the money of an earlier event only if the settlement leaves money payable.
		p := m.payables[payableID{n.Account, order.Commodity}]
		if p.owed.money != sumDeliveries(n, order.Commodity).money {
			p.events = append(p.passedMoneyEvents, p.events...)
		}
		p.passedMoneyEvents = nil
	}
	for _, effect := range n.Effects {
		sum, p := sumDeliveries(n, effect.Commodity), m.payables[payableID{n.Account, effect.Commodity}]
		if p != nil && !p.isPartlyNamed && !n.HasMoreSettledOrders && (sum.money > p.named.money || sum.goods > p.named.goods) {
			return fmt.Sprintf("book %d delivers %+v, but the named orders account for %+v", effect.Commodity, sum, p.named)
		}
	}
	return findUndeliveredOrder(n)
}

// sumDeliveries returns what the settlement of n delivers from the book of commodity.
func sumDeliveries(n *meridianv1.Notification, commodity uint32) (sum proceeds) {
	for _, effect := range n.Effects {
		if effect.Commodity == commodity {
			sum.add(effect.Amount, effect.Quantity)
		}
	}
	return sum
}

// findUndeliveredOrder describes an order that n names although its book delivers none of that kind of proceeds, or returns "".
func findUndeliveredOrder(n *meridianv1.Notification) (difference string) {
	for _, order := range n.SettledOrders {
		money, goods := getProceeds(order)
		if (money != 0 || goods != 0) && !slices.ContainsFunc(n.Effects, func(effect *meridianv1.Effect) bool {
			return effect.Commodity == order.Commodity && (effect.Type == moneyFromMarket) == isPaidInMoney(order)
		}) {
			return fmt.Sprintf("the settlement names {%v}, but delivers none of its proceeds", order)
		}
	}
	return ""
}

// takeEvents removes the events up to the last of those that add up to order, and reports whether there are such.
func (p *namedPayable) takeEvents(order *meridianv1.SettledOrder) bool {
	isSameOrder := func(event *meridianv1.SettledOrder) bool {
		return event.OrderId == order.OrderId && event.Price == order.Price && event.Expired == order.Expired
	}
	last := slices.IndexFunc(p.events, func(event *meridianv1.SettledOrder) bool {
		return isSameOrder(event) && event.RemainingQuantity == order.RemainingQuantity
	})
	if last < 0 {
		return false
	}
	sum := p.events[last].CloneVT()
	for _, event := range slices.Backward(p.events[:last]) {
		if sum.Quantity < order.Quantity && isSameOrder(event) {
			sum.Quantity, sum.Fee = sum.Quantity+event.Quantity, sum.Fee+event.Fee
		}
	}
	if isPaidInMoney(order) {
		p.passedMoneyEvents = nil
	} else {
		for _, event := range p.events[:last] {
			if isPaidInMoney(event) {
				p.passedMoneyEvents = append(p.passedMoneyEvents, event)
			}
		}
	}
	p.events = p.events[last+1:]
	return sum.EqualVT(order)
}
