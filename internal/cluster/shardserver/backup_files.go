package shardserver

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// VerifyBackupFiles is Backup.Verify for a copy of its files in directory, which it does not change.
func VerifyBackupFiles(directory string) error {
	historyState, err := readBackupHistoryState(directory, true)
	if err != nil {
		return err
	}
	return history.VerifyFiles(vfs.Default, historyState, filepath.Join(directory, historyDirectoryName))
}

// VerifyBackupArchive reads the objects of archive that the files of a Backup in directory need, and returns their size.
func VerifyBackupArchive(directory string, archive history.ObjectStore) (verifiedBytes int64, err error) {
	historyState, err := readBackupHistoryState(directory, false)
	if err != nil {
		return 0, err
	}
	return history.VerifyArchive(vfs.Default, historyState, filepath.Join(directory, historyDirectoryName), archive)
}

// readBackupHistoryState does not change directory. Without verifiesRows, its tables must be known to be intact.
func readBackupHistoryState(directory string, verifiesRows bool) (_ []byte, err error) {
	files, err := newStoreOverlay(filepath.Join(directory, storeDirectoryName))
	if err != nil {
		return nil, err
	}
	rows, err := store.Open(store.Options{FS: files, Directory: overlayDirectory, Deterministic: true})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	if verifiesRows {
		if err := rows.VerifyExport(overlayDirectory); err != nil {
			return nil, err
		}
	}
	stored, err := readManifest(rows)
	return stored.historyState, err
}

// overlayDirectory is the directory of the store in a storeOverlay.
const overlayDirectory = "/" + storeDirectoryName

// storeOverlay is a copy of a store in memory, whose tables are empty files that stand for those in sourceDirectory.
// Opening a store writes to its directory, but to no table.
type storeOverlay struct {
	vfs.FS
	sourceDirectory string
}

func newStoreOverlay(sourceDirectory string) (storeOverlay, error) {
	overlay := storeOverlay{vfs.NewMem(), sourceDirectory}
	entries, err := os.ReadDir(sourceDirectory)
	err = errors.Join(err, overlay.MkdirAll(overlayDirectory, 0o700))
	for _, entry := range entries {
		target := overlay.PathJoin(overlayDirectory, entry.Name())
		if !store.IsTable(entry.Name()) {
			err = errors.Join(err, vfs.CopyAcrossFS(vfs.Default, filepath.Join(sourceDirectory, entry.Name()), overlay.FS, target))
		} else if file, createError := overlay.Create(target, vfs.WriteCategoryUnspecified); createError != nil {
			err = errors.Join(err, createError)
		} else {
			err = errors.Join(err, file.Close())
		}
	}
	return overlay, err
}

// resolvePath returns the file system and the path from which name is read.
func (o storeOverlay) resolvePath(name string) (vfs.FS, string) {
	if store.IsTable(name) {
		return vfs.Default, filepath.Join(o.sourceDirectory, o.PathBase(name))
	}
	return o.FS, name
}

// Open implements vfs.FS.
func (o storeOverlay) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	files, path := o.resolvePath(name)
	return files.Open(path, options...)
}

// Stat implements vfs.FS.
func (o storeOverlay) Stat(name string) (vfs.FileInfo, error) {
	files, path := o.resolvePath(name)
	return files.Stat(path)
}
