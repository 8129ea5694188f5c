package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// writebackBytes spreads the write-back of an object, which may share a disk with the WAL.
const writebackBytes = 1 << 20

// directoryStore is a history.ObjectStore with one file for each object. Several nodes may share it.
type directoryStore struct {
	path  string
	files vfs.FS
}

// openDirectory does not create path, because a missing directory usually means a missing mount.
func openDirectory(path string) (*directoryStore, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%q: expected an existing directory or an http(s) URL", path)
	}
	return &directoryStore{path, pacing.NewWritebackFS()}, nil
}

// PutObject implements history.ObjectStore.
func (d *directoryStore) PutObject(name string, content *io.SectionReader) error {
	partialPath := filepath.Join(d.path, ".partial-"+rand.Text())
	file, err := d.files.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer os.Remove(partialPath)
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	_, err = io.Copy(file, content)
	if err = errors.Join(err, os.Chmod(partialPath, 0o644), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(partialPath, filepath.Join(d.path, name)); err != nil {
		return err
	}
	return wal.SyncDirectory(d.files, d.path)
}

// ReadObject implements history.ObjectStore.
func (d *directoryStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyN(output, io.NewSectionReader(file, offset, length), length)
	return err
}
