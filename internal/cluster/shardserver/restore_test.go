package shardserver

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

func TestRestoreReplacesLostRows(t *testing.T) {
	key := []byte("restored row")
	requireNoError := func(t *testing.T, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	useStore := func(t *testing.T, directory string, use func(*store.Store)) {
		rows, err := store.Open(store.Options{FS: vfs.Default, Directory: directory})
		requireNoError(t, err)
		use(rows)
		requireNoError(t, rows.Close())
	}
	for name, replaceRows := range map[string]func(t *testing.T, directory string){
		"no directory":    func(*testing.T, string) {},
		"empty directory": func(t *testing.T, directory string) { requireNoError(t, vfs.Default.MkdirAll(directory, 0o700)) },
		"empty store":     func(t *testing.T, directory string) { useStore(t, directory, func(*store.Store) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			rowsDirectory := filepath.Join(directory, storeDirectoryName)
			copyBackup := func(outputDirectory string) error {
				useStore(t, filepath.Join(outputDirectory, storeDirectoryName), func(rows *store.Store) {
					batch := store.NewBatch()
					batch.Set(key, key)
					requireNoError(t, rows.Commit(batch))
				})
				return nil
			}
			errNoBackup := errors.New("the backup is missing")
			restoreWithoutBackup := func() error {
				return Restore(vfs.Default, directory, RestoreOrigin{}, func(string) error { return errNoBackup })
			}
			if err := restoreWithoutBackup(); !errors.Is(err, errNoBackup) || errors.Is(err, platform.ErrCorrupt) {
				t.Fatalf("first restore without a backup: error %v, expected only %v", err, errNoBackup)
			}
			requireNoError(t, Restore(vfs.Default, directory, RestoreOrigin{}, copyBackup))
			requireNoError(t, restoreWithoutBackup())

			requireNoError(t, vfs.Default.RemoveAll(rowsDirectory))
			replaceRows(t, rowsDirectory)
			if err := restoreWithoutBackup(); !errors.Is(err, platform.ErrCorrupt) {
				t.Fatalf("lost rows without a backup: error %v, expected %v", err, platform.ErrCorrupt)
			}
			requireNoError(t, Restore(vfs.Default, directory, RestoreOrigin{}, copyBackup))
			useStore(t, rowsDirectory, func(rows *store.Store) {
				if _, isFound := rows.Get(key, nil); !isFound {
					t.Errorf("row %q is missing after the second restore", key)
				}
			})
		})
	}
}
