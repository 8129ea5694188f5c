package checker

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/tidwall/btree"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// order is a resting order. The orders of a level form a list, oldest first.
type order struct {
	id, account                  uint64
	side                         meridianv1.Side
	price, remainder, expireTime int64
	// container is the delivery container, and metadata a hash.
	container, metadata uint64
	// exactFees is the sum of value * sale rate over the fills, in millionths, or nil for 0. It is replaced, never modified.
	exactFees *big.Int
	// sequence counts the orders that have come to rest in the book.
	sequence       uint64
	level          *level
	previous, next *order
}

type level struct {
	price       int64
	quantity    int128
	orderCount  uint32
	first, last *order
}

// position is what one account has in a book.
type position struct {
	orders                     map[uint64]*order
	payableMoney, payableGoods int128
	// goodsByContainer divides payableGoods by delivery container, with 0 for none.
	goodsByContainer map[uint64]int128
}

type candle struct {
	startTime, open, high, low, close int64
	volume                            int128
}

// book is the model of one order book.
type book struct {
	id bookID
	// bids and asks are keyed by getRank.
	bids, asks btree.Map[int64, *level]
	// expiryCounts holds the number of open orders with each expire time but 0.
	expiryCounts btree.Map[int64, int]
	positions    map[uint64]*position
	lastSequence uint64
	candles      []candle
	isHalted     bool
	// fees is nil for the default.
	fees    *meridianv1.BookFees
	reports orderReports
}

func (p *partition) getBook(subject uint64) *book {
	found := p.books[bookID(subject)]
	if found == nil {
		found = &book{id: bookID(subject), positions: map[uint64]*position{}}
		p.books[found.id] = found
	}
	return found
}

// getRank orders the prices of one side from best to worst.
func getRank(side meridianv1.Side, price int64) int64 {
	if side == sideBuy {
		return -price
	}
	return price
}

// getEscrow returns what a book holds for quantity units of a resting order.
func getEscrow(side meridianv1.Side, price, quantity int64) (money, goods int64) {
	if side == sideBuy {
		return price * quantity, 0
	}
	return 0, quantity
}

// getMakerProceeds returns what a fill adds to the payable of the resting order's account.
func getMakerProceeds(fill *meridianv1.Effect) (money, goods int64) {
	if fill.Side == sideBuy {
		return 0, fill.Quantity
	}
	return fill.Price*fill.Quantity - fill.Amount, 0
}

func (b *book) getLevels(side meridianv1.Side) *btree.Map[int64, *level] {
	if side == sideBuy {
		return &b.bids
	}
	return &b.asks
}

func (b *book) getPosition(account uint64) *position {
	if b.positions[account] == nil {
		b.positions[account] = &position{}
	}
	return b.positions[account]
}

func (b *book) findOrder(account, id uint64) *order {
	if held := b.positions[account]; held != nil {
		return held.orders[id]
	}
	return nil
}

// listOrders returns the open orders of account, sorted by getKey.
func (b *book) listOrders(account uint64, getKey func(*order) uint64) []*order {
	held := b.positions[account]
	if held == nil {
		return nil
	}
	return slices.SortedFunc(maps.Values(held.orders), func(left, right *order) int { return cmp.Compare(getKey(left), getKey(right)) })
}

func (b *book) addOrder(effect *meridianv1.Effect, exactFees *big.Int) {
	levels, rank := b.getLevels(effect.Side), getRank(effect.Side, effect.Price)
	queue, found := levels.Get(rank)
	if !found {
		queue = &level{price: effect.Price}
		levels.Set(rank, queue)
	}
	b.lastSequence++
	added := &order{
		id: effect.OrderId, account: effect.Account, side: effect.Side, price: effect.Price, remainder: effect.Quantity,
		expireTime: effect.ExpireTime, sequence: b.lastSequence, level: queue, previous: queue.last, exactFees: exactFees,
		container: effect.ContainerId, metadata: hashAttributes(effect.Attributes),
	}
	if queue.last == nil {
		queue.first = added
	} else {
		queue.last.next = added
	}
	queue.last, queue.quantity = added, queue.quantity.add(added.remainder)
	queue.orderCount++
	b.countExpiry(added.expireTime, 1)
	held := b.getPosition(added.account)
	if held.orders == nil {
		held.orders = map[uint64]*order{}
	}
	held.orders[added.id] = added
}

// reduceOrder takes quantity from the remainder, and removes the order if nothing is left.
func (b *book) reduceOrder(reduced *order, quantity int64) {
	queue := reduced.level
	queue.quantity = queue.quantity.add(-quantity)
	if reduced.remainder -= quantity; reduced.remainder > 0 {
		return
	}
	if reduced.previous == nil {
		queue.first = reduced.next
	} else {
		reduced.previous.next = reduced.next
	}
	if reduced.next == nil {
		queue.last = reduced.previous
	} else {
		reduced.next.previous = reduced.previous
	}
	if queue.orderCount--; queue.orderCount == 0 {
		b.getLevels(reduced.side).Delete(getRank(reduced.side, reduced.price))
	}
	delete(b.positions[reduced.account].orders, reduced.id)
	b.countExpiry(reduced.expireTime, -1)
}

func (b *book) countExpiry(expireTime int64, change int) {
	if expireTime == 0 {
		return
	}
	if count, _ := b.expiryCounts.Get(expireTime); count+change == 0 {
		b.expiryCounts.Delete(expireTime)
	} else {
		b.expiryCounts.Set(expireTime, count+change)
	}
}

func hasExpired(expireTime, timestamp int64) bool { return expireTime != 0 && expireTime <= timestamp }

// checkExpiries precedes an order, an amendment, a cancellation or a read, none of which may meet an expired order.
func (p *partition) checkExpiries(s *step, b *book) {
	if expireTime, count, _ := b.expiryCounts.Min(); s.isAfterUpgrade && hasExpired(expireTime, s.timestamp) {
		p.reportStep(PromiseMatching, s, "book %d has %d open orders that expired %v earlier", b.id, count, time.Duration(s.timestamp-expireTime))
	}
}

// addPayable reports whether the payable of account is still not negative.
func (b *book) addPayable(account, container uint64, money, goods int64) (isValid bool) {
	held := b.getPosition(account)
	held.payableMoney, held.payableGoods = held.payableMoney.add(money), held.payableGoods.add(goods)
	containerGoods := held.goodsByContainer[container].add(goods)
	switch {
	case containerGoods == int128{}:
		delete(held.goodsByContainer, container)
	case held.goodsByContainer == nil:
		held.goodsByContainer = map[uint64]int128{container: containerGoods}
	default:
		held.goodsByContainer[container] = containerGoods
	}
	if len(held.orders) == 0 && held.payableMoney == (int128{}) && held.payableGoods == (int128{}) {
		delete(b.positions, account)
	}
	return !held.payableMoney.isNegative() && !containerGoods.isNegative()
}

func (b *book) addToCandle(timestamp, price, quantity int64) {
	startTime := timestamp - timestamp%int64(time.Minute)
	if len(b.candles) == 0 || b.candles[len(b.candles)-1].startTime != startTime {
		b.candles = append(b.candles, candle{startTime: startTime, open: price, high: price, low: price})
	}
	last := &b.candles[len(b.candles)-1]
	last.high, last.low, last.close, last.volume = max(last.high, price), min(last.low, price), price, last.volume.add(quantity)
}

func (p *partition) applyBookEffects(s *step, b *book, effects []*meridianv1.Effect) {
	// takerFees becomes the exactFees of the order that comes to rest. An amendment first cancels that order.
	var takerFees *big.Int
	for _, effect := range effects {
		switch effect.Type {
		case bookFeesSet:
			if b.fees = nil; effect.Flag {
				b.fees = &meridianv1.BookFees{SaleRatePpm: uint32(effect.Amount), BrokerRatePpm: uint32(effect.Quantity), Recipient: effect.Key}
			}
		case brokerFeePaid:
			b.creditFee(effect)
		case bookHalted:
			b.isHalted = effect.Flag
		case payableDeferred:
			b.addPayable(effect.Account, effect.ContainerId, effect.Amount, effect.Quantity)
		case payableSettled:
			if !b.addPayable(effect.Account, effect.ContainerId, -effect.Amount, -effect.Quantity) {
				p.reportStep(PromiseConservation, s, "effect {%v} settles more than is payable", effect)
			}
		case orderRested:
			if b.findOrder(effect.Account, effect.OrderId) != nil {
				p.reportStep(PromiseMatching, s, "the order of {%v} is already open", effect)
			} else {
				if s.isAfterUpgrade && hasExpired(effect.ExpireTime, s.timestamp) {
					p.reportStep(PromiseMatching, s, "the order of {%v} comes to rest after its expire time", effect)
				}
				b.addOrder(effect, takerFees)
			}
		case orderFilled, orderCancelled, orderExpired, orderReduced:
			takerFees = b.trackSaleFees(effect, takerFees)
			p.applyOrderReduction(s, b, effect)
		}
	}
}

func (p *partition) applyOrderReduction(s *step, b *book, effect *meridianv1.Effect) {
	reduced := b.findOrder(effect.Account, effect.OrderId)
	closesOrder := effect.Type == orderCancelled || effect.Type == orderExpired
	if reduced == nil || reduced.side != effect.Side || reduced.price != effect.Price ||
		reduced.container != effect.ContainerId || reduced.metadata != hashAttributes(effect.Attributes) ||
		effect.Quantity > reduced.remainder || closesOrder && effect.Quantity != reduced.remainder {
		p.reportStep(PromiseConservation, s, "effect {%v} does not fit the open order %+v", effect, reduced)
		return
	}
	var money, goods int64
	switch effect.Type {
	case orderFilled:
		money, goods = getMakerProceeds(effect)
		b.addToCandle(s.timestamp, effect.Price, effect.Quantity)
		b.creditFee(effect)
	case orderExpired:
		money, goods = getEscrow(effect.Side, effect.Price, effect.Quantity)
		if s.record.Kind != kindFreezeCancellation && !hasExpired(reduced.expireTime, s.timestamp) {
			p.reportStep(PromiseMatching, s, "order %d expired, but its expire time is %d", reduced.id, reduced.expireTime)
		}
	}
	if b.reduceOrder(reduced, effect.Quantity); effect.Type == orderFilled || effect.Type == orderExpired {
		p.expectReport(b, effect, reduced.remainder, money != 0 || goods != 0)
	}
	b.addPayable(effect.Account, effect.ContainerId, money, goods)
}
