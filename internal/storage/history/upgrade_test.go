package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStateOfVersion1IsReplacedBeforeItsLastBlockIsWritten(t *testing.T) {
	f := newFixture(t, 3, 1000)
	for f.appendRecords(500); f.log.tail.pageNumber%2 == 0; {
		f.appendRecords(1)
	}
	f.saveCheckpoint()
	old, err := decodeState(f.state)
	requireNoError(t, err)
	file, err := f.process.FS().OpenReadWrite("history/"+makeSegmentName(old.getSealedCount()), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt(old.heldPage, int64(old.getFilePageCount()%old.pagesPerSegment)*pageBytes)
	requireNoError(t, err)
	// Version 1 ends before the length of heldPage.
	old.heldPage = nil
	f.state = old.encode()
	f.downgradeState()
	f.state = f.state[:len(f.state)-1]
	sealBlock(f.state, 0)

	f.options.ReplaceState = func(encodedState []byte) error {
		f.state = encodedState
		return nil
	}
	f.tearWritesAfterOpen()
	f.assertLog(f.log, f.records, 10)
}
