package history

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// archiveAsEarlierRelease fills and archives a log, and stops it with a state that has no archive manifest.
func (f *fixture) archiveAsEarlierRelease() {
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(f.t, f.drainArchive())
	f.node.Kill()
	f.downgradeState()
	f.options.Archive = &Archive{Store: f.options.Archive.Store}
}

// loseOldestSegment is archiveAsEarlierRelease, and then deletes segment 0.
func (f *fixture) loseOldestSegment() {
	f.archiveAsEarlierRelease()
	requireNoError(f.t, f.node.Disk().Files().Remove("history/"+makeSegmentName(0)))
}

func TestOldestSegmentThatWasLostBeforeTheUpgradeIsFetchedFromTheArchive(t *testing.T) {
	f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
	f.loseOldestSegment()
	f.start()
	requireNoError(t, errors.Join(f.drainArchive(), f.log.Export(f.state, "export")))
	if names, err := f.options.FS.List("export"); err != nil || !slices.Contains(names, makeSegmentName(0)) {
		t.Fatalf("the export has %v with error %v, expected segment 0", names, err)
	}
	f.node.PowerOff()
	f.options.Archive = nil
	f.start()
	f.assertLog(f.log, f.records, 10)
	replicateProposals(f)
	f.saveCheckpoint()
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

func (s *memoryStore) flipBitInEachObject() {
	for _, object := range s.objects {
		object[pageBytes] ^= 1
	}
}

func TestOpenThatNeedsADamagedObjectReportsDamageUnlessTheArchiveIsRedundant(t *testing.T) {
	for _, testCase := range []struct{ isRedundant, isDown, isCorrupt bool }{{isCorrupt: true}, {isRedundant: true}, {isDown: true}} {
		store := &memoryStore{objects: map[string][]byte{}}
		// No run covers segment 0, so the open reads it.
		f := newFixture(t, 8, 1<<20)
		f.node.Kill()
		f.options.Archive = &Archive{Store: store}
		f.start()
		f.loseOldestSegment()
		store.flipBitInEachObject()
		hasWaited, process := false, f.node.Start()
		store.isDown, f.options.FS, f.options.Runtime = testCase.isDown, process.FS(), process
		f.options.Archive = &Archive{Store: store, IsRedundant: testCase.isRedundant, WaitBeforeRetry: func(error) bool {
			hasWaited = true
			return false
		}}
		_, err := Open(f.options, f.state)
		if errors.Is(err, platform.ErrCorrupt) != testCase.isCorrupt || hasWaited == testCase.isCorrupt {
			t.Errorf("%+v: Open returned %v with hasWaited %t, expected ErrCorrupt without a wait only if isCorrupt", testCase, err, hasWaited)
		}
	}
}

func TestCheckpointAfterAnOpenFromTheArchiveOpensWithoutIt(t *testing.T) {
	f := newFixture(t, 8, 1<<20)
	f.node.Kill()
	f.options.Archive = &Archive{Store: &memoryStore{objects: map[string][]byte{}}}
	f.start()
	f.loseOldestSegment()
	f.start()
	f.saveCheckpoint()
	requireNoError(t, f.log.Export(f.state, "export"))
	options := f.options
	options.Directory, options.Archive = "export", nil
	_, err := Open(options, f.state)
	requireNoError(t, err)
	f.node.PowerOff()
	f.start()
	f.assertLog(f.log, f.records, 10)
}

// truncatedStore reports each object as truncated.
type truncatedStore struct{ ObjectStore }

func (truncatedStore) ReadObject(string, int64, int64, io.Writer) error { return ErrTruncatedObject }

func TestOpenThatNeedsATruncatedObjectReportsDamage(t *testing.T) {
	f := newFixture(t, 8, 1<<20)
	f.node.Kill()
	f.options.Archive = &Archive{Store: &memoryStore{objects: map[string][]byte{}}}
	f.start()
	f.loseOldestSegment()
	process := f.node.Start()
	f.options.FS, f.options.Runtime = process.FS(), process
	f.options.Archive = &Archive{Store: truncatedStore{}, WaitBeforeRetry: func(err error) bool {
		t.Errorf("Open waits after %v, expected no wait", err)
		return false
	}}
	if _, err := Open(f.options, f.state); !errors.Is(err, platform.ErrCorrupt) {
		t.Errorf("Open returned %v, expected ErrCorrupt", err)
	}
}
