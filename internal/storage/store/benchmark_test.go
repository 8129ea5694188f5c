package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The shape of one shard of the peak workload on one machine.
const (
	storedAccountCount = 330_000
	activeAccountCount = 30_000
	valueBytes         = 1000
)

func commitAccounts(b *testing.B, store *Store, first, count uint64) {
	batch, value, random := NewBatch(), make([]byte, valueBytes), rand.NewChaCha8([32]byte{byte(first), byte(rand.Uint32())})
	for account := first; account < first+count; account++ {
		_, _ = random.Read(value)
		batch.Set(makeKey(account), value)
	}
	requireNoError(b, store.Commit(batch))
	for store.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Millisecond)
	}
}

func getWrittenBytes(store *Store) float64 {
	total := store.database.Metrics().Total()
	return float64(total.TableBytesIngested + total.TableBytesCompacted)
}

func importAccounts(b *testing.B) *Store {
	cache := NewCache(16 << 20)
	b.Cleanup(cache.Close)
	store := openStore(b, Options{FS: vfs.Default, Directory: b.TempDir(), Cache: cache})
	for first := uint64(0); first < storedAccountCount; first += activeAccountCount {
		commitAccounts(b, store, first, activeAccountCount)
	}
	return store
}

// BenchmarkCheckpoint rewrites the active accounts, of which a tenth is replaced each time. Its time
// includes the compactions.
func BenchmarkCheckpoint(b *testing.B) {
	store := importAccounts(b)
	importBytes := getWrittenBytes(store)
	for first := uint64(0); b.Loop(); first += activeAccountCount / 10 {
		commitAccounts(b, store, first%(storedAccountCount-activeAccountCount), activeAccountCount)
	}
	b.ReportMetric(importBytes/(storedAccountCount*valueBytes), "import-amplification")
	b.ReportMetric((getWrittenBytes(store)-importBytes)/float64(b.N*activeAccountCount*valueBytes), "write-amplification")
	b.ReportMetric(float64(store.DiskBytes())/(storedAccountCount*valueBytes), "space-amplification")
}

func BenchmarkGet(b *testing.B) {
	store := importAccounts(b)
	for name, first := range map[string]uint64{"Stored": 0, "Absent": storedAccountCount} {
		b.Run(name, func(b *testing.B) {
			var value []byte
			for b.Loop() {
				value, _ = store.Get(makeKey(first+rand.Uint64N(storedAccountCount)), value[:0])
			}
		})
	}
}
