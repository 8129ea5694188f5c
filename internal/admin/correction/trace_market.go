package correction

import (
	"context"
	"fmt"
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

// applyMarketRecord applies an order, an amendment, a cancellation, an expiry or a settlement.
func (t *trace) applyMarketRecord(ctx context.Context, edit *stackEdit) error {
	if edit.record.Kind == ".settlement" {
		return t.applySettlement(ctx, edit)
	}
	// goods are the actor's, on their way between its stacks, the book's orders and its payable.
	var goods holding
	for index, effect := range edit.record.Effects {
		if effect.Type == itemToMarket {
			taken, err := edit.takeUnits(ctx, index)
			if err != nil {
				return err
			}
			goods.addUnits(taken)
		}
	}
	for _, effect := range edit.record.Effects {
		t.applyOrderEffect(effect, &goods, edit.record.Timestamp)
	}
	for _, effect := range edit.record.Effects {
		switch effect.Type {
		case meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED:
			t.addPayable(effect, goods.takeUnits(effect.Quantity), edit.record.Timestamp)
		case itemFromMarket:
			edit.createStack(effect.ItemId, effect.Account, effect.ItemType, goods.takeUnits(effect.Quantity))
		default:
		}
	}
	if edit.updateOwners(); goods.quantity != 0 {
		return fmt.Errorf("its effects on the goods of account %d differ by %d units", edit.record.Actor, goods.quantity)
	}
	return nil
}

func (t *trace) applyOrderEffect(effect *meridianv1.Effect, goods *holding, timestamp int64) {
	if effect.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED {
		t.applyFill(effect, goods, timestamp)
	}
	if effect.Side != meridianv1.Side_SIDE_SELL {
		return
	}
	switch effect.Type {
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED:
		if units := goods.takeUnits(effect.Quantity); len(units.lots) > 0 {
			t.orders[effect.OrderId] = &order{units, effect.Account, getBook(effect)}
		}
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED, meridianv1.EffectType_EFFECT_TYPE_ORDER_REDUCED:
		goods.addUnits(t.takeFromOrder(effect))
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED:
		t.addPayable(effect, t.takeFromOrder(effect), timestamp)
	default:
	}
}

func (t *trace) applyFill(fill *meridianv1.Effect, goods *holding, timestamp int64) {
	terms := sale{currency: command.MarketCurrency, quantity: fill.Quantity, value: fill.Price * fill.Quantity, fee: fill.Amount}
	if fill.Side == meridianv1.Side_SIDE_SELL {
		sold := t.takeFromOrder(fill)
		terms.seller, terms.buyer = fill.Account, fill.Counterparty
		t.recordSale(&sold, terms)
		goods.addUnits(sold)
		return
	}
	sold := goods.takeUnits(fill.Quantity)
	terms.seller, terms.buyer = fill.Counterparty, fill.Account
	t.recordSale(&sold, terms)
	t.addPayable(fill, sold, timestamp)
}

// takeFromOrder returns the units that effect takes from its sell order.
func (t *trace) takeFromOrder(effect *meridianv1.Effect) holding {
	source := t.orders[effect.OrderId]
	if source == nil {
		return holding{quantity: effect.Quantity}
	}
	taken := source.takeUnits(effect.Quantity)
	if len(source.lots) == 0 {
		delete(t.orders, effect.OrderId)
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
