package gateway

import (
	"math/bits"
	"sync"
)

// A connection keeps no buffer above wire.MaxIdleBufferBytes, but on a busy node the output of a large instance exceeds that in most
// ticks. So buffers are pooled by their size, a power of two, and none is more than twice the output that it grew for.
const minPooledOutputBytes, maxPooledOutputBits = 2 << 10, 21

var outputPools [maxPooledOutputBits + 1]sync.Pool

// growOutput returns output with room for addedBytes more, if that takes a pooled buffer, and otherwise output itself.
// The caller must own output alone.
func growOutput(output []byte, addedBytes int) []byte {
	neededBytes := len(output) + addedBytes
	sizeBits := bits.Len(uint(neededBytes - 1))
	if neededBytes <= max(cap(output), minPooledOutputBytes) || sizeBits > maxPooledOutputBits {
		return output
	}
	var grown []byte
	if pooled, isPooled := outputPools[sizeBits].Get().(*[]byte); isPooled {
		grown = *pooled
	} else {
		grown = make([]byte, 0, 1<<sizeBits)
	}
	grown = append(grown, output...)
	releaseOutput(output)
	return grown
}

// releaseOutput pools output if it has the size of a result of growOutput. Nothing may refer to it afterwards.
func releaseOutput(output []byte) {
	if sizeBits := bits.Len(uint(cap(output))) - 1; cap(output) > minPooledOutputBytes && sizeBits <= maxPooledOutputBits && cap(output) == 1<<sizeBits {
		emptied := output[:0]
		outputPools[sizeBits].Put(&emptied)
	}
}
