package market

import (
	"cmp"
	"math"
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

// maxRetryCount bounds the payables that one RetryPayables returns to the queues.
const maxRetryCount = 4096

// payable is what a book owes an account. Matching only adds to it, and a settlement subtracts exactly
// its own amounts, so the two need no mutual exclusion.
type payable struct {
	// goods omits those of the deliveries.
	money, goods uint128.Total
	// markerCount mirrors the counter of the entry (book, order ID 0) in the account's order index,
	// which leads readers to a payable that no indexed order leads to. It is a counter so that a
	// settlement in flight cannot remove a marker that was added after the settlement was built.
	markerCount uint32
	// isSetAside is true from a settlement whose money the wallet refused, or that the account blocked, until RetryPayables.
	isSetAside bool
	// hasDeliveries is true if bookContents.deliveries has the account.
	hasDeliveries bool
}

func (p *payable) hasProceeds() bool {
	return !p.money.IsZero() || !p.goods.IsZero() || p.hasDeliveries
}

// queuedPayable refers to a trader. It is stale once the trader has another sequence number.
type queuedPayable struct {
	book     *book
	sequence uint64
	trader   uint32
}

// getTrader returns nil if the reference is stale.
func (q *queuedPayable) getTrader() *trader {
	if contents := q.book.bookContents; contents != nil && q.trader < contents.traders.length {
		if t := contents.traders.at(q.trader); t.sequence == q.sequence {
			return t
		}
	}
	return nil
}

// payableQueue is a FIFO queue in sequence order, whose first entry is not stale.
type payableQueue struct {
	entries []queuedPayable
	start   int
}

func (q *payableQueue) getEntries() []queuedPayable { return q.entries[q.start:] }

func (q *payableQueue) isEmpty() bool { return q.start == len(q.entries) }

func (q *payableQueue) removeStaleEntries() {
	for !q.isEmpty() && q.entries[q.start].getTrader() == nil {
		q.start++
	}
	if q.start > len(q.entries)/2 {
		q.entries, q.start = slices.Delete(q.entries, 0, q.start), 0
	}
}

func (m *Market) findQueue(t *trader) *payableQueue {
	if t.isSetAside {
		return &m.setAside
	}
	return &m.queues[m.slotMap.FindShard(command.AccountSlot(t.account))]
}

func (b *book) appendToQueue(traderIndex uint32) {
	t := b.traders.at(traderIndex)
	queue := b.market.findQueue(t)
	queue.entries = append(queue.entries, queuedPayable{book: b, sequence: t.sequence, trader: traderIndex})
}

// enqueuePayable marks a trader's payable as changed, and queues it unless it is queued. It must precede
// each change of the payable.
func (b *book) enqueuePayable(traderIndex uint32) *trader {
	b.payableRows.markChanged(traderIndex)
	t := b.traders.at(traderIndex)
	if t.sequence == 0 {
		t.sequence = b.takeSequence()
		b.payableCount++
		b.appendToQueue(traderIndex)
	}
	return t
}

// dequeuePayable takes a trader out of its queue and deletes the row of its payable.
func (b *book) dequeuePayable(traderIndex uint32) *trader {
	t := b.traders.at(traderIndex)
	b.payableRows.markDeleted(traderIndex, t.sequence)
	queue := b.market.findQueue(t)
	t.sequence, t.isSetAside = 0, false
	b.payableCount--
	queue.removeStaleEntries()
	return t
}

func (b *book) addPayable(traderIndex uint32, money, goods int64) {
	t := b.enqueuePayable(traderIndex)
	t.money.Add(money)
	t.goods.Add(goods)
}

// addMarkerIfPayable reports whether the book owes account anything, and if so counts one marker.
func (b *book) addMarkerIfPayable(account uint64) bool {
	traderIndex := b.findTrader(account)
	if traderIndex == noIndex || !b.traders.at(traderIndex).hasProceeds() {
		return false
	}
	b.enqueuePayable(traderIndex).markerCount++
	return true
}

// SetSlotMap assigns the payables to the shards of their accounts. Until every settlement that was built
// under the previous map is decided, a new one could name the same payable, so none may be built.
func (m *Market) SetSlotMap(slotMap *command.SlotMap) {
	m.slotMap = slotMap
	m.rebuildQueues()
}

func (m *Market) rebuildQueues() {
	entries := slices.Clone(m.setAside.getEntries())
	for index := range m.queues {
		entries = append(entries, m.queues[index].getEntries()...)
	}
	// Books from the two parents of a merge may have equal sequence numbers.
	slices.SortFunc(entries, func(left, right queuedPayable) int {
		return cmp.Or(cmp.Compare(left.sequence, right.sequence), cmp.Compare(left.book.id, right.book.id))
	})
	lastRange := slices.MaxFunc(m.slotMap.Ranges, func(left, right command.ShardRange) int { return cmp.Compare(left.Shard, right.Shard) })
	m.queues, m.setAside = make([]payableQueue, lastRange.Shard+1), payableQueue{}
	for _, entry := range entries {
		if entry.getTrader() != nil {
			entry.book.appendToQueue(entry.trader)
		}
	}
}

// HasPayables reports whether BuildSettlement has anything for destination.
func (m *Market) HasPayables(destination command.ShardID) bool {
	return int(destination) < len(m.queues) && !m.queues[destination].isEmpty()
}

// AppendDestinations appends the shards with HasPayables to list, in ascending order.
func (m *Market) AppendDestinations(list []command.ShardID) []command.ShardID {
	for destination := range m.queues {
		if !m.queues[destination].isEmpty() {
			list = append(list, command.ShardID(destination))
		}
	}
	return list
}

// GetPayableSequences returns the sequence number of the oldest payable that is not set aside, or math.MaxUint64 if
// there is none, and the last sequence number that was assigned.
func (m *Market) GetPayableSequences() (oldest, last uint64) {
	oldest = math.MaxUint64
	for index := range m.queues {
		if entries := m.queues[index].getEntries(); len(entries) > 0 {
			oldest = min(oldest, entries[0].sequence)
		}
	}
	return oldest, m.sequence
}

// RetryPayables returns the longest set-aside payables to the queues of their destinations.
func (m *Market) RetryPayables() {
	for count := 0; count < maxRetryCount && !m.setAside.isEmpty(); count++ {
		entry := m.setAside.getEntries()[0]
		b := m.findBook(entry.book.id)
		m.beginChange(b)
		b.dequeuePayable(entry.trader)
		b.enqueuePayable(entry.trader)
		m.finishChange(b)
	}
}
