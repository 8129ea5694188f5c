package history

import "sync/atomic"

const (
	// cachedBlockBytes is the size of a node of an archived run, and of a read of a local run's filter.
	cachedBlockBytes = 16 << 10
	blockCacheWays   = 8
)

// blockCache holds the filters of request IDs and the nodes of archived runs. A miss can cost a read of the archive, so
// it is set-associative, and evicts a block that was not used since the last eviction in its set. It takes no lock.
type blockCache []blockSet

type blockSet struct {
	// tags has the hash of each block's key, so that a lookup loads only the block that matches.
	tags   [blockCacheWays]atomic.Uint32
	blocks [blockCacheWays]atomic.Pointer[cachedBlock]
	hand   atomic.Uint32
}

// blockKey names the block that starts with the node firstNode of the run with the cacheID runID.
type blockKey struct {
	runID     uint64
	firstNode uint32
}

type cachedBlock struct {
	key    blockKey
	isUsed atomic.Bool
	data   []byte
}

func newBlockCache(sizeBytes int64) blockCache {
	return make(blockCache, max(1, sizeBytes/(blockCacheWays*cachedBlockBytes)))
}

func (c blockCache) findSet(key blockKey) (set *blockSet, tag uint32) {
	hash := mixKey(mixKey(key.runID) + uint64(key.firstNode))
	return &c[hash>>32*uint64(len(c))>>32], uint32(hash >> 8)
}

// findBlock returns the data of key, or nil.
func (c blockCache) findBlock(key blockKey) []byte {
	set, tag := c.findSet(key)
	for way := range set.tags {
		if set.tags[way].Load() != tag {
			continue
		}
		if block := set.blocks[way].Load(); block != nil && block.key == key {
			if !block.isUsed.Load() {
				block.isUsed.Store(true)
			}
			return block.data
		}
	}
	return nil
}

// hasFreeWay reports whether addBlock would evict nothing.
func (c blockCache) hasFreeWay(key blockKey) bool {
	set, _ := c.findSet(key)
	return set.findFreeWay() >= 0
}

func (s *blockSet) findFreeWay() int {
	for way := range s.blocks {
		if s.blocks[way].Load() == nil {
			return way
		}
	}
	return -1
}

// chooseWay returns a free way, or else the next whose block was not used since the hand last passed it.
func (s *blockSet) chooseWay() int {
	way := s.findFreeWay()
	for step := 0; way < 0; step++ {
		candidate := int(s.hand.Add(1) % blockCacheWays)
		if block := s.blocks[candidate].Load(); block == nil || !block.isUsed.Swap(false) || step == blockCacheWays {
			way = candidate
		}
	}
	return way
}

// addBlock keeps data, which nobody changes afterwards.
func (c blockCache) addBlock(key blockKey, data []byte) {
	set, tag := c.findSet(key)
	way := set.chooseWay()
	set.blocks[way].Store(&cachedBlock{key: key, data: data})
	set.tags[way].Store(tag)
}

// removeBlock frees the way of key, if the cache has that block.
func (c blockCache) removeBlock(key blockKey) {
	set, _ := c.findSet(key)
	for way := range set.blocks {
		if block := set.blocks[way].Load(); block != nil && block.key == key {
			set.blocks[way].CompareAndSwap(block, nil)
		}
	}
}
