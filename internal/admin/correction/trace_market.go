package correction

import (
	"context"
	"fmt"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func getBook(effect *meridianv1.Effect) command.BookID {
	return command.MakeBookID(effect.Market, effect.Commodity)
}

func getPayableKey(effect *meridianv1.Effect) payableKey {
	return payableKey{effect.Account, effect.ContainerId, getBook(effect)}
}

// parcel is goods of the actor of a market action, on their way between its stacks, the book's orders and its payable.
type parcel struct {
	holding
	// containerID is the delivery container of the orders that they have left.
	containerID uint64
}

// marketEdit applies one action on a book. Its goods are in several parcels, since their sum may exceed 2^63 - 1.
type marketEdit struct {
	*stackEdit
	parcels []*parcel
	// hasShortage is true if an effect has taken more than the parcels had.
	hasShortage bool
}

func (e *marketEdit) addGoods(goods holding, containerID uint64) {
	for _, existing := range slices.Backward(e.parcels) {
		if existing.containerID == containerID && goods.quantity <= math.MaxInt64-existing.quantity {
			existing.addUnits(goods)
			return
		}
	}
	e.parcels = append(e.parcels, &parcel{goods, containerID})
}

// takeGoods returns the units of the effect at index, from the parcels of containerID as far as they have any.
func (e *marketEdit) takeGoods(index int, containerID uint64) (taken holding) {
	quantity := e.record.Effects[index].Quantity
	for _, isSameContainer := range []bool{true, false} {
		for parcelIndex := 0; parcelIndex < len(e.parcels) && taken.quantity < quantity; parcelIndex++ {
			if source := e.parcels[parcelIndex]; source.quantity > 0 && (source.containerID == containerID) == isSameContainer {
				key := claimKey{getPosition(e.record), index, parcelIndex}
				taken.addUnits(e.trace.divideHolding(&source.holding, min(source.quantity, quantity-taken.quantity), key))
			}
		}
	}
	e.hasShortage = e.hasShortage || taken.quantity < quantity
	return taken
}

// applyMarketRecord applies an order, an amendment, a cancellation, an expiry or a settlement.
func (t *trace) applyMarketRecord(ctx context.Context, edit *stackEdit) error {
	if edit.record.Kind == ".settlement" {
		return t.applySettlement(ctx, edit)
	}
	e := marketEdit{stackEdit: edit}
	for index, effect := range edit.record.Effects {
		if effect.Type == itemToMarket {
			taken, err := edit.takeUnits(ctx, index)
			if err != nil {
				return err
			}
			e.addGoods(taken, 0)
		}
	}
	for index := range edit.record.Effects {
		e.applyOrderEffect(index)
	}
	for index, effect := range edit.record.Effects {
		switch effect.Type {
		case meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED:
			t.addPayable(effect, e.takeGoods(index, effect.ContainerId), edit.record.Timestamp)
		case itemFromMarket:
			edit.createStack(effect.ItemId, effect.Account, effect.ItemType, e.takeGoods(index, effect.ContainerId))
		default:
		}
	}
	if edit.updateOwners(); e.hasShortage || slices.ContainsFunc(e.parcels, func(rest *parcel) bool { return rest.quantity != 0 }) {
		return fmt.Errorf("its effects on the goods of account %d do not add up to 0", edit.record.Actor)
	}
	return nil
}

func (e *marketEdit) applyOrderEffect(index int) {
	effect := e.record.Effects[index]
	if effect.Type == orderFilled {
		e.applyFill(index)
	}
	if effect.Side != meridianv1.Side_SIDE_SELL {
		return
	}
	switch effect.Type {
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED:
		if units := e.takeGoods(index, effect.ContainerId); len(units.lots) > 0 {
			e.trace.orders[effect.OrderId] = &order{units, effect.Account, getBook(effect)}
		}
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED, meridianv1.EffectType_EFFECT_TYPE_ORDER_REDUCED:
		e.addGoods(e.takeFromOrder(index), effect.ContainerId)
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED:
		e.trace.addPayable(effect, e.takeFromOrder(index), e.record.Timestamp)
	default:
	}
}

func (e *marketEdit) applyFill(index int) {
	fill := e.record.Effects[index]
	if fill.Side == meridianv1.Side_SIDE_SELL {
		e.addGoods(e.recordFill(fill, e.takeFromOrder(index), fill.Account, fill.Counterparty), 0)
	} else {
		e.trace.addPayable(fill, e.recordFill(fill, e.takeGoods(index, 0), fill.Counterparty, fill.Account), e.record.Timestamp)
	}
}

// recordFill returns sold with fill as its origin.
func (e *marketEdit) recordFill(fill *meridianv1.Effect, sold holding, seller, buyer uint64) holding {
	if len(sold.lots) == 0 {
		return sold
	}
	value, wallets := fill.Price*fill.Quantity, walletAmounts{}
	wallets.addAmount(buyer, command.MarketCurrency, -value)
	wallets.addAmount(seller, command.MarketCurrency, value-fill.Amount)
	if feeRecipient := fill.Key; feeRecipient != 0 {
		wallets.addAmount(feeRecipient, command.MarketCurrency, fill.Amount)
	}
	terms := &transfer{position: getPosition(e.record), orderID: fill.OrderId, moneyChanges: wallets.listChanges(), quantity: fill.Quantity}
	terms.legacySale = legacySale{seller: seller, buyer: buyer, currency: command.MarketCurrency, quantity: fill.Quantity, value: value, fee: fill.Amount}
	e.trace.extendOrigins(&sold, origin{transfer: terms, sender: seller, holder: holderKey{buyer, fill.Commodity}})
	return sold
}

// takeFromOrder returns the units that the effect at index takes from its sell order.
func (e *marketEdit) takeFromOrder(index int) holding {
	effect := e.record.Effects[index]
	source := e.trace.orders[effect.OrderId]
	if source == nil {
		return holding{quantity: effect.Quantity}
	}
	taken := e.trace.divideHolding(&source.holding, effect.Quantity, claimKey{getPosition(e.record), index, 0})
	if len(source.lots) == 0 {
		delete(e.trace.orders, effect.OrderId)
	}
	return taken
}

// addPayable keeps the faulty units of goods, which become payable to the account and the container of effect.
func (t *trace) addPayable(effect *meridianv1.Effect, goods holding, timestamp int64) {
	if key := getPayableKey(effect); len(goods.lots) > 0 {
		t.payables[key] = append(t.payables[key], &payable{holding{goods.getFaultyQuantity(), goods.lots}, timestamp})
	}
}

// applySettlement pairs the goods that leave each payable with the stack that has them. Its container may be another.
func (t *trace) applySettlement(ctx context.Context, edit *stackEdit) error {
	type delivery struct {
		account  uint64
		book     command.BookID
		quantity int64
	}
	stacks := map[delivery][]*meridianv1.Effect{}
	for _, effect := range edit.record.Effects {
		if key := (delivery{effect.Account, getBook(effect), effect.Quantity}); effect.Type == itemFromMarket {
			stacks[key] = append(stacks[key], effect)
		}
	}
	for _, settled := range edit.record.Effects {
		if settled.Type != meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED || settled.Quantity == 0 {
			continue
		}
		key := delivery{settled.Account, getBook(settled), settled.Quantity}
		if len(stacks[key]) == 0 {
			return fmt.Errorf("it has no stack for the %d units that it settles to account %d", settled.Quantity, settled.Account)
		}
		edit.createStack(stacks[key][0].ItemId, settled.Account, settled.Commodity, t.takeFromPayable(settled))
		stacks[key] = stacks[key][1:]
	}
	// A settlement splits a stack above the catalog's limit.
	return edit.applyEffects(ctx)
}

// takeFromPayable returns the goods of settled, which had become payable by the timestamp in its key, if it has one.
func (t *trace) takeFromPayable(settled *meridianv1.Effect) holding {
	key, goods := getPayableKey(settled), holding{}
	t.payables[key] = slices.DeleteFunc(t.payables[key], func(owed *payable) bool {
		if quantity := min(owed.quantity, settled.Quantity-goods.quantity); settled.Key == 0 || owed.timestamp <= int64(settled.Key) {
			goods.addUnits(owed.takeUnits(quantity))
		}
		return owed.quantity == 0
	})
	if len(t.payables[key]) == 0 {
		delete(t.payables, key)
	}
	return holding{settled.Quantity, goods.lots}
}
