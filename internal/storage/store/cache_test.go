package store

import (
	"reflect"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSmallCacheHasShardsForEveryProcessorAndKeepsItsSize(t *testing.T) {
	const processorCount, sizeBytes, valueBytes = 2, 4 << 20, 4 << 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	cache := NewCache(sizeBytes)
	t.Cleanup(cache.Close)
	// Pebble has no accessor.
	if shardCount, expectedCount := reflect.ValueOf(cache.blocks).Elem().FieldByName("shards").Len(), pebbleShardsPerProcessor*processorCount; shardCount != expectedCount {
		t.Errorf("the cache has %d shards, expected %d", shardCount, expectedCount)
	}
	store, batch := openStore(t, Options{FS: vfs.NewMem(), Directory: "rows", Cache: cache}), NewBatch()
	for account := range uint64(4 * sizeBytes / valueBytes) {
		batch.Set(makeKey(account), make([]byte, valueBytes))
	}
	requireNoError(t, store.Commit(batch))
	store.Scan(nil, nil, func(_, _ []byte) bool { return true })
	// A shard evicts before it adds, so it may exceed its share by one block.
	if cachedBytes := cache.blocks.Size(); cachedBytes < sizeBytes/2 || cachedBytes > sizeBytes*17/16 {
		t.Errorf("the cache holds %d bytes after a scan of four times its size, expected about %d", cachedBytes, sizeBytes)
	}
}
