package store

import (
	"context"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

func TestSlotCopyFollowsCommitsAndReplacesOutdatedRows(t *testing.T) {
	files := vfs.NewMem()
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// commit deletes the rows with an empty value.
	commit := func(s *Store, values map[command.Slot]string) {
		batch := NewBatch()
		for slot, value := range values {
			if key := rows.AppendPrefix(nil, slot, 1); value == "" {
				batch.Delete(key)
			} else {
				batch.Set(key, []byte(value))
			}
		}
		requireSuccess(s.Commit(batch))
	}
	lower, err := Open(Options{FS: files, Directory: "lower", IsBrief: true})
	requireSuccess(err)
	upper, err := Open(Options{FS: files, Directory: "upper"})
	requireSuccess(err)
	commit(lower, map[command.Slot]string{1: "lower", 13: "outdated", rows.ShardSlot: "lower"})
	commit(upper, map[command.Slot]string{1: "outdated", 10: "first", 11: "deleted", 12: "first", rows.ShardSlot: "upper"})
	requireSuccess(files.MkdirAll("copy", 0o700))
	copied, err := upper.CopySlots(context.Background(), command.SlotRange{First: 10, Last: 19}, "copy", nil)
	requireSuccess(err)
	commit(upper, map[command.Slot]string{10: "second", 11: "", 19: "second"})
	commit(upper, map[command.Slot]string{rows.ShardSlot: "upper again"})
	commit(upper, map[command.Slot]string{10: "third"})
	requireSuccess(copied.Stop())
	commit(upper, map[command.Slot]string{12: "late"})
	requireSuccess(lower.IngestSlots(copied))
	requireSuccess(upper.Close())
	requireSuccess(lower.Close())
	lower, err = Open(Options{FS: files, Directory: "lower"})
	requireSuccess(err)
	actual := map[command.Slot]string{}
	lower.Scan(nil, nil, func(key, value []byte) bool {
		actual[command.Slot(key[0])<<8|command.Slot(key[1])] = string(value)
		return true
	})
	if expected := (map[command.Slot]string{1: "lower", 10: "third", 12: "first", 19: "second", rows.ShardSlot: "lower"}); !maps.Equal(actual, expected) {
		t.Errorf("rows %v, expected %v", actual, expected)
	}
	requireSuccess(lower.Close())
}
