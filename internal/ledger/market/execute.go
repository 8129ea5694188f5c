package market

import (
	"fmt"
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// execution is one action on a book, after the checks that can reject it.
type execution struct {
	book      *book
	actor     uint64
	timestamp int64
	outcome   *command.BookOutcome
	effects   *effect.List
	// money and goods are what the book owes the actor for this action.
	money, goods uint128.Total
	// saleFees is the sum of the fees of the fills, whoever paid them. brokerFee is drawn from the actor's wallet.
	saleFees, brokerFee int64
	// hasDeliveries is true once goods for a container of the actor have become payable.
	hasDeliveries bool
}

// Execute decides a compiled TypePlaceOrder, TypeCancelOrders, TypeAmendOrder, TypeHaltBook or TypeSetBookFees
// command whose account has voted yes. It replaces outcome and adds the book's effects. A placed order's ID is
// transactionID. Money beyond creditLimit becomes payable. After an error, which is a 4xx rejection,
// the market is unchanged. The caller first closes the book's orders that have expired at timestamp.
func (m *Market) Execute(
	c *command.Command, transactionID uint64, timestamp, creditLimit int64, outcome *command.BookOutcome, effects *effect.List,
) *meridianv1.Error {
	*outcome = command.BookOutcome{ClosedOrderIDs: outcome.ClosedOrderIDs[:0]}
	b := m.findBook(c.Order.BookID())
	if rejection := validateCommand(b, c, timestamp); rejection != nil {
		return rejection
	}
	if b == nil {
		b = m.createBook(c.Order.BookID())
	}
	m.beginChange(b)
	if b.openOrderCount == 0 && m.entryVersion >= command.EntryVersion3 {
		b.isChecked = true
	}
	e := execution{book: b, actor: c.Actor, timestamp: timestamp, outcome: outcome, effects: effects}
	switch c.Type {
	case command.TypePlaceOrder:
		e.placeOrder(c, transactionID)
	case command.TypeCancelOrders:
		e.cancelOrders(c.IDs, c.Flag)
	case command.TypeAmendOrder:
		e.amendOrder(&c.Order)
	case command.TypeHaltBook:
		b.isHalted = c.Flag
		b.addEffect(effects, meridianv1.EffectType_EFFECT_TYPE_BOOK_HALTED, 0).Flag = c.Flag
	case command.TypeSetBookFees:
		e.setFees(c)
	default:
		panic(fmt.Sprintf("market: command type %d is not an action on a book", c.Type))
	}
	e.deliverProceeds(creditLimit)
	m.finishChange(b)
	return nil
}

// validateCommand returns the rejection of c, if any. b is nil for a book that does not exist.
func validateCommand(b *book, c *command.Command, timestamp int64) *meridianv1.Error {
	if b != nil && b.isHalted && c.MayMatch() {
		return &meridianv1.Error{Code: meridianv1.Code_CODE_BOOK_HALTED, Message: fmt.Sprintf("the book of %v is halted", b.id)}
	}
	for _, orderID := range c.IDs {
		if rejection := validateOwnership(b, c, orderID); rejection != nil {
			return rejection
		}
	}
	if c.Type == command.TypeAmendOrder {
		return validateAmendment(b, c)
	}
	if c.Type == command.TypePlaceOrder && (c.OrderOptions.IsFillOrKill || b.hasBrokerFee()) {
		return validatePlacement(b, c, timestamp)
	}
	return nil
}

// validatePlacement checks the guards of a new order that depend on the result of its matching.
func validatePlacement(b *book, c *command.Command, timestamp int64) *meridianv1.Error {
	placed := &c.Order
	remainder, mayRest := placed.Quantity, false
	if b != nil && !hasExpired(placed.ExpireTime, timestamp) {
		remainder, _, mayRest = b.previewMatch(makeTakerTerms(c), new(work.Meter))
	}
	if c.OrderOptions.IsFillOrKill && remainder > 0 {
		return &meridianv1.Error{
			Code: meridianv1.Code_CODE_ORDER_NOT_FILLED, Account: c.Actor,
			Message: fmt.Sprintf("fill_or_kill is set, but only %d of quantity %d can fill at price %d", placed.Quantity-remainder, placed.Quantity, placed.Price),
		}
	}
	if !mayRest || c.Flag {
		return nil
	}
	return b.validateBrokerFee(c, placed.Price*remainder)
}

// makeTakerTerms returns the terms of the new order of c that its matching depends on.
func makeTakerTerms(c *command.Command) orderTerms {
	return orderTerms{account: c.Actor, side: c.Order.Side, price: c.Order.Price, quantity: c.Order.Quantity}
}

func validateOwnership(b *book, c *command.Command, orderID uint64) *meridianv1.Error {
	if b != nil {
		if index := b.findOpenOrder(orderID); index != noIndex && b.traders.at(b.orders.at(index).trader).account == c.Actor {
			return nil
		}
	}
	return &meridianv1.Error{
		Code: meridianv1.Code_CODE_ORDER_NOT_FOUND, Account: c.Actor, OrderId: orderID,
		Message: fmt.Sprintf("account %d has no open order %d in the book of %v", c.Actor, orderID, c.Order.BookID()),
	}
}

func validateAmendment(b *book, c *command.Command) *meridianv1.Error {
	amendment := &c.Order
	if rejection := validateOwnership(b, c, amendment.OrderID); rejection != nil {
		return rejection
	}
	terms := b.getTerms(b.findOpenOrder(amendment.OrderID))
	previousValue := terms.price * terms.quantity
	terms.price, terms.quantity = amendment.Price, min(amendment.Quantity, terms.quantity)
	growth := terms.price*terms.quantity - previousValue
	if terms.side == buy && growth > amendment.AdditionalFunds {
		return &meridianv1.Error{
			Code: meridianv1.Code_CODE_INSUFFICIENT_FUNDS, Account: c.Actor, OrderId: terms.id, Currency: command.MarketCurrency,
			Message: fmt.Sprintf("order %d at price %d needs %d more in escrow, but additional_funds is %d", terms.id, amendment.Price, growth, amendment.AdditionalFunds),
		}
	}
	if growth > 0 && b.hasBrokerFee() {
		if remainder, _, mayRest := b.previewMatch(terms, new(work.Meter)); mayRest {
			return b.validateBrokerFee(c, terms.price*remainder-previousValue)
		}
	}
	return nil
}

func (e *execution) placeOrder(c *command.Command, orderID uint64) {
	placed := &c.Order
	if hasExpired(placed.ExpireTime, e.timestamp) && e.book.market.entryVersion >= command.EntryVersion3 {
		e.outcome.OrderID = orderID
		return
	}
	terms := orderTerms{id: orderID, account: e.actor, side: placed.Side, price: placed.Price, quantity: placed.Quantity, expireTime: placed.ExpireTime}
	terms.details = newOrderDetails(c.OrderOptions.Container, c.Metadata)
	if e.enterOrder(&terms, 0, c.Flag); e.book.fees != nil {
		e.chargeBrokerFee(terms.price * e.outcome.RestingQuantity)
	}
}

// enterOrder matches an order and rests its remainder. escrow is what the book already holds for it:
// money for a buy, and goods for a sell. The difference from what it needs is taken or returned.
func (e *execution) enterOrder(terms *orderTerms, escrow int64, isImmediate bool) {
	b, outcome := e.book, e.outcome
	outcome.OrderID = terms.id
	if mayRest := e.matchOrder(terms); mayRest && !isImmediate && terms.quantity > 0 {
		b.orderRows.markChanged(b.insertOrder(terms, b.takeSequence()))
		b.openOrderCount++
		b.addOrderEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED, terms).ExpireTime = terms.expireTime
		outcome.RestingQuantity = terms.quantity
	}
	if terms.side == buy {
		surplus := escrow - outcome.FilledValue - terms.price*outcome.RestingQuantity
		outcome.MoneyChange = min(surplus, 0)
		e.money.Add(max(surplus, 0))
		e.addActorGoods(terms, outcome.FilledQuantity)
		return
	}
	surplus := escrow - outcome.FilledQuantity - outcome.RestingQuantity
	outcome.QuantityTaken, outcome.Fee = max(-surplus, 0), e.saleFees
	e.addActorGoods(terms, max(surplus, 0))
	e.money.Add(outcome.FilledValue - e.saleFees)
}

func (e *execution) cancelOrders(orderIDs []uint64, all bool) {
	b := e.book
	for _, orderID := range orderIDs {
		e.cancelOrder(b.findOpenOrder(orderID))
	}
	if !all || b.findTrader(e.actor) == noIndex {
		return
	}
	// The last cancellation may release the trader, which leaves its list empty and readable.
	openOrders := &b.traders.at(b.findTrader(e.actor)).openOrders
	for openOrders.first != noIndex && len(e.outcome.ClosedOrderIDs) < command.MaxFillCount {
		e.cancelOrder(openOrders.first)
	}
}

func (e *execution) cancelOrder(index uint32) {
	terms := e.withdrawOrder(index)
	e.returnEscrow(&terms)
	e.outcome.ClosedOrderIDs = append(e.outcome.ClosedOrderIDs, terms.id)
}

// withdrawOrder removes an order of the actor from the book, and returns its terms.
func (e *execution) withdrawOrder(index uint32) orderTerms {
	terms := e.book.getTerms(index)
	e.book.deleteOrder(index)
	e.book.addOrderEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED, &terms)
	return terms
}

func (e *execution) returnEscrow(terms *orderTerms) {
	money, goods := terms.getEscrow()
	e.money.Add(money)
	e.addActorGoods(terms, goods)
}

// getEscrow returns what the book holds for an order. One of the two amounts is 0.
func (t *orderTerms) getEscrow() (money, goods int64) {
	if t.side == buy {
		return t.price * t.quantity, 0
	}
	return 0, t.quantity
}

func (e *execution) amendOrder(amendment *command.Order) {
	b := e.book
	index := b.findOpenOrder(amendment.OrderID)
	terms := b.getTerms(index)
	quantity := min(terms.quantity, amendment.Quantity)
	if terms.price != amendment.Price {
		e.withdrawOrder(index)
		money, goods := terms.getEscrow()
		previousValue := terms.price * terms.quantity
		terms.price, terms.quantity = amendment.Price, quantity
		if e.enterOrder(&terms, money+goods, false); e.outcome.RestingQuantity == 0 {
			e.outcome.ClosedOrderIDs = append(e.outcome.ClosedOrderIDs, terms.id)
		}
		e.chargeBrokerFee(terms.price*e.outcome.RestingQuantity - previousValue)
		return
	}
	e.outcome.OrderID, e.outcome.RestingQuantity = terms.id, quantity
	if terms.quantity -= quantity; terms.quantity > 0 {
		b.reduceOrder(index, terms.quantity)
		e.returnEscrow(&terms)
		b.addOrderEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_ORDER_REDUCED, &terms)
	}
}

// deliverProceeds collects the fees, gives the actor what its wallet and one stack can take, and makes the rest payable.
func (e *execution) deliverProceeds(creditLimit int64) {
	b, outcome := e.book, e.outcome
	fees, burnedFees := e.saleFees+e.brokerFee, int64(0)
	if fees > 0 {
		burnedFees = b.collectFees(fees)
	}
	outcome.MoneyChange += e.money.Take(creditLimit) - e.brokerFee
	outcome.Fee += e.brokerFee
	maxStack := int64(math.MaxInt64)
	if rules := b.market.rules; rules != nil && !e.goods.IsZero() {
		maxStack = rules.FindItemRule(b.id.Commodity()).MaxStack
	}
	outcome.QuantityDelivered = e.goods.Take(maxStack)
	isDeferred := e.hasDeliveries || !e.money.IsZero() || !e.goods.IsZero()
	for !e.money.IsZero() || !e.goods.IsZero() {
		deferred := b.addEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED, e.actor)
		deferred.Amount, deferred.Quantity = e.money.Take(math.MaxInt64), e.goods.Take(math.MaxInt64)
		b.addPayable(b.findOrAddTrader(e.actor), deferred.Amount, deferred.Quantity)
	}
	// Closing an order can remove the last index entry that leads the account to an earlier payable.
	if isDeferred || len(outcome.ClosedOrderIDs) > 0 {
		outcome.HasPayable = b.addMarkerIfPayable(e.actor)
	}
	money, goods := -outcome.MoneyChange-burnedFees, outcome.QuantityTaken-outcome.QuantityDelivered
	if money != 0 || goods != 0 {
		changed := b.addEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED, 0)
		changed.Amount, changed.Quantity = money, goods
	}
}

func (b *book) addEffect(effects *effect.List, effectType meridianv1.EffectType, account uint64) *meridianv1.Effect {
	added := effects.Add(effectType, account)
	added.Market, added.Commodity = b.id.Split()
	return added
}

func (b *book) addOrderEffect(effects *effect.List, effectType meridianv1.EffectType, terms *orderTerms) *meridianv1.Effect {
	added := b.addEffect(effects, effectType, terms.account)
	added.OrderId, added.Side, added.Price, added.Quantity = terms.id, terms.side, terms.price, terms.quantity
	if terms.details != nil {
		added.ContainerId, added.Attributes = terms.details.container, terms.details.metadata
	}
	return added
}
