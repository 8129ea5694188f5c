// Package market implements the order books of one shard: matching, expiry, and the payables that
// settlement delivers. It is single-threaded and deterministic, and does no I/O but through package rows.
package market

import (
	"container/heap"
	"fmt"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// Config holds the parameters of Open.
type Config struct {
	Rows  rows.Reader
	Slots command.SlotRange
	// MemoryLimitBytes is the resident size above which Trim evicts idle books. 0 means no limit.
	MemoryLimitBytes int64
}

// Usage is an estimate of the market's memory, and of the size of its next checkpoint.
type Usage struct {
	ResidentBytes int64
	DirtyBytes    int64
	// ColdDirtyBytes is the memory of the small books that only the next checkpoint keeps resident: they have changed since
	// the last one began, and did not change in the interval before. ColdCheckpointBytes is that of the checkpoint in progress.
	ColdDirtyBytes, ColdCheckpointBytes int64
	// BookCount is the number of resident books.
	BookCount int
}

// Market holds the books of a range of slots, with the goods and money of their resting orders.
//
// A book decides an order last, after the actor's shard has reserved its goods or money, and never
// waits for another shard. So a fill cannot credit the maker's account. It adds to the maker's payable
// in the book, and a later settlement transaction moves the payable to the account.
//
// Every order that results depend on (time priority, the settlement queues, ties in expiry) is the
// order of a sequence number that is stored with the record. Lists, heaps and indexes are derived, so a
// market that is loaded from a checkpoint, in whole or one book at a time, behaves like one that kept
// running.
type Market struct {
	// entryVersion selects the rules of the log entry that is being executed.
	entryVersion byte
	rules        *catalog.Rules

	config Config
	memory *allocator
	// books has the header of every book. Only those in residentBooks have contents.
	books         hashtable.Table[hashtable.ID, *book]
	residentBooks []*book
	// regionalBooks has the books of each commodity outside the global market, in market order.
	regionalBooks map[uint32][]regionalBook
	expiringBooks bookHeap
	// sequence is the last sequence number: the maximum of the books' lastSequence.
	sequence uint64
	// uncheckedBooks is the cache of ListUncheckedBooks.
	uncheckedBooks          []command.BookID
	hasListedUncheckedBooks bool

	slotMap *command.SlotMap
	// queues is indexed by destination shard.
	queues   []payableQueue
	setAside payableQueue

	checkpoint    checkpointState
	changes       changeDigest
	residentBytes int64
	dirtyBytes    int64
	residency     residency
	// uses is the scratch space of Prefetch.
	uses []bookUse
}

// Open loads the market from the last checkpoint. Call SetSlotMap before any settlement method.
func Open(config Config) (*Market, error) {
	m := &Market{entryVersion: command.EntryVersion9, config: config, memory: slab.NewAllocator[cacheLine](1), checkpoint: checkpointState{generation: 1, durableGeneration: 1}}
	m.regionalBooks = map[uint32][]regionalBook{}
	m.SetSlotMap(command.NewSlotMap(1))
	headers, hasLayoutRow, err := scanHeaders(config.Rows)
	if err != nil {
		return nil, err
	}
	m.checkpoint.hasLayoutRow = hasLayoutRow
	for _, header := range headers {
		if !config.Slots.Contains(header.id.Slot()) {
			continue
		}
		b := m.addBook(header)
		m.sequence = max(m.sequence, header.lastSequence)
		m.scheduleExpiry(b)
		if !b.isEvictable() {
			if err := m.loadContents(b); err != nil {
				return nil, err
			}
		}
	}
	m.rebuildQueues()
	return m, nil
}

func (m *Market) addBook(header storedHeader) *book {
	b := &book{bookHeader: header.bookHeader, market: m, heapIndex: -1}
	if b.id.Market() != 0 {
		m.addRegionalBook(b, header.prices)
	}
	m.books.Set(hashtable.ID(header.id), b)
	m.residentBytes += bookHeaderBytes
	return b
}

// findBook returns the book with id and its contents, or nil if it was never changed.
func (m *Market) findBook(id command.BookID) *book {
	b := m.books.Get(hashtable.ID(id))
	if b == nil {
		return nil
	}
	if b.bookContents == nil {
		if err := m.loadContents(b); err != nil {
			panic(fmt.Sprintf("market: the replica cannot continue: %v", err))
		}
	}
	b.isReferenced = true
	return b
}

func (m *Market) createBook(id command.BookID) *book {
	b := m.addBook(storedHeader{bookHeader: bookHeader{id: id}})
	m.addContents(b)
	return b
}

// finishChange updates what the market derives from b. It follows each change that beginChange began.
func (m *Market) finishChange(b *book) {
	if expireTime := b.expiries.getFirstTime(); expireTime != b.nextExpireTime {
		b.nextExpireTime = expireTime
		m.scheduleExpiry(b)
	}
	m.changes.sealChange(b)
	dirtyBytes := int64(1+b.orderRows.countDirtyRows()+b.payableRows.countDirtyRows()+b.reports.rows.countDirtyRows()) * rowBytes
	m.dirtyBytes += dirtyBytes - b.dirtyBytes
	b.dirtyBytes = dirtyBytes
	if grownBytes := m.updateResidentBytes(b); b.isCold {
		m.residency.coldDirtyBytes += grownBytes
	}
}

// SetSlots forgets the books outside slots. They must be unchanged since the last checkpoint, and no
// settlement of them may be in flight.
func (m *Market) SetSlots(slots command.SlotRange) {
	m.config.Slots, m.sequence = slots, 0
	for id, b := range maps.Collect(m.books.All()) { // The result does not depend on the iteration order.
		if slots.Contains(b.id.Slot()) {
			m.sequence = max(m.sequence, b.lastSequence)
			continue
		}
		if b.changedGeneration >= m.checkpoint.durableGeneration {
			panic(fmt.Sprintf("market: the book of %v leaves the shard with changes that are in no durable checkpoint", b.id))
		}
		if b.heapIndex >= 0 {
			heap.Remove(&m.expiringBooks, int(b.heapIndex))
		}
		m.dropContents(b)
		m.residentBytes -= bookHeaderBytes
		m.books.Delete(id)
		delete(m.regionalBooks, b.id.Commodity())
	}
	m.residentBooks = slices.DeleteFunc(m.residentBooks, func(b *book) bool { return b.bookContents == nil })
	m.rebuildQueues()
}

// SetCatalog selects the rules whose max_stack limits the stack that an action delivers. rules may be nil.
func (m *Market) SetCatalog(rules *catalog.Rules) { m.rules = rules }

// SetEntryVersion selects the rules of a log entry version for the calls that follow.
func (m *Market) SetEntryVersion(version byte) { m.entryVersion = version }
