package market

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

const (
	buy  = meridianv1.Side_SIDE_BUY
	sell = meridianv1.Side_SIDE_SELL
)

// The estimated resident sizes, with index entries.
const (
	bookHeaderBytes   = 192
	bookContentsBytes = 1536
	orderBytes        = 64 + 32
	traderBytes       = 80 + 32
	levelBytes        = 40 + 24
	reportBytes       = 64
	expiryBytes       = 24
	candleBytes       = 48
	detailsBytes      = 32 + 64 + 32
)

// bookHeader is the stored part of a book that is always resident.
type bookHeader struct {
	id command.BookID
	// lastSequence is the last sequence number that this book used.
	lastSequence   uint64
	openOrderCount int
	payableCount   int32
	isHalted       bool
	// isChecked is true once the book has no order that a freeze under command.EntryVersion2 left open.
	isChecked bool
	// nextExpireTime is the earliest expire time of an open order, or 0.
	nextExpireTime int64
	// candleCount counts the book's candles since its creation.
	candleCount uint64
	burnedFees  uint128.Total
	// fees is nil for the default. The message is never modified.
	fees *meridianv1.BookFees
}

// book is the order book of one commodity in one market.
type book struct {
	bookHeader
	// bookContents is nil while the book is evicted.
	*bookContents
	market *Market
	// changedGeneration is the checkpoint generation of the last change.
	changedGeneration uint64
	// isReferenced is true if the book was used since Trim last examined it. isCold is true if it is part of Usage.ColdDirtyBytes
	// in changedGeneration.
	isReferenced, isCold bool
	// heapIndex is the index in Market.expiringBooks, or -1. Its width keeps a book within two cache lines.
	heapIndex int32
	// hasUncapturedChanges is true from a change until a checkpoint captures it.
	hasUncapturedChanges bool
	// headerChecksum is valid while hasUncapturedChanges is true.
	headerChecksum            uint16
	residentBytes, dirtyBytes int64
}

// bookContents links each open order into two lists, that of its price level and that of its trader,
// so that removal is O(1). A closed order stays in its trader's list of notices until settlement has
// removed it from the account's order index.
type bookContents struct {
	bookDepth
	orders  pool[order]
	traders pool[trader]
	// openOrderIndexes is keyed by order ID, and traderIndexes by account.
	openOrderIndexes, traderIndexes hashIndex
	expiries                        expiryHeap
	// candles is a ring: candle number n is at n % command.MaxCandleCount.
	candles vector[candle]
	// firstChangedCandle is the number of the first candle that differs from its row.
	firstChangedCandle     uint64
	orderRows, payableRows rowTracker
	reports                reportTable
	// details is keyed by the IDs of open orders, and deliveries by account. Each is nil until its first entry.
	details    map[uint64]*orderDetails
	deliveries map[uint64][]delivery
	// uncheckedAccounts is the cache of VisitUncheckedAccounts.
	uncheckedAccounts []uint64
}

// bookDepth is the part of bookContents that a read of the depth uses.
type bookDepth struct {
	levels     pool[priceLevel]
	bids, asks levelIndex
}

type priceLevel struct {
	price      int64
	quantity   uint128.Total
	orders     orderList
	orderCount uint32
	side       meridianv1.Side
}

// order fills one cache line. Its price and side are in its level, and its account is in its trader.
type order struct {
	id       uint64
	sequence uint64
	// remainder is 0, and level is noIndex, in a closed order.
	remainder   int64
	expireTime  int64
	level       uint32
	trader      uint32
	links       [2]orderLink
	expiryIndex uint32
	// prepaidFee is what rounding up has added to the sale fees so far, in millionths of a unit.
	prepaidFee uint32
}

// orderTerms is an order without references. Only id and account are set for a closed order.
type orderTerms struct {
	id, account                 uint64
	side                        meridianv1.Side
	prepaidFee                  uint32
	price, quantity, expireTime int64
	details                     *orderDetails
}

// trader is an account's state in one book. It exists while the account has an order or a payable.
type trader struct {
	account uint64
	payable
	// sequence is the position in a payableQueue, or 0 if the trader has nothing to settle.
	sequence                 uint64
	openOrders, closedOrders orderList
	// reports is singly linked through report.next.
	reports orderList
}

// The indexes of order.links.
const (
	levelLinks = iota
	traderLinks
)

type orderLink struct{ previous, next uint32 }

// orderList is a doubly linked list in sequence order.
type orderList struct{ first, last uint32 }

func (b *book) appendToList(list *orderList, links int, index uint32) {
	b.orders.at(index).links[links] = orderLink{previous: list.last}
	if list.last == noIndex {
		list.first = index
	} else {
		b.orders.at(list.last).links[links].next = index
	}
	list.last = index
}

func (b *book) removeFromList(list *orderList, links int, index uint32) {
	link := b.orders.at(index).links[links]
	if link.previous == noIndex {
		list.first = link.next
	} else {
		b.orders.at(link.previous).links[links].next = link.next
	}
	if link.next == noIndex {
		list.last = link.previous
	} else {
		b.orders.at(link.next).links[links].previous = link.previous
	}
}

func (b *book) getSide(side meridianv1.Side) *levelIndex {
	if side == buy {
		return &b.bids
	}
	return &b.asks
}

// getPriceRank returns a number that is lower for a better price on side.
func getPriceRank(side meridianv1.Side, price int64) int64 {
	if side == buy {
		return -price
	}
	return price
}

func (b *book) getTerms(index uint32) orderTerms {
	o := b.orders.at(index)
	terms := orderTerms{id: o.id, account: b.traders.at(o.trader).account}
	if o.level != noIndex {
		level := b.levels.at(o.level)
		terms.side, terms.price, terms.quantity, terms.expireTime = level.side, level.price, o.remainder, o.expireTime
		if terms.prepaidFee = o.prepaidFee; b.details != nil {
			terms.details = b.details[o.id]
		}
	}
	return terms
}

func (b *book) takeSequence() uint64 {
	b.market.sequence++
	b.lastSequence = b.market.sequence
	return b.lastSequence
}

// findOpenOrder returns noIndex if there is none.
func (b *book) findOpenOrder(orderID uint64) uint32 {
	return b.openOrderIndexes.findRecord(orderID, func(index uint32) uint64 { return b.orders.at(index).id })
}

// findTrader returns noIndex if there is none.
func (b *book) findTrader(account uint64) uint32 {
	return b.traderIndexes.findRecord(account, func(index uint32) uint64 { return b.traders.at(index).account })
}

func (b *book) findOrAddTrader(account uint64) uint32 {
	index := b.findTrader(account)
	if index == noIndex {
		index = b.traders.allocate(b.market.memory)
		*b.traders.at(index) = trader{account: account}
		b.traderIndexes.addRecord(b.market.memory, account, index)
	}
	return index
}

func (b *book) releaseTraderIfEmpty(index uint32) {
	if t := b.traders.at(index); t.sequence == 0 && t.openOrders.first == noIndex {
		b.traderIndexes.removeRecord(t.account, index)
		b.traders.release(b.market.memory, index)
	}
}

func (b *book) findOrAddLevel(side meridianv1.Side, price int64) uint32 {
	levels, rank := b.getSide(side), getPriceRank(side, price)
	index := levels.findLevel(rank)
	if index == noIndex {
		index = b.levels.allocate(b.market.memory)
		*b.levels.at(index) = priceLevel{price: price, side: side}
		levels.addLevel(b.market.memory, rank, index)
	}
	return index
}

// insertOrder adds an open or closed order at the end of its lists, and returns its index.
func (b *book) insertOrder(terms *orderTerms, sequence uint64) uint32 {
	traderIndex, index := b.findOrAddTrader(terms.account), b.orders.allocate(b.market.memory)
	o, t := b.orders.at(index), b.traders.at(traderIndex)
	*o = order{id: terms.id, sequence: sequence, remainder: terms.quantity, expireTime: terms.expireTime, trader: traderIndex, prepaidFee: terms.prepaidFee}
	if terms.quantity == 0 {
		b.appendToList(&t.closedOrders, traderLinks, index)
		return index
	}
	b.appendToList(&t.openOrders, traderLinks, index)
	o.level = b.findOrAddLevel(terms.side, terms.price)
	level := b.levels.at(o.level)
	b.appendToList(&level.orders, levelLinks, index)
	level.quantity.Add(terms.quantity)
	level.orderCount++
	b.openOrderIndexes.addRecord(b.market.memory, terms.id, index)
	if terms.expireTime != 0 {
		b.expiries.addOrder(index)
	}
	if terms.details != nil {
		if b.details == nil {
			b.details = map[uint64]*orderDetails{}
		}
		b.details[terms.id] = terms.details
	}
	return index
}

// reduceOrder removes quantity, which is less than the remainder, from an open order.
func (b *book) reduceOrder(index uint32, quantity int64) {
	b.orderRows.markChanged(index)
	o := b.orders.at(index)
	o.remainder -= quantity
	b.levels.at(o.level).quantity.Subtract(quantity)
}

// unlinkOrder takes an open order out of every list and index, and deletes its row.
func (b *book) unlinkOrder(index uint32) {
	o := b.orders.at(index)
	b.orderRows.markDeleted(index, o.sequence)
	b.removeFromList(&b.traders.at(o.trader).openOrders, traderLinks, index)
	b.openOrderIndexes.removeRecord(o.id, index)
	b.openOrderCount--
	if b.details != nil {
		delete(b.details, o.id)
	}
	if o.expireTime != 0 {
		b.expiries.removeOrder(index)
	}
	level := b.levels.at(o.level)
	b.removeFromList(&level.orders, levelLinks, index)
	level.quantity.Subtract(o.remainder)
	if level.orderCount--; level.orderCount == 0 {
		b.getSide(level.side).removeLevel(getPriceRank(level.side, level.price))
		b.levels.release(b.market.memory, o.level)
	}
}

// deleteOrder removes an open order for an action of its own account, whose outcome updates the
// account's order index.
func (b *book) deleteOrder(index uint32) {
	b.unlinkOrder(index)
	b.releaseTraderIfEmpty(b.orders.at(index).trader)
	b.orders.release(b.market.memory, index)
}

// closeOrder turns an open order into a notice for settlement. The caller adds to the trader's payable.
func (b *book) closeOrder(index uint32) {
	b.unlinkOrder(index)
	b.orderRows.markChanged(index)
	o := b.orders.at(index)
	*o = order{id: o.id, sequence: b.takeSequence(), trader: o.trader}
	b.appendToList(&b.traders.at(o.trader).closedOrders, traderLinks, index)
}

// isEvictable reports whether the market can do without the contents until the book is next used.
func (b *book) isEvictable() bool {
	return b.payableCount == 0 && b.openOrderCount <= maxEvictableOrderCount
}

// releaseVectors frees the memory of contents that are no longer used.
func (c *bookContents) releaseVectors() {
	for _, owner := range [...]interface{ release() }{
		&c.levels.firstChunk, &c.levels.free, &c.bids, &c.asks, &c.orders.firstChunk, &c.orders.free,
		&c.traders.firstChunk, &c.traders.free, &c.openOrderIndexes, &c.traderIndexes, &c.expiries.entries.firstChunk,
		&c.candles, &c.orderRows, &c.payableRows, &c.reports.firstChunk, &c.reports.free, &c.reports.rows,
	} {
		owner.release()
	}
}

func (c *bookContents) estimateBytes() int64 {
	return bookContentsBytes + int64(c.orders.length)*orderBytes + int64(c.traders.length)*traderBytes +
		int64(c.levels.length)*levelBytes + int64(c.expiries.Len())*expiryBytes + int64(c.candles.length)*candleBytes +
		int64(c.reports.length)*reportBytes + int64(len(c.details)+len(c.reports.metadata))*detailsBytes
}
