package bot

import (
	"cmp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// Each commodity trades around a fixed price. A passive order rests 1 to price_levels away from it,
// and a crossing order accepts every such level of the other side. Crossing orders are half as large
// as passive ones, so they consume the levels nearest to the price, and players cancel the others:
// books stay level, and a cancellation seldom finds its order filled.

// nearLevelFraction is the part of the price levels whose orders are left to be filled.
const nearLevelFraction = 0.3

// drawPrice returns a limit price, and whether an order at it is far enough out to be cancelled.
func (h *host) drawPrice(commodity uint32, isSell, isCrossing bool) (price int64, isFar bool) {
	levelCount := int64(h.world.Actions.PlaceOrder.PriceLevels)
	offset := -levelCount
	if !isCrossing {
		offset = 1 + h.random.Int64N(levelCount)
	}
	isFar = float64(offset) > nearLevelFraction*float64(levelCount)
	if !isSell {
		offset = -offset
	}
	return h.world.FindPrice(commodity) + offset, isFar
}

func (h *host) tryPlaceOrder(actor *player) bool {
	c := h.buildOrder(workload.PlaceOrder, actor, h.drawChance(h.world.Actions.PlaceOrder.CrossingFraction))
	if c != nil {
		c.submit()
	}
	return c != nil
}

// buildOrder builds a buy, or a sell from a random stack. It returns nil if actor can do neither.
func (h *host) buildOrder(kind workload.Kind, actor *player, isCrossing bool) *call {
	isSell, stackIndex := h.drawChance(0.5) && len(actor.stacks) > 0, 0
	// A buy takes its size from an imagined stack, so that both sides have the same sizes.
	goods := stack{itemType: h.world.DrawCommodity(h.random), quantity: h.world.World.StackQuantity.Draw(h.random)}
	if isSell {
		stackIndex = h.random.IntN(len(actor.stacks))
		for step := 0; actor.stacks[stackIndex].hasAttributes; step++ {
			if step == len(actor.stacks) {
				return nil
			}
			stackIndex = (stackIndex + 1) % len(actor.stacks)
		}
		goods = actor.stacks[stackIndex]
	}
	quantity := min(goods.quantity, h.world.Actions.PlaceOrder.Quantity.Draw(h.random))
	if isCrossing {
		quantity = (quantity + 1) / 2
	}
	price, isFar := h.drawPrice(goods.itemType, isSell, isCrossing)
	if !isSell && !actor.spend(price*quantity) {
		return nil
	}
	c := h.beginAction(kind, actor)
	c.Commodity, c.isCancellable, c.order = goods.itemType, isFar, order{commodity: goods.itemType, isSell: isSell}
	if isSell {
		c.gained = append(c.gained, removeAt(&actor.stacks, stackIndex))
	}
	h.builder.setOrder(goods.itemType, price, quantity, goods.id, isCrossing)
	return c
}

func (h *host) tryCancelOrder(actor *player) bool {
	if len(actor.orders) == 0 {
		return false
	}
	open := removeAt(&actor.orders, len(actor.orders)-1)
	c := h.beginAction(workload.CancelOrder, actor)
	c.Commodity = open.commodity
	h.builder.setCancellation(open)
	c.submit()
	return true
}

// tryAmendOrder gives the latest cancellable order another such price, and may lower its quantity.
func (h *host) tryAmendOrder(actor *player) bool {
	if len(actor.orders) == 0 {
		return false
	}
	open := actor.orders[len(actor.orders)-1]
	price, isFar := h.drawPrice(open.commodity, open.isSell, false)
	quantity, additionalFunds := h.world.Actions.PlaceOrder.Quantity.Draw(h.random), int64(0)
	if !open.isSell {
		additionalFunds = quantity * int64(h.world.Actions.PlaceOrder.PriceLevels)
	}
	if !isFar || !actor.spend(additionalFunds) {
		return false
	}
	c := h.beginAction(workload.AmendOrder, actor)
	c.Commodity, c.isCancellable, c.order = open.commodity, true, removeAt(&actor.orders, len(actor.orders)-1)
	h.builder.setAmendment(open, price, quantity, additionalFunds)
	c.submit()
	return true
}

// trySell sells from the actor's stock, which is large enough for any number of sells at once.
func (h *host) trySell(commodity uint32, actor *player) bool {
	parameters := &h.world.Actions.Sell
	for _, stock := range actor.stacks {
		if stock.itemType == commodity && stock.quantity > workload.StockQuantity/2 {
			c := h.beginAction(workload.Sell, actor)
			c.Commodity = commodity
			price, _ := h.drawPrice(commodity, true, h.drawChance(parameters.CrossingFraction))
			h.builder.setOrder(commodity, price, parameters.Quantity.Draw(h.random), stock.id, false)
			c.submit()
			return true
		}
	}
	return false
}

func (h *host) tryBuy(commodity uint32, actor *player) bool {
	c := h.buildBid(workload.Buy, commodity, actor)
	if c != nil {
		c.submit()
	}
	return c != nil
}

// buildBid builds a passive bid for a hot commodity, or returns nil if actor cannot pay for it.
func (h *host) buildBid(kind workload.Kind, commodity uint32, actor *player) *call {
	price, _ := h.drawPrice(commodity, false, false)
	quantity := h.world.Actions.Buy.Quantity.Draw(h.random)
	if !actor.spend(price * quantity) {
		return nil
	}
	c := h.beginAction(kind, actor)
	c.Commodity = commodity
	h.builder.setOrder(commodity, price, quantity, 0, false)
	return c
}

func (c *call) applyOrderResult(result *meridianv1.ActionResult) {
	h, actor, outcome := c.host, c.receiver, result.GetOrder()
	c.Matched = outcome.GetFilledQuantity() > 0
	actor.funds += max(0, outcome.GetMoneyChange())
	if c.Kind == workload.Sell || c.Kind == workload.Buy {
		return
	}
	for _, offered := range c.gained {
		if outcome.GetQuantityTaken() > 0 {
			offered.incrementVersion()
		}
		if offered.quantity -= outcome.GetQuantityTaken(); offered.quantity > 0 {
			actor.stacks = append(actor.stacks, offered)
		} else {
			h.itemSurplus--
		}
		if c.Matched {
			h.itemSurplus++ // A settlement delivers a stack to the buyer.
		}
	}
	if quantity := outcome.GetQuantityDelivered(); quantity > 0 {
		actor.stacks = append(actor.stacks, stack{id: result.CreatedItemIds[0], quantity: quantity, itemType: c.Commodity, version: 1})
		h.itemSurplus++
	}
	if c.isCancellable && outcome.GetRestingQuantity() > 0 {
		c.order.id = cmp.Or(c.order.id, outcome.OrderId)
		actor.orders = append(actor.orders, c.order)
	}
}
