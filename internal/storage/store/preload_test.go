package store

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	repeatedCheckpointCount = 4
	repeatedRowCount        = 1000
	repeatedValueBytes      = 1000
)

// reopenWithRepeatedRows returns a new Store on checkpoints that all hold the same keys, and a function that
// returns the number of reads of each table since its last call.
func reopenWithRepeatedRows(t *testing.T) (store *Store, takeReadCounts func() map[string]int) {
	var mutex sync.Mutex
	readCounts := map[string]int{}
	options := Options{Directory: "rows", Deterministic: true, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			readCounts[operation.Path]++
		}
		return nil
	}))}
	store, err := Open(options)
	requireNoError(t, err)
	for checkpoint := range byte(repeatedCheckpointCount) {
		batch := NewBatch()
		for account := range uint64(repeatedRowCount) {
			batch.Set(makeKey(account), bytes.Repeat([]byte{checkpoint}, repeatedValueBytes))
		}
		requireNoError(t, store.Commit(batch))
	}
	requireNoError(t, store.Close())
	return openStore(t, options), func() map[string]int {
		mutex.Lock()
		defer mutex.Unlock()
		defer clear(readCounts)
		return maps.Clone(readCounts)
	}
}

func TestGetAfterOpenReadsOnlyNewestTable(t *testing.T) {
	store, takeReadCounts := reopenWithRepeatedRows(t)
	takeReadCounts()
	expected := append([]byte("prefix"), bytes.Repeat([]byte{repeatedCheckpointCount - 1}, repeatedValueBytes)...)
	if value, found := store.Get(makeKey(7), []byte("prefix")); !found || !bytes.Equal(value, expected) {
		t.Errorf("Get returned %x and %t, expected %x", value, found, expected)
	}
	if readCounts := takeReadCounts(); len(readCounts) != 1 {
		t.Errorf("read counts %v, expected one table", readCounts)
	}
	if value, found := store.Get(makeKey(repeatedRowCount), nil); found {
		t.Errorf("Get of an absent key returned %x", value)
	}
}

func TestPreloadReadsNewestTablesUpToLimit(t *testing.T) {
	store, takeReadCounts := reopenWithRepeatedRows(t)
	store.options.Deterministic = false
	store.PreloadNewestTables(1 << 30)
	paths := slices.Sorted(maps.Keys(takeReadCounts()))
	// The first checkpoint overlaps nothing, so it is not in L0.
	if len(paths) != repeatedCheckpointCount-1 {
		t.Fatalf("read %v, expected %d tables", paths, repeatedCheckpointCount-1)
	}
	store.PreloadNewestTables(repeatedRowCount * repeatedValueBytes * 5 / 4)
	if readCounts := takeReadCounts(); len(readCounts) != 2 || readCounts[paths[2]] < 2 || readCounts[paths[1]] != 1 {
		t.Errorf("read counts %v, expected all of %s and one read of %s", readCounts, paths[2], paths[1])
	}
}
