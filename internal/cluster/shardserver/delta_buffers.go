package shardserver

import (
	"math/bits"
	"sync"
)

// deltaBufferPools holds, at index n, empty buffers with a capacity of 2^n bytes. Deltas would otherwise be
// two fifths of all that a node allocates.
var deltaBufferPools [bits.UintSize]sync.Pool

// copyDelta returns a copy of data, which the caller may pass to releaseDelta.
func copyDelta(data []byte) []byte {
	sizeClass := bits.Len(uint(len(data)))
	if buffer, isPooled := deltaBufferPools[sizeClass].Get().(*[]byte); isPooled {
		return append(*buffer, data...)
	}
	return append(make([]byte, 0, 1<<sizeClass), data...)
}

func releaseDelta(data []byte) {
	deltaBufferPools[bits.TrailingZeros(uint(cap(data)))].Put(new(data[:0]))
}
