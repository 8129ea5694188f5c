package history

import (
	"math"
	"slices"
	"testing"
)

func TestOpenDoesNotNeedTheArchive(t *testing.T) {
	store := &memoryStore{}
	f := newDroppingFixture(t, store, 3000)
	for range 10 {
		f.appendRecords(300)
		f.saveCheckpoint()
		requireNoError(t, f.drainArchive())
		f.node.PowerOff()
		f.options.Archive.logs.Clear()
		store.isDown = true
		f.start()
		store.isDown = false
		f.assertLog(f.log, f.records, 5)
	}
}

// Earlier versions dropped segments that no run covered.
func TestOpenWaitsForSegmentsThatAreOnlyInTheArchive(t *testing.T) {
	store := &memoryStore{objects: map[string][]byte{}}
	f := newFixture(t, 8, 1<<20)
	f.node.Kill()
	retryCount := 0
	f.options.Archive = &Archive{Store: store, WaitBeforeRetry: func(error) bool {
		retryCount++
		store.isDown = retryCount < 3
		return true
	}}
	f.start()
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	f.node.Kill()
	requireNoError(t, f.node.Disk().Files().Remove("history/"+makeSegmentName(0)))
	// Only an earlier release leaves such a directory.
	f.downgradeState()
	store.isDown = true
	if f.start(); retryCount != 3 {
		t.Fatalf("Open retried %d times, expected 3", retryCount)
	}
	f.assertLog(f.log, f.records, 5)
}

// listMaxTimestamps returns the maxTimestamp of each complete page.
func listMaxTimestamps(t *testing.T, view *View) (timestamps []int64) {
	reader := view.newPageReader(ioChunkBytes)
	defer reader.release()
	for number := range view.pageCount {
		current, err := reader.readPage(number)
		requireNoError(t, err)
		timestamps = append(timestamps, current.maxTimestamp)
	}
	return timestamps
}

func TestSearchOfLocalPagesDoesNotNeedTheArchive(t *testing.T) {
	store := &memoryStore{}
	f := newDroppingFixture(t, store, 10_000)
	view := f.log.NewView()
	defer view.Close()
	timestamps := listMaxTimestamps(t, view)
	store.isDown = true
	for _, timestamp := range timestamps[len(timestamps)-2*int(f.log.segments.pagesPerSegment):] {
		requireNoError(t, view.Scan(timestamp, math.MaxInt64, func(Entry) error { return nil }))
	}
}

func TestSearchOfTheArchiveTakesFewReadsAndIsRemembered(t *testing.T) {
	store := &memoryStore{}
	f := newDroppingFixture(t, store, 40_000)
	view := f.log.NewView()
	defer view.Close()
	timestamps := listMaxTimestamps(t, view)
	for attempt := range 300 {
		timestamp := timestamps[f.random.IntN(len(timestamps)-1)] - int64(attempt%2)
		expected := slices.IndexFunc(timestamps, func(maxTimestamp int64) bool { return maxTimestamp > timestamp })
		for _, maxGetCount := range []int{10, 0} {
			store.getCount = 0
			number, err := view.findPageAfter(timestamp)
			if err != nil || number != uint64(expected) || store.getCount > maxGetCount {
				t.Fatalf("page %d with error %v after %d reads, expected page %d after at most %d", number, err, store.getCount, expected, maxGetCount)
			}
		}
	}
}
