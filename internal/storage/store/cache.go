package store

import (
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

// NewCache returns a cache that holds up to sizeBytes.
func NewCache(sizeBytes int64) *Cache { return &Cache{blocks: pebble.NewCache(sizeBytes)} }

// Close closes the stores that are still open, as after a fatal error, and frees the cache's memory.
// No call on those stores may be in progress.
func (c *Cache) Close() {
	for store := range c.stores.Range {
		// The error can only report snapshots that the stopped node left open.
		_ = store.(*Store).Close()
	}
	c.blocks.Unref()
}
