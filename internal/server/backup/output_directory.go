package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/diskio/directories"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

func verifyOutputDirectory(path string, allowedNames ...string) error {
	if err := directories.RequireEmpty(path, allowedNames...); err != nil {
		return fmt.Errorf("backup directory: %w", err)
	}
	return nil
}

// prepareOutputDirectory creates or checks the empty directory of a backup, and closes it to other users. isShared
// is true if it has the setgid bit, its own or its parent's, with which the operator has chosen a group for the backup.
func prepareOutputDirectory(path string, allowedNames ...string) (isShared bool, err error) {
	if err := verifyOutputDirectory(path, allowedNames...); err != nil {
		return false, err
	}
	if err := createSharedDirectory(filepath.Dir(filepath.Clean(path))); err != nil {
		return false, err
	}
	if err := wal.CreateDirectory(vfs.Default, path); err != nil {
		return false, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return false, err
	}
	setgidBit := info.Mode() & fs.ModeSetgid
	return setgidBit != 0, setModeDurably(path, 0o700|setgidBit)
}

// createSharedDirectory creates path and its ancestors if they are missing, and lets the group read each of those that inherits the setgid bit.
func createSharedDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		// The creation of the backup's own directory reports any other error.
		return nil
	}
	if err := cmp.Or(createSharedDirectory(parent), os.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil || info.Mode()&fs.ModeSetgid == 0 {
		return err
	}
	return setModeDurably(path, 0o750|fs.ModeSetgid)
}

// completeDirectory makes the shards' files in directory a backup.
func completeDirectory(directory string, manifest *meridianv1.BackupManifest, isShared bool) error {
	if err := writeManifest(directory, manifest); err != nil || !isShared {
		return err
	}
	return shareWithGroup(directory)
}

// shareWithGroup lets the group read the backup in directory, as the nodes' user must for a restore.
func shareWithGroup(directory string) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		switch path := filepath.Join(directory, name); {
		case name == directories.LostAndFoundName:
			return fs.SkipDir
		case err == nil && entry.IsDir():
			return setModeDurably(path, 0o750|fs.ModeSetgid)
		default:
			return errors.Join(err, setModeDurably(path, 0o640))
		}
	})
}

func setModeDurably(path string, mode fs.FileMode) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(mode), file.Sync(), file.Close())
}
