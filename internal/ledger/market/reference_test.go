package market

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// referenceBook is the market's rules in their simplest form, for amounts that cannot overflow: a list
// of orders in time order that is searched in full at each step.
type referenceBook struct {
	orders                     []*orderTerms
	payableMoney, payableGoods map[uint64]int64
	burnedFees                 int64
	isHalted                   bool
}

func newReferenceBook() *referenceBook {
	return &referenceBook{payableMoney: map[uint64]int64{}, payableGoods: map[uint64]int64{}}
}

// referenceResult is what an action means for the actor, and the orders that it filled.
type referenceResult struct {
	code                                   meridianv1.Code
	money, goods                           int64
	filledQuantity, filledValue, remainder int64
	fills                                  []orderTerms
}

func (r *referenceBook) findOrder(account, orderID uint64) *orderTerms {
	for _, o := range r.orders {
		if o.id == orderID && o.account == account {
			return o
		}
	}
	return nil
}

// removeQuantity returns the money and goods that were in escrow for quantity of o.
func (r *referenceBook) removeQuantity(o *orderTerms, quantity int64) (money, goods int64) {
	o.quantity -= quantity
	r.orders = slices.DeleteFunc(r.orders, func(other *orderTerms) bool { return other.quantity == 0 })
	if o.side == buy {
		return o.price * quantity, 0
	}
	return 0, quantity
}

func (r *referenceBook) refundOrder(o *orderTerms, quantity int64, result *referenceResult) {
	money, goods := r.removeQuantity(o, quantity)
	result.money, result.goods = result.money+money, result.goods+goods
}

func (r *referenceBook) findBestMaker(taker *orderTerms) (best *orderTerms) {
	for _, o := range r.orders {
		isBetterAsk := taker.side == buy && o.side == sell && o.price <= taker.price && (best == nil || o.price < best.price)
		isBetterBid := taker.side == sell && o.side == buy && o.price >= taker.price && (best == nil || o.price > best.price)
		if isBetterAsk || isBetterBid {
			best = o
		}
	}
	return best
}

func (r *referenceBook) placeOrder(taker orderTerms, isImmediate bool, result *referenceResult) {
	for maker := r.findBestMaker(&taker); maker != nil && taker.quantity > 0; maker = r.findBestMaker(&taker) {
		if maker.account == taker.account {
			return
		}
		quantity := min(taker.quantity, maker.quantity)
		value := quantity * maker.price
		fee := value / 100
		if taker.side == buy {
			result.money, result.goods = result.money-value, result.goods+quantity
			r.payableMoney[maker.account] += value - fee
		} else {
			result.money, result.goods = result.money+value-fee, result.goods-quantity
			r.payableGoods[maker.account] += quantity
		}
		r.burnedFees += fee
		result.filledQuantity, result.filledValue = result.filledQuantity+quantity, result.filledValue+value
		result.fills = append(result.fills, orderTerms{id: maker.id, account: maker.account, side: maker.side, price: maker.price, quantity: quantity})
		taker.quantity -= quantity
		r.removeQuantity(maker, quantity)
	}
	if taker.quantity > 0 && !isImmediate {
		r.orders, result.remainder = append(r.orders, &taker), taker.quantity
		if taker.side == buy {
			result.money -= taker.price * taker.quantity
		} else {
			result.goods -= taker.quantity
		}
	}
}

func (r *referenceBook) cancelOrders(c *command.Command, result *referenceResult) {
	if slices.ContainsFunc(c.IDs, func(orderID uint64) bool { return r.findOrder(c.Actor, orderID) == nil }) {
		result.code = meridianv1.Code_CODE_ORDER_NOT_FOUND
		return
	}
	for _, o := range slices.Clone(r.orders) {
		if o.account == c.Actor && (c.Flag || slices.Contains(c.IDs, o.id)) {
			r.refundOrder(o, o.quantity, result)
		}
	}
}

func (r *referenceBook) amendOrder(c *command.Command, result *referenceResult) {
	o := r.findOrder(c.Actor, c.Order.OrderID)
	if o == nil {
		result.code = meridianv1.Code_CODE_ORDER_NOT_FOUND
		return
	}
	amended := *o
	amended.price, amended.quantity = c.Order.Price, min(o.quantity, c.Order.Quantity)
	switch {
	case o.side == buy && amended.price*amended.quantity > o.price*o.quantity+c.Order.AdditionalFunds:
		result.code = meridianv1.Code_CODE_INSUFFICIENT_FUNDS
	case amended.price == o.price:
		r.refundOrder(o, o.quantity-amended.quantity, result)
		result.remainder = amended.quantity
	default:
		r.refundOrder(o, o.quantity, result)
		r.placeOrder(amended, false, result)
	}
}

func (r *referenceBook) executeCommand(c *command.Command, transactionID uint64, creditLimit int64) (result referenceResult) {
	switch {
	case c.Type == command.TypeHaltBook:
		r.isHalted = c.Flag
	case c.Type == command.TypeCancelOrders:
		r.cancelOrders(c, &result)
	case r.isHalted:
		result.code = meridianv1.Code_CODE_BOOK_HALTED
	case c.Type == command.TypeAmendOrder:
		r.amendOrder(c, &result)
	default:
		placed := c.Order
		r.placeOrder(orderTerms{id: transactionID, account: c.Actor, side: placed.Side, price: placed.Price, quantity: placed.Quantity, expireTime: placed.ExpireTime}, c.Flag, &result)
	}
	if result.money > creditLimit {
		r.payableMoney[c.Actor] += result.money - creditLimit
		result.money = creditLimit
	}
	return result
}

func (r *referenceBook) expireOrders(now int64) {
	for _, o := range slices.Clone(r.orders) {
		if o.expireTime != 0 && o.expireTime <= now {
			money, goods := r.removeQuantity(o, o.quantity)
			r.payableMoney[o.account] += money
			r.payableGoods[o.account] += goods
		}
	}
}

// getView returns the full depth and the state of account, without candles.
func (r *referenceBook) getView(commodity uint32, account uint64) *meridianv1.BookView {
	view := &meridianv1.BookView{Commodity: commodity, Halted: r.isHalted, PayableMoney: r.payableMoney[account], PayableQuantity: r.payableGoods[account]}
	for _, o := range r.orders {
		levels := map[meridianv1.Side]*[]*meridianv1.PriceLevel{buy: &view.Bids, sell: &view.Asks}[o.side]
		index := slices.IndexFunc(*levels, func(level *meridianv1.PriceLevel) bool { return level.Price == o.price })
		if index < 0 {
			index, *levels = len(*levels), append(*levels, &meridianv1.PriceLevel{Price: o.price})
		}
		(*levels)[index].Quantity += o.quantity
		(*levels)[index].OrderCount++
		if o.account == account {
			view.Orders = append(view.Orders, &meridianv1.Order{Id: o.id, Side: o.side, Price: o.price, RemainingQuantity: o.quantity, ExpireTime: o.expireTime})
		}
	}
	slices.SortFunc(view.Bids, func(left, right *meridianv1.PriceLevel) int { return cmp.Compare(right.Price, left.Price) })
	slices.SortFunc(view.Asks, func(left, right *meridianv1.PriceLevel) int { return cmp.Compare(left.Price, right.Price) })
	slices.SortFunc(view.Orders, func(left, right *meridianv1.Order) int { return cmp.Compare(left.Id, right.Id) })
	return view
}
