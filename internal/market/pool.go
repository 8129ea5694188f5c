package market

import "github.com/dovetailforge/meridian/internal/cpucache"

const chunkLength = 1024

// array is a growable array in chunks, so that growth never copies more than one chunk. A pointer to
// an element is valid until the next grow.
type array[T any] struct {
	// firstChunk starts empty and has no indirection, because most books are small.
	firstChunk  []T
	laterChunks []*[chunkLength]T
	length      uint32
}

func (a *array[T]) at(index uint32) *T {
	if index < chunkLength {
		return &a.firstChunk[index]
	}
	return &a.laterChunks[index/chunkLength-1][index%chunkLength]
}

// grow adds an element, whose value is unspecified, and returns its index.
func (a *array[T]) grow() uint32 {
	switch {
	case int(a.length) < len(a.firstChunk)+len(a.laterChunks)*chunkLength:
	case a.length < chunkLength:
		var zero T
		a.firstChunk = append(a.firstChunk, zero)
	default:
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
	free []uint32
}

// allocate returns the index of an unused record, whose value is unspecified.
func (p *pool[T]) allocate() uint32 {
	if last := len(p.free) - 1; last >= 0 {
		index := p.free[last]
		p.free = p.free[:last]
		return index
	}
	if p.length == noIndex {
		p.grow()
	}
	return p.grow()
}

func (p *pool[T]) release(index uint32) { p.free = append(p.free, index) }

// warmRecord starts to load the record at index, if there is memory for one, into the CPU cache.
func (p *pool[T]) warmRecord(index uint32) {
	if index == noIndex {
		return
	}
	if int(index) < cap(p.firstChunk) {
		cpucache.PrefetchSlice(p.firstChunk[index : index+1])
	} else if index < p.length {
		cpucache.Prefetch(p.at(index))
	}
}

func (p *pool[T]) warmFreeList() { cpucache.PrefetchCapacity(p.free[max(len(p.free)-1, 0):], 1) }

// warmNextRecord starts to load the record that allocate will return.
func (p *pool[T]) warmNextRecord() {
	if last := len(p.free) - 1; last >= 0 {
		p.warmRecord(p.free[last])
	} else {
		p.warmRecord(p.length)
	}
}
