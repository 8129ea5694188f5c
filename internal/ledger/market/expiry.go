package market

import (
	"container/heap"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// The bounds of one expiry transaction. Each book may have to be loaded.
const (
	maxExpiredOrderCount = 1000
	maxExpiredBookCount  = 32
)

// NextExpireTime returns the earliest expire time of an open order, or 0 if no order has one.
func (m *Market) NextExpireTime() int64 {
	if len(m.expiringBooks) == 0 {
		return 0
	}
	return m.expiringBooks[0].nextExpireTime
}

// ExpireOrders closes a bounded number of orders whose expire time is at most now, and makes their
// remainders payable. It reports whether there was any.
func (m *Market) ExpireOrders(now int64, effects *effect.List) (expired bool) {
	orderCount := 0
	for bookCount := 0; bookCount < maxExpiredBookCount && orderCount < maxExpiredOrderCount && hasExpired(m.NextExpireTime(), now); bookCount++ {
		orderCount += m.ExpireBookOrders(m.expiringBooks[0].id, now, maxExpiredOrderCount-orderCount, effects)
	}
	return orderCount > 0
}

// ExpireBookOrders is ExpireOrders for at most limit orders of the existing book with id. It returns their count.
func (m *Market) ExpireBookOrders(id command.BookID, now int64, limit int, effects *effect.List) (orderCount int) {
	b := m.findBook(id)
	m.beginChange(b)
	for ; orderCount < min(limit, maxExpiredOrderCount) && hasExpired(b.expiries.getFirstTime(), now); orderCount++ {
		b.expireOrder(b.expiries.entries.at(0).order, effects)
	}
	m.finishChange(b)
	return orderCount
}

// FindExpiredBook returns a book that c uses and that has an open order whose expire time is at most now, or 0.
// A read of best prices uses the books of all the markets from its own on.
func (m *Market) FindExpiredBook(c *command.Command, now int64) command.BookID {
	if !hasExpired(m.NextExpireTime(), now) {
		return 0
	}
	id := c.Order.BookID()
	if b := m.books.Get(hashtable.ID(id)); b != nil && hasExpired(b.nextExpireTime, now) {
		return id
	}
	if c.BookQuery.MarketLimit > 0 {
		for _, entry := range m.listRegionalBooks(id) {
			if hasExpired(entry.book.nextExpireTime, now) {
				return entry.id
			}
		}
	}
	return 0
}

func hasExpired(expireTime, now int64) bool { return expireTime != 0 && expireTime <= now }

func (b *book) expireOrder(index uint32, effects *effect.List) {
	terms := b.getTerms(index)
	b.closeOrder(index)
	money, goods := terms.getEscrow()
	b.addOrderProceeds(b.orders.at(index).trader, &terms, money, goods)
	b.reportOrder(b.orders.at(index).trader, &terms, command.OrderReport{IsExpiry: true})
	b.addOrderEffect(effects, meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED, &terms)
}

// scheduleExpiry updates expiringBooks after a change of b.nextExpireTime.
func (m *Market) scheduleExpiry(b *book) {
	switch {
	case b.heapIndex < 0 && b.nextExpireTime != 0:
		heap.Push(&m.expiringBooks, b)
	case b.heapIndex >= 0 && b.nextExpireTime == 0:
		heap.Remove(&m.expiringBooks, int(b.heapIndex))
	case b.heapIndex >= 0:
		heap.Fix(&m.expiringBooks, int(b.heapIndex))
	}
}

// bookHeap is a heap.Interface of books, by next expire time and then by ID.
type bookHeap []*book

func (h bookHeap) Len() int { return len(h) }

func (h bookHeap) Less(i, j int) bool {
	return h[i].nextExpireTime < h[j].nextExpireTime || h[i].nextExpireTime == h[j].nextExpireTime && h[i].id < h[j].id
}

func (h bookHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = int32(i), int32(j)
}

func (h *bookHeap) Push(element any) {
	b := element.(*book)
	b.heapIndex = int32(len(*h))
	*h = append(*h, b)
}

func (h *bookHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h, last.heapIndex = (*h)[:len(*h)-1], -1
	return last
}

type expiry struct {
	time     int64
	sequence uint64
	order    uint32
}

// expiryHeap is a heap.Interface of one book's open orders, by expire time and then by sequence number.
type expiryHeap struct {
	entries array[expiry]
	orders  *pool[order]
	memory  *allocator
}

// getFirstTime returns the earliest expire time, or 0 if the heap is empty.
func (h *expiryHeap) getFirstTime() int64 {
	if h.entries.length == 0 {
		return 0
	}
	return h.entries.at(0).time
}

func (h *expiryHeap) addOrder(index uint32) {
	o := h.orders.at(index)
	o.expiryIndex = h.entries.length
	h.Push(nil)
	*h.entries.at(o.expiryIndex) = expiry{time: o.expireTime, sequence: o.sequence, order: index}
	heap.Fix(h, int(o.expiryIndex))
}

func (h *expiryHeap) removeOrder(index uint32) { heap.Remove(h, int(h.orders.at(index).expiryIndex)) }

func (h *expiryHeap) Len() int { return int(h.entries.length) }

func (h *expiryHeap) Less(i, j int) bool {
	left, right := h.entries.at(uint32(i)), h.entries.at(uint32(j))
	return left.time < right.time || left.time == right.time && left.sequence < right.sequence
}

func (h *expiryHeap) Swap(i, j int) {
	left, right := h.entries.at(uint32(i)), h.entries.at(uint32(j))
	*left, *right = *right, *left
	h.orders.at(left.order).expiryIndex, h.orders.at(right.order).expiryIndex = uint32(i), uint32(j)
}

// Push adds an unset entry. It ignores its argument, because passing an entry as an interface allocates.
func (h *expiryHeap) Push(any) { h.entries.grow(h.memory) }

func (h *expiryHeap) Pop() any {
	h.entries.length--
	return nil
}
