// Package hashtable provides a map for the apply path, whose tables are rarely in the CPU cache.
package hashtable

import (
	"iter"
	"math/bits"
	"math/rand/v2"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

const (
	minSlotCount = 16
	// A table shrinks when it has more than maxSlotsPerEntry slots for each entry.
	maxSlotsPerEntry = 32
	// occupiedBit is set in the stored hash of every entry, so that a hash of 0 marks a free slot.
	occupiedBit = 1 << 63
)

// seeds are random, so that no client can choose colliding keys. Only the order of Table.All depends on them.
var seeds = [2]uint64{rand.Uint64(), rand.Uint64()}

// Key is the key of a Table.
type Key interface {
	comparable
	Hash() uint64
}

// HashPair returns a hash of two values.
func HashPair(first, second uint64) uint64 {
	high, low := bits.Mul64(first^seeds[0], second^seeds[1])
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return high ^ low
}

// ID is a Key of one value.
type ID uint64

// Hash implements Key.
func (id ID) Hash() uint64 { return HashPair(uint64(id), 0) }

// Table is a map with linear probing in one array that is at most half full. The zero value is empty.
//
// A lookup reads one cache line, whose address Prefetch can compute. A built-in map follows four
// pointers that each depend on the previous one, and each of them is a miss when the map is cold.
type Table[K Key, V any] struct {
	slots []slot[K, V]
	count int
}

type slot[K Key, V any] struct {
	hash  uint64
	key   K
	value V
}

// IDTable is a Table of IDs with faster lookups. Generic code calls Key.Hash indirectly, and these methods inline it.
type IDTable[V any] struct{ Table[ID, V] }

// Get is Table.Get.
func (t *IDTable[V]) Get(id ID) (value V) {
	if t.count == 0 {
		return value
	}
	return t.slots[t.findSlot(id, id.Hash()|occupiedBit)].value
}

// Prefetch starts to load the slot at which a search for id begins, and the next.
func (t *IDTable[V]) Prefetch(id ID) {
	if len(t.slots) > 0 {
		cpucache.PrefetchCapacity(t.slots[id.Hash()&uint64(len(t.slots)-1):], 2)
	}
}

// Len returns the number of entries.
func (t *Table[K, V]) Len() int { return t.count }

// findSlot returns the index of key, or that of the free slot that ends its search.
func (t *Table[K, V]) findSlot(key K, hash uint64) uint64 {
	mask := uint64(len(t.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if found := &t.slots[index]; found.hash == 0 || found.hash == hash && found.key == key {
			return index
		}
	}
}

// Get returns the value of key, or the zero value.
func (t *Table[K, V]) Get(key K) (value V) {
	if t.count == 0 {
		return value
	}
	return t.slots[t.findSlot(key, key.Hash()|occupiedBit)].value
}

// Find returns the address of the value of key, or nil. It is valid until the next Set or deletion.
func (t *Table[K, V]) Find(key K) *V {
	if t.count == 0 {
		return nil
	}
	if found := &t.slots[t.findSlot(key, key.Hash()|occupiedBit)]; found.hash != 0 {
		return &found.value
	}
	return nil
}

// Prefetch starts to load the slot at which a search for key begins, and the next, which Delete reads.
func (t *Table[K, V]) Prefetch(key K) {
	if len(t.slots) > 0 {
		cpucache.PrefetchCapacity(t.slots[key.Hash()&uint64(len(t.slots)-1):], 2)
	}
}

// Set sets the value of key.
func (t *Table[K, V]) Set(key K, value V) {
	if 2*t.count >= len(t.slots) {
		t.resize(max(2*len(t.slots), minSlotCount))
	}
	hash := key.Hash() | occupiedBit
	found := &t.slots[t.findSlot(key, hash)]
	if found.hash == 0 {
		t.count++
	}
	*found = slot[K, V]{hash, key, value}
}

// Delete removes key if it is present, and shifts back the entries whose search passed over it.
func (t *Table[K, V]) Delete(key K) {
	if t.count == 0 {
		return
	}
	free, mask := t.findSlot(key, key.Hash()|occupiedBit), uint64(len(t.slots)-1)
	if t.slots[free].hash == 0 {
		return
	}
	for index := (free + 1) & mask; t.slots[index].hash != 0; index = (index + 1) & mask {
		if (index-t.slots[index].hash)&mask >= (index-free)&mask {
			t.slots[free], free = t.slots[index], index
		}
	}
	t.slots[free] = slot[K, V]{}
	if t.count--; len(t.slots) > maxSlotsPerEntry*max(t.count, minSlotCount) {
		t.resize(len(t.slots) / 4)
	}
}

// DeleteFunc removes the entries whose value isDeleted accepts.
func (t *Table[K, V]) DeleteFunc(isDeleted func(V) bool) {
	var keys []K
	for key, value := range t.All() {
		if isDeleted(value) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		t.Delete(key)
	}
}

func (t *Table[K, V]) resize(slotCount int) {
	previous := t.slots
	t.slots = make([]slot[K, V], slotCount)
	for index := range previous {
		if moved := &previous[index]; moved.hash != 0 {
			t.slots[t.findSlot(moved.key, moved.hash)] = *moved
		}
	}
}

// All iterates over the entries in an order that differs between processes. The table must not change meanwhile.
func (t *Table[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for index := range t.slots {
			if found := &t.slots[index]; found.hash != 0 && !yield(found.key, found.value) {
				return
			}
		}
	}
}
