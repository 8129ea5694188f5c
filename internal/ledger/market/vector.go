package market

import (
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

// cacheLine is the unit of a vector's memory.
type cacheLine [8]uint64

// allocator holds the memory of all vectors of a market. A book has a dozen vectors, and the garbage collector
// would spend several cache misses on each if it were an object of its own.
type allocator = slab.Allocator[cacheLine]

// vector is a growable array in the memory of an allocator. T has no pointer. The zero value is empty. Slices of
// it and pointers into it are valid until it grows or is released.
type vector[T any] struct {
	memory  *allocator
	address slab.Address
	// length counts elements, and lineCount is the capacity in cache lines.
	length, lineCount int32
}

func (v *vector[T]) getElements() []T {
	if v.lineCount == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(v.memory.GetElement(v.address, 0))), v.length)
}

// setLength leaves the values of added elements unspecified.
func (v *vector[T]) setLength(memory *allocator, length int) {
	const lineBytes = int(unsafe.Sizeof(cacheLine{}))
	var element T
	if lineCount := (length*int(unsafe.Sizeof(element)) + lineBytes - 1) / lineBytes; lineCount > int(v.lineCount) {
		storage := memory.Allocate(max(lineCount, int(v.lineCount)*3/2))
		grown := vector[T]{memory, storage.Address, v.length, storage.Capacity}
		copy(grown.getElements(), v.getElements())
		v.release()
		*v = grown
	}
	v.length = int32(length)
}

func (v *vector[T]) addElement(memory *allocator, element T) {
	v.setLength(memory, int(v.length)+1)
	v.getElements()[v.length-1] = element
}

func (v *vector[T]) removeLastElement() T {
	last := v.getElements()[v.length-1]
	v.length--
	return last
}

// release empties the vector and frees its memory.
func (v *vector[T]) release() {
	if v.lineCount > 0 {
		v.memory.Free(slab.Array{Address: v.address, Capacity: v.lineCount})
	}
	*v = vector[T]{}
}
