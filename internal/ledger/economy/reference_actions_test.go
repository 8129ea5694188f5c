package economy

import (
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (r *reference) executeLeaseCommand(a *referenceAccount) {
	c := r.command
	added, effectType, epoch := &meridianv1.Effect{ItemIds: c.IDs, Flag: c.Flag}, meridianv1.EffectType_EFFECT_TYPE_LEASE_EXTENDED, a.epoch
	var ids []uint64
	switch c.Type {
	case command.TypeCheckout:
		require(!r.isLive(a) || c.Number == a.epoch, meridianv1.Code_CODE_LEASE_HELD)
		a.epoch, a.session = a.epoch+1, c.Session
		effectType, epoch = meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED, a.epoch
		added.Counterparty, added.Key = c.Session.Location, c.Session.Incarnation
		if c.Flag {
			ids = slices.Collect(maps.Keys(a.items))
		}
	case command.TypeReturn:
		if effectType, epoch = meridianv1.EffectType_EFFECT_TYPE_LEASE_RETURNED, 0; c.Flag {
			a.session = command.Session{}
		}
	}
	for _, id := range c.IDs {
		ids = append(ids, a.listSubtree(r.getItem(a, id).ID)...)
	}
	for _, id := range ids {
		a.items[id] = referenceItem{a.items[id].Item, epoch, a.items[id].contentsChangeCount}
	}
	added.Epoch = a.epoch
	r.addEffect(effectType, a, added)
}

func (r *reference) placeOrder(a *referenceAccount, order command.Order, outcome *command.BookOutcome) {
	if order.Side == meridianv1.Side_SIDE_BUY {
		require(a.wallets[command.MarketCurrency] >= order.Price*order.Quantity, meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
	} else {
		stack := r.changeItem(a, r.getItem(a, order.Item))
		require(stack.Type == order.Commodity && len(stack.Attributes) == 0, meridianv1.Code_CODE_ITEM_MISMATCH)
		require(stack.Quantity >= order.Quantity, meridianv1.Code_CODE_INSUFFICIENT_QUANTITY)
		require(len(a.listSubtree(stack.ID)) == 1, meridianv1.Code_CODE_CONTAINER_NOT_EMPTY)
		if r.isChanged[stack.ID] = outcome.QuantityTaken > 0; outcome.QuantityTaken > 0 {
			r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET, a, a.removeUnits(stack, outcome.QuantityTaken),
				&meridianv1.Effect{Quantity: outcome.QuantityTaken, OrderId: outcome.OrderID, Commodity: order.Commodity})
		}
	}
	r.receiveFromMarket(a, order.Commodity, outcome.MoneyChange, outcome.QuantityDelivered)
	a.orders[[2]uint64{uint64(order.Commodity), outcome.OrderID}] = outcome.RestingQuantity
}

func (r *reference) receiveFromMarket(a *referenceAccount, commodity uint32, money, quantity int64) {
	effectType := meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET
	if money < 0 {
		effectType = meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET
	}
	r.addMoney(effectType, a, money, &meridianv1.Effect{Currency: command.MarketCurrency, Commodity: commodity})
	if quantity > 0 {
		stack := r.addItem(a, Item{ID: r.takeCreatedID(), Version: 1, Quantity: quantity, Type: commodity})
		r.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET, a, stack, &meridianv1.Effect{Quantity: quantity, Commodity: commodity})
	}
}

func (r *reference) importItems(a *referenceAccount) {
	columns, firstID := new(meridianv1.ItemColumns), r.takeCreatedID()
	if err := columns.UnmarshalVT(r.command.Payload); err != nil {
		panic(err)
	}
	for index, containerIndex := range columns.ContainerIndexes {
		item := Item{ID: firstID + uint64(index), Version: 1, Quantity: columns.Quantities[index], Type: columns.Types[index]}
		if containerIndex != 0 {
			item.Container = firstID + uint64(containerIndex) - 1
		}
		r.addItem(a, item)
	}
	r.addEffect(meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED, a, &meridianv1.Effect{ItemId: firstID, Items: columns})
}
