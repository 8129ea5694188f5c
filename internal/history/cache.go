package history

import "sync/atomic"

// Cache holds the branch nodes of the runs of a node's logs, so that a lookup reads only a leaf from
// the disk. It is direct-mapped and takes no lock.
type Cache struct {
	slots     []atomic.Pointer[cachedNode]
	lastRunID atomic.Uint64
	// sorters keeps scratch memory between runs. A sync.Pool would lose it to the collector in between.
	sorters [2]atomic.Pointer[postingSorter]
}

type cachedNode struct {
	runID  uint64
	number uint32
	block  [nodeBytes]byte
}

// NewCache returns a cache that grows to about sizeBytes.
func NewCache(sizeBytes int64) *Cache {
	return &Cache{slots: make([]atomic.Pointer[cachedNode], max(1, sizeBytes/nodeBytes))}
}

func (c *Cache) findSlot(runID uint64, number uint32) *atomic.Pointer[cachedNode] {
	return &c.slots[mixKey(runID<<32|uint64(number))>>32%uint64(len(c.slots))]
}

func (c *Cache) takeSorter() *postingSorter {
	for index := range c.sorters {
		if sorter := c.sorters[index].Swap(nil); sorter != nil {
			return sorter
		}
	}
	return new(postingSorter)
}

func (c *Cache) returnSorter(sorter *postingSorter) {
	for index := range c.sorters {
		if c.sorters[index].CompareAndSwap(nil, sorter) {
			return
		}
	}
}
