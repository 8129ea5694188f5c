package paged

import (
	"math/bits"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

const (
	// A page of more than maxPrefetchSlotCount records is not loaded into the CPU cache as a whole. A search first reads the
	// slots that divide it into rangeCount ranges, and then loads the range of its key.
	maxPrefetchSlotCount = 112
	rangeCount           = 8
)

// countIfLess returns 1 if the key of the slot is less than key, and otherwise 0. The searches use arithmetic instead of
// branches, half of which would be mispredicted.
func (s *Slot) countIfLess(key Key) uintptr {
	_, borrow := bits.Sub64(s.Key.Low, key.Low, 0)
	_, borrow = bits.Sub64(s.Key.High, key.High, borrow)
	return uintptr(borrow)
}

// searchSlots returns the index of the first record whose key is at least key.
func searchSlots(slots []Slot, key Key) int {
	if len(slots) == 0 {
		return 0
	}
	first := unsafe.Pointer(&slots[0])
	low, length := first, uintptr(len(slots))
	// The result is from low to low + length inclusive, and low + length never exceeds the end of slots.
	for length > 1 {
		half := length >> 1
		halfBytes := half * uintptr(slotBytes)
		low, length = unsafe.Add(low, halfBytes&-(*Slot)(unsafe.Add(low, halfBytes)).countIfLess(key)), length-half
	}
	return int((uintptr(low)-uintptr(first))/uintptr(slotBytes) + (*Slot)(low).countIfLess(key))
}

// searchLargePage is searchSlots for a page that Tree.Prefetch has not loaded as a whole.
func searchLargePage(slots []Slot, key Key) int {
	rangeLength, start := len(slots)/rangeCount, 0
	for bound := 1; bound < rangeCount; bound++ {
		start += rangeLength * int(slots[bound*rangeLength].countIfLess(key))
	}
	// The last range also has the remainder of the division.
	selected := slots[start:min(start+rangeLength+rangeCount, len(slots))]
	cpucache.PrefetchSlice(selected)
	return start + searchSlots(selected, key)
}

// prefetchRangeBounds starts to load the slots that every call of searchLargePage reads.
func prefetchRangeBounds(slots []Slot) {
	for bound := 1; bound < rangeCount; bound++ {
		cpucache.PrefetchLine(&slots[bound*(len(slots)/rangeCount)])
	}
}
