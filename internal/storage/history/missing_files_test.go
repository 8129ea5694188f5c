package history

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestMissingOldestSegmentWithAReceiptIsDamage(t *testing.T) {
	for name, isRedundant := range map[string]bool{"not redundant": false, "redundant": true} {
		t.Run(name, func(t *testing.T) {
			f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
			f.options.Archive.IsRedundant = isRedundant
			f.appendRecords(3000)
			f.saveCheckpoint()
			requireNoError(t, errors.Join(f.drainArchive(), f.log.Export(f.state, "export")))
			counts := f.log.archiveProgress.getCounts()
			if counts.droppedCount >= counts.archivedCount || isRedundant != (counts.droppedCount > 0) {
				t.Fatalf("counts %+v, expected a local segment with a receipt, and dropped ones only if the archive is redundant", counts)
			}
			for _, path := range []string{"export", "history"} {
				requireNoError(t, f.options.FS.Remove(path+"/"+makeSegmentName(counts.droppedCount)))
				if err := f.log.VerifyExport(f.state, path); !errors.Is(err, platform.ErrCorrupt) {
					t.Errorf("%s: VerifyExport returned %v, expected ErrCorrupt", path, err)
				}
				f.options.Directory = path
				if _, err := Open(f.options, f.state); !errors.Is(err, platform.ErrCorrupt) {
					t.Errorf("%s: Open returned %v, expected ErrCorrupt", path, err)
				}
			}
			var reported error
			f.log.reportDamage = func(err error) { reported = err }
			f.log.segments.closeFiles(false)
			if err := f.scanAllRecords(); !errors.Is(reported, platform.ErrCorrupt) {
				t.Errorf("the scan returned %v and reported %v, expected ErrCorrupt", err, reported)
			}
		})
	}
}

func TestLogOfAnEarlierReleaseOpensAndRecordsItsDroppedSegments(t *testing.T) {
	f := newDroppingFixture(t, &memoryStore{}, 3000)
	f.node.Kill()
	f.downgradeState()
	f.options.Archive.IsRedundant = false
	f.start()
	f.assertLog(f.log, f.records, 10)
	replicateProposals(f)
	f.saveCheckpoint()
	f.node.PowerOff()
	files := f.node.Disk().Files()
	requireNoError(t, files.Remove("history/"+makeSegmentName(f.log.archiveProgress.droppedCount.Load())))
	if err := VerifyFiles(files, f.state, "history"); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("VerifyFiles returned %v, expected ErrCorrupt", err)
	}
}

func TestWriteToAMissingDirectoryIsCorruption(t *testing.T) {
	for name, recordCount := range map[string]int{"sync": 0, "append": 3000} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 8, 1000)
			recorder := &fatalRecorder{Runtime: f.process}
			f.log.runtime = recorder
			requireNoError(t, f.options.FS.RemoveAll("history"))
			f.appendRecords(recordCount)
			var syncError error
			f.log.Sync(func(_ []byte, err error) { syncError = err })
			f.environment.RunFor(time.Minute)
			if !errors.Is(syncError, platform.ErrCorrupt) || !errors.Is(recorder.err, platform.ErrCorrupt) {
				t.Fatalf("Sync returned %v and the fatal error is %v, expected ErrCorrupt in both", syncError, recorder.err)
			}
		})
	}
}
