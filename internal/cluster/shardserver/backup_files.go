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
func VerifyBackupFiles(directory string) (err error) {
	directory, err = filepath.Abs(directory)
	if err != nil {
		return err
	}
	// Opening a store writes to its directory, but to no table.
	linkDirectory, err := os.MkdirTemp("", "meridian-rows-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(linkDirectory)
	storeDirectory := filepath.Join(directory, storeDirectoryName)
	files, err := os.ReadDir(storeDirectory)
	for _, file := range files {
		if source, target := filepath.Join(storeDirectory, file.Name()), filepath.Join(linkDirectory, file.Name()); filepath.Ext(source) == ".sst" {
			err = errors.Join(err, os.Symlink(source, target))
		} else {
			err = errors.Join(err, vfs.Copy(vfs.Default, source, target))
		}
	}
	if err != nil {
		return err
	}
	rows, err := store.Open(store.Options{FS: vfs.Default, Directory: linkDirectory, Deterministic: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	if err := rows.VerifyExport(storeDirectory); err != nil {
		return err
	}
	stored, err := readManifest(rows)
	if err != nil {
		return err
	}
	return history.VerifyFiles(vfs.Default, stored.historyState, filepath.Join(directory, historyDirectoryName))
}
