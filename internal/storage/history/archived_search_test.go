package history

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// distantStore reads the objects of a memoryStore, which must not change, after a second.
type distantStore struct{ *memoryStore }

func (s distantStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	time.Sleep(time.Second)
	_, err := io.Copy(output, io.NewSectionReader(bytes.NewReader(s.objects[name]), offset, length))
	return err
}

func TestOldPageTakesFewRoundTripsWithAnEmptyCache(t *testing.T) {
	const limit, maxRoundTripCount = 50, 8
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 16<<10)
	f := replicas[0]
	f.options.Archive.RunNodeBytes, f.options.Archive.RunPartBytes, f.accountCount = 0, 0, 200
	for range 10 {
		for range 4000 {
			f.records = append(f.records, f.makeRecord())
			f.log.Append(f.records[len(f.records)-1])
		}
		requireNoError(t, replicas.drainArchives())
	}
	for _, sample := range f.records[20_000:20_005] {
		synctest.Test(t, func(t *testing.T) {
			f.options.Archive = &Archive{Store: distantStore{store}, MaxConcurrentCallCount: 96}
			replicas.restart(f)
			view, startTime := f.log.NewView(), time.Now()
			defer view.Close()
			listing, err := view.List(Selection{Index: IndexAccount, Key: sample.Actor, Before: GetPosition(sample), Limit: limit, Accept: acceptAll})
			requireNoError(t, err)
			expected := listCommitted(f.records[:slices.Index(f.records, sample)], func(record *meridianv1.TransactionRecord) bool {
				return hasKey(record, IndexAccount, sample.Actor)
			})
			assertEntries(t, "List", listing.Entries, expected[:limit])
			if roundTripCount := int(time.Since(startTime) / time.Second); roundTripCount > maxRoundTripCount {
				t.Errorf("the page took %d round trips, expected at most %d", roundTripCount, maxRoundTripCount)
			}
		})
	}
}
