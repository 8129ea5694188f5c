// Package slab allocates many small arrays from a few large ones.
//
// The garbage collector spends two cache misses on every live object, even one without pointers. With
// a million pages and accounts, that made each collection long enough to set the tail latency.
package slab

import (
	"math/bits"
	"unsafe"
)

const (
	// maxArrayBytes is the size above which an array is an ordinary object.
	maxArrayBytes = 16 << 10
	// A new slab has a quarter of its class's memory, so that a small allocator stays small, up to maxSlabBytes.
	maxSlabBytes      = 256 << 10
	minArraysPerSlab  = 4
	slabGrowthDivisor = 4
	// classBits is the precision of a size class: rounding up adds at most 1/8.
	classBits = 4
)

// ID identifies the slab of an array. It is 0 for an ordinary object.
type ID uint32

// Allocator allocates arrays of T in size classes. A slab holds arrays of one class, and is left to the
// garbage collector once all of them are free. It is not safe for concurrent use.
type Allocator[T any] struct {
	// granularity is the least difference between the lengths of two classes.
	granularity int
	// classes is indexed by array length divided by granularity.
	classes []class
	// slabs is indexed by ID minus 1.
	slabs   []slab[T]
	freeIDs []ID
}

type class struct {
	// partial lists the slabs that have a free array.
	partial    []ID
	arrayCount int
}

type slab[T any] struct {
	elements []T
	// freeOffsets lists the offsets in elements of the free arrays.
	freeOffsets []uint32
	// partialIndex is the slab's index in class.partial, while it has a free array.
	partialIndex int
}

// NewAllocator returns an Allocator of arrays whose lengths are multiples of granularity, a power of two.
func NewAllocator[T any](granularity int) *Allocator[T] {
	return &Allocator[T]{granularity: granularity}
}

func getElementBytes[T any]() int {
	var element T
	return int(unsafe.Sizeof(element))
}

// Allocate returns an empty slice with a capacity of at least minCapacity, which is positive. Its
// elements are unspecified. A nil Allocator returns ordinary objects.
func (a *Allocator[T]) Allocate(minCapacity int) ([]T, ID) {
	if a == nil || minCapacity*getElementBytes[T]() > maxArrayBytes {
		return make([]T, 0, minCapacity), 0
	}
	step := max(a.granularity, 1<<max(bits.Len(uint(minCapacity-1))-classBits, 0))
	capacity := (minCapacity + step - 1) &^ (step - 1)
	owner := a.getClass(capacity)
	if len(owner.partial) == 0 {
		a.addSlab(owner, capacity)
	}
	id := owner.partial[len(owner.partial)-1]
	source := &a.slabs[id-1]
	offset := int(source.freeOffsets[len(source.freeOffsets)-1])
	if source.freeOffsets = source.freeOffsets[:len(source.freeOffsets)-1]; len(source.freeOffsets) == 0 {
		owner.partial = owner.partial[:len(owner.partial)-1]
	}
	return source.elements[offset : offset : offset+capacity], id
}

func (a *Allocator[T]) getClass(capacity int) *class {
	index := capacity / a.granularity
	if missingCount := index + 1 - len(a.classes); missingCount > 0 {
		a.classes = append(a.classes, make([]class, missingCount)...)
	}
	return &a.classes[index]
}

func (a *Allocator[T]) addSlab(owner *class, capacity int) {
	arrayCount := max(minArraysPerSlab, min(owner.arrayCount/slabGrowthDivisor, maxSlabBytes/(capacity*getElementBytes[T]())))
	added := slab[T]{elements: make([]T, arrayCount*capacity), freeOffsets: make([]uint32, arrayCount), partialIndex: len(owner.partial)}
	for index := range arrayCount {
		added.freeOffsets[index] = uint32((arrayCount - 1 - index) * capacity)
	}
	if len(a.freeIDs) == 0 {
		a.slabs = append(a.slabs, slab[T]{})
		a.freeIDs = append(a.freeIDs, ID(len(a.slabs)))
	}
	id := a.freeIDs[len(a.freeIDs)-1]
	a.slabs[id-1], a.freeIDs = added, a.freeIDs[:len(a.freeIDs)-1]
	owner.partial, owner.arrayCount = append(owner.partial, id), owner.arrayCount+arrayCount
}

// Free releases an array that Allocate returned with id. array has that start and capacity. Its
// elements keep their values until the next Allocate.
func (a *Allocator[T]) Free(array []T, id ID) {
	if id == 0 {
		return
	}
	source, owner := &a.slabs[id-1], a.getClass(cap(array))
	if len(source.freeOffsets) == 0 {
		source.partialIndex, owner.partial = len(owner.partial), append(owner.partial, id)
	}
	offsetBytes := uintptr(unsafe.Pointer(unsafe.SliceData(array))) - uintptr(unsafe.Pointer(&source.elements[0]))
	source.freeOffsets = append(source.freeOffsets, uint32(int(offsetBytes)/getElementBytes[T]()))
	// The class keeps its last partial slab, so that alternating calls do not allocate one each time.
	if last := len(owner.partial) - 1; last > 0 && len(source.freeOffsets)*cap(array) == len(source.elements) {
		moved := owner.partial[last]
		a.slabs[moved-1].partialIndex = source.partialIndex
		owner.partial[source.partialIndex] = moved
		owner.partial, owner.arrayCount = owner.partial[:last], owner.arrayCount-len(source.freeOffsets)
		*source, a.freeIDs = slab[T]{}, append(a.freeIDs, id)
	}
}
