package history

import (
	"bytes"
	"errors"
	"io"
	"math"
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

func TestPageHasItsLocalRecordsWhileTheArchiveIsDown(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 16<<10)
	f := replicas[0]
	replicas.grow(5, 400)
	partialCount := 0
	for _, sample := range f.records[len(f.records)-20:] {
		replicas.restart(f)
		view := f.log.NewView()
		selection := Selection{Index: IndexAccount, Key: sample.Actor, Before: MaxPosition, Limit: math.MaxInt, MayEndEarly: true, Accept: acceptAll}
		store.isDown = true
		local, err := view.List(selection)
		if err == nil {
			partialCount, selection.Before = partialCount+1, *local.Next
			_, err = view.List(selection)
		}
		if !errors.Is(err, ErrArchiveUnavailable) {
			t.Fatalf("a page without a local record returned %v, expected ErrArchiveUnavailable", err)
		}
		store.isDown = false
		rest, err := view.List(selection)
		requireNoError(t, err)
		if selection.Before == MaxPosition {
			local.Entries = nil
		}
		assertEntries(t, "List", append(local.Entries, rest.Entries...), listCommitted(f.records, func(record *meridianv1.TransactionRecord) bool {
			return hasKey(record, IndexAccount, sample.Actor)
		}))
		view.Close()
	}
	if partialCount < 10 {
		t.Errorf("%d of 20 accounts got their local records, expected at least 10", partialCount)
	}
}

func TestPageSkipsNoLocalRecordIfTheArchiveFailsAfterThePartialDeadline(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 16<<10)
	f := replicas[0]
	replicas.grow(5, 400)
	partialCount := 0
	for index := len(f.records) - 20; index < len(f.records); index++ {
		replicas.restart(f)
		view, sample := f.log.NewView(), f.records[index]
		view.partialDeadline, store.isDown = -1, true
		before := &Position{Timestamp: GetPosition(sample).Timestamp + 1}
		expected := listCommitted(f.records, func(record *meridianv1.TransactionRecord) bool {
			return hasKey(record, IndexAccount, sample.Actor) && GetPosition(record).Compare(*before) < 0
		})
		var entries []Entry
		for before != nil {
			listing, err := view.List(Selection{Index: IndexAccount, Key: sample.Actor, Before: *before, Limit: math.MaxInt, MayEndEarly: true, Accept: acceptAll})
			if errors.Is(err, ErrArchiveUnavailable) && store.isDown {
				store.isDown, partialCount = false, partialCount+min(len(entries), 1)
				continue
			}
			requireNoError(t, err)
			entries, before = append(entries, listing.Entries...), listing.Next
		}
		assertEntries(t, "List", entries, expected)
		view.Close()
	}
	if partialCount < 10 {
		t.Errorf("%d of 20 accounts got records during the outage, expected at least 10", partialCount)
	}
}
