package market

import "github.com/dovetailforge/meridian/internal/base/memory/hashtable"

const (
	minSlotCount = 8
	// A hashIndex whose one table would exceed partitionThreshold slots becomes partitionCount tables.
	partitionThreshold = 1 << 15
	partitionCount     = 256
)

func hashKey(key uint64) uint32 { return uint32(hashtable.ID(key).Hash()) }

// hashIndex finds the records of a pool by a key that the records hold. It uses linear probing over
// 8-byte slots, so an operation usually reads one cache line. That is faster than a Go map (see
// journal/design/market-escrow.md). A large index is partitioned, so that growth rehashes only a small part.
type hashIndex struct {
	// table is used until partitions replaces it. The low bits of a hash select a partition, and the high bits a slot.
	table      hashTable
	partitions []hashTable
}

type hashSlot struct{ hash, index uint32 }

type hashTable struct {
	// slots has a power of two of elements, and is at most half full.
	slots vector[hashSlot]
	count int
}

func newHashIndex(memory *allocator) hashIndex {
	return hashIndex{table: newHashTable(memory, minSlotCount)}
}

func newHashTable(memory *allocator, slotCount int) (created hashTable) {
	created.slots.setLength(memory, slotCount)
	clear(created.slots.getElements())
	return created
}

func (h *hashIndex) release() {
	h.table.slots.release()
	for index := range h.partitions {
		h.partitions[index].slots.release()
	}
}

func (h *hashIndex) getTable(hash uint32) *hashTable {
	if h.partitions == nil {
		return &h.table
	}
	return &h.partitions[hash%partitionCount]
}

// getHomeSlot returns the slot at which a search for key begins.
func (h *hashIndex) getHomeSlot(key uint64) *hashSlot {
	hash := hashKey(key)
	table := h.getTable(hash)
	return &table.slots.getElements()[table.getHome(hash)]
}

func (t *hashTable) getHome(hash uint32) int {
	return int(uint64(hash) * uint64(t.slots.length) >> 32)
}

func (t *hashTable) wrapPosition(position int) int { return position & (int(t.slots.length) - 1) }

// findRecord returns the index of the record for which getKey returns key, or noIndex.
func (h *hashIndex) findRecord(key uint64, getKey func(index uint32) uint64) uint32 {
	hash := hashKey(key)
	table := h.getTable(hash)
	for position := table.getHome(hash); ; position = table.wrapPosition(position + 1) {
		if slot := table.slots.getElements()[position]; slot.index == noIndex || slot.hash == hash && getKey(slot.index) == key {
			return slot.index
		}
	}
}

// findCandidate is findRecord without the comparison of the keys, so it reads no record.
func (h *hashIndex) findCandidate(key uint64) uint32 {
	return h.findRecord(key, func(uint32) uint64 { return key })
}

func (h *hashIndex) addRecord(memory *allocator, key uint64, index uint32) {
	hash := hashKey(key)
	if table := h.getTable(hash); 2*table.count >= int(table.slots.length) {
		h.growTable(memory, table)
	}
	h.insertSlot(hashSlot{hash, index})
}

func (h *hashIndex) insertSlot(slot hashSlot) {
	table := h.getTable(slot.hash)
	position := table.getHome(slot.hash)
	for table.slots.getElements()[position].index != noIndex {
		position = table.wrapPosition(position + 1)
	}
	table.slots.getElements()[position] = slot
	table.count++
}

func (h *hashIndex) growTable(memory *allocator, table *hashTable) {
	oldSlots := table.slots
	defer oldSlots.release()
	if h.partitions == nil && int(oldSlots.length) == partitionThreshold {
		h.table, h.partitions = hashTable{}, make([]hashTable, partitionCount)
		for index := range h.partitions {
			h.partitions[index] = newHashTable(memory, 4*partitionThreshold/partitionCount)
		}
	} else {
		*table = newHashTable(memory, 2*int(oldSlots.length))
	}
	for _, slot := range oldSlots.getElements() {
		if slot.index != noIndex {
			h.insertSlot(slot)
		}
	}
}

// removeRecord removes what addRecord added. It moves later slots back instead of leaving a tombstone.
func (h *hashIndex) removeRecord(key uint64, index uint32) {
	hash := hashKey(key)
	table := h.getTable(hash)
	gap := table.getHome(hash)
	for table.slots.getElements()[gap].index != index {
		gap = table.wrapPosition(gap + 1)
	}
	for position := table.wrapPosition(gap + 1); table.slots.getElements()[position].index != noIndex; position = table.wrapPosition(position + 1) {
		slot := table.slots.getElements()[position]
		if table.wrapPosition(position-table.getHome(slot.hash)) >= table.wrapPosition(position-gap) {
			table.slots.getElements()[gap], gap = slot, position
		}
	}
	table.slots.getElements()[gap] = hashSlot{}
	table.count--
}
