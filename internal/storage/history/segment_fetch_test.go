package history

import (
	"errors"
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Earlier releases did not record which segments they had deleted on purpose.
func TestOldestSegmentThatWasLostBeforeTheUpgradeIsFetchedFromTheArchive(t *testing.T) {
	store := &memoryStore{objects: map[string][]byte{}}
	f := newArchivedFixture(t, store)
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	names, err := f.log.directory.listNames()
	requireNoError(t, err)
	for _, name := range names {
		if _, suffix := parseFileName(name); suffix == dropMarkerSuffix || name == makeSegmentName(0) {
			requireNoError(t, f.options.FS.Remove("history/"+name))
		}
	}
	f.node.Kill()
	f.options.Archive = &Archive{Store: store}
	f.start()
	requireNoError(t, errors.Join(f.drainArchive(), f.log.Export(f.state, "export")))
	if names, err = f.options.FS.List("export"); err != nil || !slices.Contains(names, makeSegmentName(0)) {
		t.Fatalf("the export has %v with error %v, expected segment 0", names, err)
	}
	f.node.PowerOff()
	f.options.Archive = nil
	f.start()
	f.assertLog(f.log, f.records, 10)
	requireNoError(t, f.options.FS.Remove("history/"+makeSegmentName(0)))
	if err := VerifyFiles(f.options.FS, f.state, "history"); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("VerifyFiles returned %v without segment 0, expected ErrCorrupt", err)
	}
}

func TestDroppedSegmentsAreFetchedOnlyIfTheyFitAndAreIntact(t *testing.T) {
	store := &memoryStore{}
	f := newDroppingFixture(t, store, 3000)
	droppedCount := f.log.archiveProgress.droppedCount.Load()
	expectDroppedCount := func(expected uint64) {
		t.Helper()
		if actual := f.log.archiveProgress.droppedCount.Load(); actual != expected {
			t.Fatalf("%d segments are dropped, expected %d", actual, expected)
		}
	}
	f.options.Archive.IsRedundant = false
	f.node.Disk().LimitSpace("history", minFreeBytesAfterFetch)
	requireNoError(t, f.drainArchive())
	expectDroppedCount(droppedCount)

	f.node.Disk().LimitSpace("history", 4*minFreeBytesAfterFetch)
	digest, err := f.log.directory.readReceipt(1)
	requireNoError(t, err)
	object := store.objects[makeObjectName(1, digest)]
	object[0] ^= 1
	if err := f.drainArchive(); err == nil || errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("a damaged object gave %v, expected an error other than ErrCorrupt", err)
	}
	expectDroppedCount(2)

	object[0] ^= 1
	requireNoError(t, f.drainArchive())
	expectDroppedCount(0)
	clear(store.objects)
	f.assertLog(f.log, f.records, 10)
}
