package history

import (
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// Cache holds the branch nodes of the runs of a node's logs, so that a lookup reads only a leaf from
// the disk, and a blockCache. It takes no lock. The logs also share their spare memory through it, and
// must have the same Options.MemtablePostingCount.
type Cache struct {
	slots  []atomic.Pointer[cachedNode]
	blocks blockCache
	// blockReads joins the concurrent reads of one block.
	blockReads singleflight.Group
	lastRunID  atomic.Uint64
	requests   [cachedRequestCount]atomic.Pointer[cachedRequest]
	lastLogID  atomic.Uint64
	sorters    spares[postingSorter]
	memtables  spares[memtable]
}

type cachedNode struct {
	runID  uint64
	number uint32
	block  [nodeBytes]byte
}

// nodeCacheDivisor leaves most of a Cache to its blocks. Filters take 2 bytes for each key, and branches about 0.2.
const nodeCacheDivisor = 5

// NewCache returns a cache that grows to about sizeBytes.
func NewCache(sizeBytes int64) *Cache {
	return &Cache{slots: make([]atomic.Pointer[cachedNode], max(1, sizeBytes/nodeCacheDivisor/nodeBytes)), blocks: newBlockCache(sizeBytes - sizeBytes/nodeCacheDivisor)}
}

func (c *Cache) findSlot(runID uint64, number uint32) *atomic.Pointer[cachedNode] {
	return &c.slots[mixKey(runID<<32|uint64(number))>>32%uint64(len(c.slots))]
}

// spares keeps a few large objects for reuse. A sync.Pool would lose them to the collector in between.
type spares[T any] [3]atomic.Pointer[T]

// take returns a spare, or nil.
func (s *spares[T]) take() *T {
	for index := range s {
		if spare := s[index].Swap(nil); spare != nil {
			return spare
		}
	}
	return nil
}

func (s *spares[T]) put(spare *T) {
	for index := range s {
		if s[index].CompareAndSwap(nil, spare) {
			return
		}
	}
}
