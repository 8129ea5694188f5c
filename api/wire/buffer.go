package wire

import "sync"

// ResetBuffer returns buffer emptied for reuse, or nil if it is too large to keep.
func ResetBuffer(buffer []byte) []byte {
	if cap(buffer) > MaxIdleBufferBytes {
		return nil
	}
	return buffer[:0]
}

// Buffer is scratch space from a pool. Unlike a buffer of one connection among thousands, it is usually in the CPU's cache.
type Buffer struct{ Bytes []byte }

var bufferPool = sync.Pool{New: func() any { return &Buffer{} }}

// GetBuffer returns an empty buffer.
func GetBuffer() *Buffer { return bufferPool.Get().(*Buffer) }

// Release returns the buffer to the pool.
func (b *Buffer) Release() {
	b.Bytes = ResetBuffer(b.Bytes)
	bufferPool.Put(b)
}
