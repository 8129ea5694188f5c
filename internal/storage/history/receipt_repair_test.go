package history

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestDamagedReceiptsAreRepairedAfterAnOpen(t *testing.T) {
	store := &memoryStore{}
	f := newDroppingFixture(t, store, 3000)
	// Another shard has a segment with the same number.
	store.objects[makeObjectName(0, slices.Repeat([]byte{1}, 32))] = []byte("other")
	f.options.Archive.ListObjectNames = func(string) ([]string, error) { return slices.Sorted(maps.Keys(store.objects)), nil }
	localNumber, disk := f.log.archiveProgress.archivedCount.Load()-1, f.node.Disk()
	restartWith := func(damage func() error) {
		f.node.Kill()
		f.options.Archive.logs.Clear()
		requireNoError(t, damage())
		f.start()
	}
	emptyReceipt := func(number uint64) error {
		return directory{fs: disk.Files(), path: "history"}.writeFile(makeReceiptName(number), strings.NewReader(""))
	}
	restartWith(func() error {
		return errors.Join(disk.FlipBit("history/"+makeReceiptName(0), 20), disk.FlipBit("history/"+makeReceiptName(1), 0), emptyReceipt(localNumber))
	})
	requireNoError(t, f.drainArchive())
	requireNoError(t, f.log.VerifyExport(f.state, "history"))
	f.assertLog(f.log, f.records, 10)

	restartWith(func() error { return emptyReceipt(0) })
	var reported error
	f.log.reportDamage = func(err error) { reported = err }
	if err := f.drainArchive(); !errors.Is(reported, platform.ErrCorrupt) {
		t.Fatalf("an empty receipt without its segment returned %v and reported %v, expected ErrCorrupt", err, reported)
	}
	requireNoError(t, f.drainArchive())
}

func TestEmptyListingDoesNotEndTheRepairOfAReceipt(t *testing.T) {
	store := &memoryStore{}
	f := newDroppingFixture(t, store, 3000)
	f.node.Kill()
	f.options.Archive.logs.Clear()
	requireNoError(t, f.node.Disk().FlipBit("history/"+makeReceiptName(0), 20))
	f.start()
	reported := f.recordDamage()
	f.options.Archive.ListObjectNames = func(string) ([]string, error) { return nil, nil }
	if err := f.drainArchive(); !errors.Is(err, ErrArchiveUnavailable) || *reported != nil {
		t.Fatalf("an empty listing returned %v and reported %v, expected only ErrArchiveUnavailable", err, *reported)
	}
	f.options.Archive.ListObjectNames = func(string) ([]string, error) { return slices.Sorted(maps.Keys(store.objects)), nil }
	requireNoError(t, errors.Join(f.drainArchive(), f.log.VerifyExport(f.state, "history")))
}
