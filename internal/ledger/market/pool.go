package market

import "github.com/dovetailforge/meridian/internal/base/memory/cpucache"

const chunkLength = 1024

// array is a growable array in chunks, so that growth never copies more than one chunk. A pointer to
// an element is valid until the next grow.
type array[T any] struct {
	// firstChunk starts empty, because most books are small.
	firstChunk  vector[T]
	laterChunks []*[chunkLength]T
	length      uint32
}

func (a *array[T]) at(index uint32) *T {
	if index < chunkLength {
		return &a.firstChunk.getElements()[index]
	}
	return &a.laterChunks[index/chunkLength-1][index%chunkLength]
}

// grow adds an element, whose value is unspecified, and returns its index.
func (a *array[T]) grow(memory *allocator) uint32 {
	switch {
	case a.length < chunkLength:
		// The additional element is the one that prefetchNextRecord loads.
		a.firstChunk.setLength(memory, min(int(a.length)+2, chunkLength))
	case int(a.length) == (1+len(a.laterChunks))*chunkLength:
		a.laterChunks = append(a.laterChunks, new([chunkLength]T))
	}
	a.length++
	return a.length - 1
}

// noIndex is the nil reference of a pool.
const noIndex = 0

// pool allocates records that refer to each other by index, so that the garbage collector does not
// scan them. Indexes differ between replicas and must never influence a result.
type pool[T any] struct {
	array[T]
	free vector[uint32]
}

// allocate returns the index of an unused record, whose value is unspecified.
func (p *pool[T]) allocate(memory *allocator) uint32 {
	if p.free.length > 0 {
		return p.free.removeLastElement()
	}
	if p.length == noIndex {
		p.grow(memory)
	}
	return p.grow(memory)
}

func (p *pool[T]) release(memory *allocator, index uint32) { p.free.addElement(memory, index) }

// prefetchRecord starts to load the record at index, if there is one, into the CPU cache.
func (p *pool[T]) prefetchRecord(index uint32) {
	if index != noIndex && index < max(p.length, uint32(p.firstChunk.length)) {
		cpucache.Prefetch(p.at(index))
	}
}

func (p *pool[T]) prefetchFreeList() {
	cpucache.PrefetchSlice(p.free.getElements()[max(p.free.length-1, 0):])
}

// prefetchNextRecord starts to load the record that allocate will return.
func (p *pool[T]) prefetchNextRecord() {
	if last := int(p.free.length) - 1; last >= 0 {
		p.prefetchRecord(p.free.getElements()[last])
	} else {
		p.prefetchRecord(p.length)
	}
}
