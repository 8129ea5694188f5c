// Package slab allocates many small arrays from a few large ones.
//
// The garbage collector spends two cache misses on every live object, even one without pointers. With
// a million pages and accounts, that made each collection long enough to set the tail latency. An array is
// named by numbers, so a type that refers to arrays needs no pointer, and its own slabs are not scanned.
package slab

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

const (
	// maxArrayBytes is the size above which an array has a slab of its own.
	maxArrayBytes = 16 << 10
	// A new slab has a quarter of its class's memory, so that a small allocator stays small, up to maxSlabBytes.
	maxSlabBytes      = 256 << 10
	minArraysPerSlab  = 4
	slabGrowthDivisor = 4
	// classBits is the precision of a size class: rounding up adds at most 1/8.
	classBits = 4
)

// slabID is an index in Allocator.slabs. That of an array with no capacity is 0.
type slabID uint32

// Address is the start of an array.
type Address struct {
	slab   slabID
	offset uint32
}

// Array is a slice without a pointer. The zero value is empty.
type Array struct {
	Address
	Length, Capacity int32
}

// Allocator allocates arrays of T in size classes. A slab holds arrays of one class, and is left to the
// garbage collector once all of them are free. It is not safe for concurrent use.
type Allocator[T any] struct {
	// granularity is the least difference between the lengths of two classes.
	granularity int
	// classes is indexed by array length divided by granularity.
	classes []class
	// elements holds the memory of each slab, apart from the rest so that it takes few cache lines.
	elements [][]T
	slabs    []slab
	freeIDs  []slabID
}

type class struct {
	// partial lists the slabs that have a free array.
	partial    []slabID
	arrayCount int
}

type slab struct {
	// freeOffsets lists the offsets in elements of the free arrays.
	freeOffsets []uint32
	// partialIndex is the slab's index in class.partial, while it has a free array.
	partialIndex int
}

// NewAllocator returns an Allocator of arrays whose lengths are multiples of granularity, a power of two.
func NewAllocator[T any](granularity int) *Allocator[T] {
	return &Allocator[T]{granularity: granularity, elements: make([][]T, 1), slabs: make([]slab, 1)}
}

func getElementBytes[T any]() int {
	var element T
	return int(unsafe.Sizeof(element))
}

// Get returns the elements of array. They keep their values until the next Allocate after its Free.
func (a *Allocator[T]) Get(array Array) []T {
	start := int(array.offset)
	return a.elements[array.slab][start : start+int(array.Length) : start+int(array.Capacity)]
}

// GetElement returns the element at index of the array at address.
func (a *Allocator[T]) GetElement(address Address, index int) *T {
	return &a.elements[address.slab][int(address.offset)+index]
}

// PrefetchAddress starts to load what Get needs to find the array at address into the CPU cache.
func (a *Allocator[T]) PrefetchAddress(address Address) {
	cpucache.PrefetchLine(&a.elements[address.slab])
}

// Allocate returns an empty array with a capacity of at least minCapacity, which is positive. Its
// elements are unspecified.
func (a *Allocator[T]) Allocate(minCapacity int) Array {
	step := max(a.granularity, 1<<max(bits.Len(uint(minCapacity-1))-classBits, 0))
	capacity := (minCapacity + step - 1) &^ (step - 1)
	if capacity*getElementBytes[T]() > maxArrayBytes {
		return Array{Address: Address{slab: a.createSlab(capacity)}, Capacity: int32(capacity)}
	}
	owner := a.getClass(capacity)
	if len(owner.partial) == 0 {
		a.addSlab(owner, capacity)
	}
	id := owner.partial[len(owner.partial)-1]
	source := &a.slabs[id]
	offset := source.freeOffsets[len(source.freeOffsets)-1]
	if source.freeOffsets = source.freeOffsets[:len(source.freeOffsets)-1]; len(source.freeOffsets) == 0 {
		owner.partial = owner.partial[:len(owner.partial)-1]
	}
	return Array{Address: Address{id, offset}, Capacity: int32(capacity)}
}

func (a *Allocator[T]) getClass(capacity int) *class {
	index := capacity / a.granularity
	if missingCount := index + 1 - len(a.classes); missingCount > 0 {
		a.classes = append(a.classes, make([]class, missingCount)...)
	}
	return &a.classes[index]
}

func (a *Allocator[T]) createSlab(elementCount int) slabID {
	if len(a.freeIDs) == 0 {
		a.freeIDs = append(a.freeIDs, slabID(len(a.slabs)))
		a.slabs, a.elements = append(a.slabs, slab{}), append(a.elements, nil)
	}
	id := a.freeIDs[len(a.freeIDs)-1]
	a.elements[id], a.freeIDs = make([]T, elementCount), a.freeIDs[:len(a.freeIDs)-1]
	return id
}

func (a *Allocator[T]) deleteSlab(id slabID) {
	a.slabs[id], a.elements[id], a.freeIDs = slab{}, nil, append(a.freeIDs, id)
}

func (a *Allocator[T]) addSlab(owner *class, capacity int) {
	arrayCount := max(minArraysPerSlab, min(owner.arrayCount/slabGrowthDivisor, maxSlabBytes/(capacity*getElementBytes[T]())))
	id, added := a.createSlab(arrayCount*capacity), slab{freeOffsets: make([]uint32, arrayCount), partialIndex: len(owner.partial)}
	for index := range arrayCount {
		added.freeOffsets[index] = uint32((arrayCount - 1 - index) * capacity)
	}
	a.slabs[id] = added
	owner.partial, owner.arrayCount = append(owner.partial, id), owner.arrayCount+arrayCount
}

// Free releases an array that Allocate returned, or the zero Array.
func (a *Allocator[T]) Free(array Array) {
	id, capacity := array.slab, int(array.Capacity)
	if id == 0 {
		return
	}
	if capacity*getElementBytes[T]() > maxArrayBytes {
		a.deleteSlab(id)
		return
	}
	source, owner := &a.slabs[id], a.getClass(capacity)
	if len(source.freeOffsets) == 0 {
		// The slab that is being filled stays last. Taking this one would put a new array in every slab of an eviction.
		source.partialIndex = max(len(owner.partial)-1, 0)
		owner.partial = slices.Insert(owner.partial, source.partialIndex, id)
		a.slabs[owner.partial[len(owner.partial)-1]].partialIndex = len(owner.partial) - 1
	}
	source.freeOffsets = append(source.freeOffsets, array.offset)
	// The class keeps its last partial slab, so that alternating calls do not allocate one each time.
	if last := len(owner.partial) - 1; last > 0 && len(source.freeOffsets)*capacity == len(a.elements[id]) {
		moved := owner.partial[last]
		a.slabs[moved].partialIndex = source.partialIndex
		owner.partial[source.partialIndex] = moved
		owner.partial, owner.arrayCount = owner.partial[:last], owner.arrayCount-len(source.freeOffsets)
		a.deleteSlab(id)
	}
}
