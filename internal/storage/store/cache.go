package store

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Cache holds the decompressed blocks of a node's stores.
type Cache struct {
	blocks *pebble.Cache
	// stores is the set of the open stores that use the cache.
	stores sync.Map
	// compacting identifies the store whose turn it is to compact, or is nil.
	compacting atomic.Pointer[pacedFiles]
}

// Pebble divides a cache into pebbleShardsPerProcessor shards for each processor, each with a lock, but into only 4 if a shard would
// have less than pebbleMinShardBytes. Replicas that load their accounts at the same time, as after a restart, then mostly wait
// for those locks. See journal/design/restart-replay.md.
const (
	pebbleShardsPerProcessor = 4
	pebbleMinShardBytes      = 4 << 20
	// minShardBytes holds several of the largest blocks, which are filters.
	minShardBytes = 512 << 10
)

// NewCache returns a cache that holds up to sizeBytes.
func NewCache(sizeBytes int64) *Cache {
	nominalBytes := getNominalCacheBytes(sizeBytes, runtime.GOMAXPROCS(0))
	blocks := pebble.NewCache(nominalBytes)
	// The reservation is never released, and takes no memory.
	blocks.Reserve(int(nominalBytes - sizeBytes))
	return &Cache{blocks: blocks}
}

// getNominalCacheBytes returns the size, at least sizeBytes, for which Pebble makes the most shards of minShardBytes or more.
func getNominalCacheBytes(sizeBytes int64, processorCount int) int64 {
	shardCount := int64(pebbleShardsPerProcessor * processorCount)
	if sizeBytes < shardCount*minShardBytes {
		return sizeBytes
	}
	return max(sizeBytes, shardCount*pebbleMinShardBytes)
}

// Close closes the stores that are still open, as after a fatal error, and frees the cache's memory.
// No call on those stores may be in progress.
func (c *Cache) Close() {
	for store := range c.stores.Range {
		// The error can only report snapshots that the stopped node left open.
		_ = store.(*Store).Close()
	}
	c.blocks.Unref()
}
