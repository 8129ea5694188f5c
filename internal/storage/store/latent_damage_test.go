package store

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestDamageInASnapshotOrACompactionIsNotFatal(t *testing.T) {
	for name, findDamage := range map[string]func(store *Store){
		"snapshot": func(store *Store) {
			snapshot := store.NewSnapshot()
			defer snapshot.Close()
			defer func() {
				if _, isReadFailure := recover().(ReadFailure); !isReadFailure {
					t.Error("the scan returned, expected a panic with a ReadFailure")
				}
			}()
			snapshot.Scan(nil, nil, func(_, _ []byte) bool { return true })
		},
		"compaction": func(store *Store) { _ = store.database.Compact(context.Background(), nil, []byte{0xff}, false) },
	} {
		files, reported := vfs.NewMem(), make(chan error, 100)
		options := Options{FS: files, Directory: "rows", Deterministic: true}
		requireNoError(t, createFilledStore(t, options).Close())
		damageTable(t, files, "rows")
		options.Fatal, options.ReportDamage = func(err error) { t.Errorf("%s: fatal error %v", name, err) }, func(err error) { reported <- err }
		store, err := Open(options)
		requireNoError(t, err)
		findDamage(store)
		requireNoError(t, store.Close())
		if len(reported) == 0 || !errors.Is(<-reported, platform.ErrCorrupt) {
			t.Errorf("%s: no damage was reported, expected ErrCorrupt", name)
		}
	}
}

func TestCompactionReportsAMissingTableAsDamage(t *testing.T) {
	files, reported := vfs.NewMem(), make(chan error, 100)
	store := createFilledStore(t, Options{FS: files, Directory: "rows", Deterministic: true, ReportDamage: func(err error) { reported <- err }})
	path, _ := findLatestFile(t, files, "rows", "0")
	requireNoError(t, files.Remove(path))
	err := store.database.Compact(context.Background(), nil, []byte{0xff}, false)
	if requireNoError(t, store.Close()); len(reported) == 0 {
		t.Fatalf("the compaction returned %v and reported nothing, expected damage", err)
	}
}
