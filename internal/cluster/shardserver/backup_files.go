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
	directory, err = filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	// Opening a store writes to its directory, but to no table.
	linkDirectory, err := os.MkdirTemp("", "meridian-rows-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(linkDirectory)
	storeDirectory := filepath.Join(directory, storeDirectoryName)
	files, err := os.ReadDir(storeDirectory)
	for _, file := range files {
		if source, target := filepath.Join(storeDirectory, file.Name()), filepath.Join(linkDirectory, file.Name()); store.IsTable(source) {
			err = errors.Join(err, os.Symlink(source, target))
		} else {
			err = errors.Join(err, vfs.Copy(vfs.Default, source, target))
		}
	}
	if err != nil {
		return nil, err
	}
	rows, err := store.Open(store.Options{FS: vfs.Default, Directory: linkDirectory, Deterministic: true})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	if verifiesRows {
		if err := rows.VerifyExport(storeDirectory); err != nil {
			return nil, err
		}
	}
	stored, err := readManifest(rows)
	return stored.historyState, err
}
