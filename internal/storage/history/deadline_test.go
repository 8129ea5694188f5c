package history

import (
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestExpiredViewReadsNothingFromTheArchive(t *testing.T) {
	store := &memoryStore{}
	f := newDroppingFixture(t, store, 3000)
	view := f.log.NewView()
	defer view.Close()
	view.SetDeadline(f.log.runtime.MonotonicTime() - 1)
	store.getCount = 0
	if err := view.Scan(0, math.MaxInt64, func(Entry) error { return nil }); !errors.Is(err, ErrDeadlineExceeded) || store.getCount != 0 || !f.process.IsAlive() {
		t.Fatalf("error %v after %d reads, expected ErrDeadlineExceeded after none", err, store.getCount)
	}
}

func TestListingsThatEndEarlyHaveEveryRecord(t *testing.T) {
	f := newFixture(t, 3, 700)
	f.appendRecords(7000)
	view := f.log.NewView()
	defer view.Close()
	view.partialDeadline = -1
	listPositions := func(account uint64, mayEndEarly bool) (positions []Position, pageCount int) {
		for before := &MaxPosition; before != nil; pageCount++ {
			listing, err := view.List(Selection{
				Index: IndexAccount, Key: account, Before: *before, Limit: 1000, MayEndEarly: mayEndEarly,
				Accept: func(*meridianv1.TransactionRecord) bool { return true },
			})
			requireNoError(t, err)
			for _, entry := range listing.Entries {
				positions = append(positions, entry.Position)
			}
			before = listing.Next
		}
		return positions, pageCount
	}
	for _, record := range f.records[:10] {
		expected, wholePageCount := listPositions(record.Actor, false)
		if positions, pageCount := listPositions(record.Actor, true); !slices.Equal(positions, expected) || len(expected) > 0 && pageCount <= wholePageCount {
			t.Fatalf("%d records in %d pages, expected %d in more than %d", len(positions), pageCount, len(expected), wholePageCount)
		}
	}
}

func TestScanWithALoweredEndHasEveryRecordUpToIt(t *testing.T) {
	f := newFixture(t, 4, 700)
	f.appendRecords(7000)
	view := f.log.NewView()
	defer view.Close()
	var expectedCount, count int
	requireNoError(t, view.Scan(0, math.MaxInt64, func(Entry) error { expectedCount++; return nil }))
	for after := int64(0); after != math.MaxInt64; {
		through, timestamps := int64(math.MaxInt64), []int64{}
		requireNoError(t, view.ScanUntil(after, &through, func(entry Entry) error {
			if timestamps = append(timestamps, entry.Timestamp); len(timestamps) == 20 {
				through = slices.Max(timestamps)
			}
			return nil
		}))
		count, after = count+len(timestamps), through
	}
	if count != expectedCount {
		t.Fatalf("the scans visited %d records, expected %d", count, expectedCount)
	}
}

// slowStore answers each read after latency.
type slowStore struct {
	ObjectStore
	latency time.Duration
}

func (s slowStore) ReadObject(string, int64, int64, io.Writer) error {
	time.Sleep(s.latency)
	return nil
}

func TestReadsWaitForABusyArchiveButNotForAnUnresponsiveOne(t *testing.T) {
	const readCount = 2 * MaxArchiveReadCount
	for latency, expectedFailureCount := range map[time.Duration]int32{40 * time.Millisecond: 0, time.Minute: readCount - MaxArchiveReadCount} {
		synctest.Test(t, func(t *testing.T) {
			archive := &Archive{Store: slowStore{latency: latency}}
			var reads sync.WaitGroup
			var failureCount atomic.Int32
			for range readCount {
				reads.Go(func() {
					if err := archive.runReads(1, func(int) error { return archive.readObject("", nil, 0) }); errors.Is(err, ErrArchiveUnavailable) {
						failureCount.Add(1)
					}
				})
			}
			time.Sleep(2 * time.Second)
			if count := failureCount.Load(); count != expectedFailureCount {
				t.Errorf("%d reads failed with a latency of %v, expected %d", count, latency, expectedFailureCount)
			}
			reads.Wait()
		})
	}
}
