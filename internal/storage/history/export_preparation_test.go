package history

import (
	"fmt"
	"testing"
)

func TestExportCompletesAnEarlierCopyOfTheOpenSegment(t *testing.T) {
	f := newFixture(t, 1, 512)
	usedCount := 0
	// The later rounds append so much that the copy belongs to a sealed segment.
	for round := range 40 {
		f.appendRecords(25)
		f.log.IndexAtNextSync()
		f.saveCheckpoint()
		if f.log.memtable.postingCount > 0 {
			t.Fatalf("%d postings are in no run after IndexAtNextSync", f.log.memtable.postingCount)
		}
		prepared, err := f.log.CopyOpenSegment(f.state, "copy")
		requireNoError(t, err)
		f.appendRecords(round * round / 8)
		f.saveCheckpoint()
		options := f.options
		options.Directory = fmt.Sprint("export", round)
		requireNoError(t, f.log.ExportWithCopy(f.state, options.Directory, prepared))
		if _, err := options.FS.Stat("copy"); prepared != nil && err != nil {
			usedCount++
		}
		requireNoError(t, f.log.VerifyExport(f.state, options.Directory))
		exported, err := Open(options, f.state)
		requireNoError(t, err)
		f.assertLog(exported, f.records, 2)
	}
	if usedCount == 0 || usedCount == 40 {
		t.Fatalf("%d of 40 exports used their copy, expected some but not all", usedCount)
	}
}
