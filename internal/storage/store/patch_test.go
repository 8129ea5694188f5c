package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func concatenatePatch(buffer, stored, patch []byte) ([]byte, error) {
	return append(append(buffer, stored...), patch...), nil
}

func TestPatchIsMergedOnceIntoTheStoreAndItsSlotCopy(t *testing.T) {
	fs := vfs.NewMem()
	source, target := openStore(t, Options{FS: fs, Directory: "source"}), openStore(t, Options{FS: fs, Directory: "target"})
	batch := NewBatch()
	batch.Set(makeKey(1), []byte("stored"))
	requireNoError(t, source.Commit(batch))
	requireNoError(t, fs.MkdirAll("copy", 0o700))
	slotCopy, err := source.CopySlots(t.Context(), command.SlotRange{Last: command.SlotCount - 1}, "copy", nil)
	requireNoError(t, err)
	batch.Patch(makeKey(1), []byte(" and patched"), concatenatePatch)
	batch.Set(makeKey(2), []byte("set"))
	requireNoError(t, errors.Join(source.Commit(batch), slotCopy.Stop(), target.IngestSlots(slotCopy)))
	for _, store := range []*Store{source, target} {
		assertRows(t, store, map[string]string{string(makeKey(1)): "stored and patched", string(makeKey(2)): "set"})
	}
	batch.Patch(makeKey(3), nil, concatenatePatch)
	if err := source.Commit(batch); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("the patch of a missing row gave error %v, expected platform.ErrCorrupt", err)
	}
}
