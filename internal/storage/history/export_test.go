package history

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCopyOfAGrowingExportIgnoresLaterRecords(t *testing.T) {
	f := newFixture(t, 2, 200)
	for f.log.tail.pageNumber%f.log.segments.pagesPerSegment == 0 || len(f.records) < 1500 {
		f.appendRecords(10)
	}
	f.saveCheckpoint()
	state, records := f.state, slices.Clone(f.records)
	requireNoError(t, f.log.ExportForCopying(state, "export"))
	f.appendRecords(3000)
	f.saveCheckpoint()

	options := f.options
	options.Directory = "copy"
	_, err := vfs.Clone(options.FS, options.FS, "export", options.Directory)
	requireNoError(t, err)
	copied, err := Open(options, state)
	requireNoError(t, err)
	f.assertLog(copied, records, 20)
}
