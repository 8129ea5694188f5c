package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// writebackBytes spreads the write-back of an object, which may share a disk with the WAL.
const writebackBytes = 1 << 20

// partialPrefix starts the name of a file that is being written.
const partialPrefix = ".partial-"

// abandonedFileAge is the time without a write after which such a file counts as left by a process that was killed.
const abandonedFileAge = time.Hour

// directoryStore is a Store with one file for each object. Several nodes may share it.
type directoryStore struct {
	path  string
	files vfs.FS
	// verifyMount returns an error if path is not the store at present.
	verifyMount func() error
}

func newDirectoryStore(location string) *directoryStore {
	return &directoryStore{location, pacing.NewWritebackFS(), func() error { return nil }}
}

// openDirectory does not create location, because a missing directory usually means a missing mount.
func openDirectory(location string) (*directoryStore, error) {
	if info, err := os.Stat(location); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%q: expected an existing directory or an http(s) URL", location)
	}
	return newDirectoryStore(location), nil
}

// PutObject implements history.ObjectStore.
func (d *directoryStore) PutObject(name string, content *io.SectionReader) error {
	return d.writeObject(name, content, os.Rename)
}

// CreateObject implements Store.
func (d *directoryStore) CreateObject(name string, content []byte) error {
	return d.writeObject(name, history.NewContentReader(content), os.Link)
}

// writeObject writes a temporary file, to which publish gives the object's name.
func (d *directoryStore) writeObject(name string, content io.Reader, publish func(partialPath, objectPath string) error) error {
	objectPath := filepath.Join(d.path, name)
	directory := filepath.Dir(objectPath)
	if filepath.Dir(name) != "." {
		// A directory that exists may be the unsynced work of another process. If there is none, Create fails.
		_ = os.Mkdir(directory, 0o700)
		if err := wal.SyncDirectory(d.files, d.path); err != nil {
			return err
		}
	}
	partialPath := filepath.Join(directory, partialPrefix+rand.Text())
	file, err := d.files.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer os.Remove(partialPath)
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	_, err = io.Copy(file, content)
	if err = errors.Join(err, os.Chmod(partialPath, 0o644), file.Sync(), file.Close(), d.verifyMount()); err != nil {
		return err
	}
	if err := publish(partialPath, objectPath); err != nil {
		return err
	}
	return wal.SyncDirectory(d.files, directory)
}

// SyncObject implements history.ObjectSyncer. The content of an object is synced before it has its name.
func (d *directoryStore) SyncObject(name string) error {
	return wal.SyncDirectory(d.files, filepath.Dir(filepath.Join(d.path, name)))
}

// ReadObject implements history.ObjectStore.
func (d *directoryStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = io.CopyN(output, io.NewSectionReader(file, offset, length), length); errors.Is(err, io.EOF) {
		return newTruncationError(offset+length, err)
	}
	return err
}

// ListObjects implements Store.
func (d *directoryStore) ListObjects(directory, startAfter string) ([]Object, error) {
	return d.listObjects(directory, "", startAfter)
}

// ListObjectsWithPrefix implements Store.
func (d *directoryStore) ListObjectsWithPrefix(prefix string) ([]Object, error) {
	directory, namePrefix := path.Split(prefix)
	return d.listObjects(directory, namePrefix, "")
}

func (d *directoryStore) listObjects(directory, namePrefix, startAfter string) (objects []Object, _ error) {
	var entries []fs.DirEntry
	err := visitEntries(filepath.Join(d.path, directory), func(entry fs.DirEntry) bool {
		if path.Join(directory, entry.Name()) > startAfter && strings.HasPrefix(entry.Name(), namePrefix) && !strings.HasPrefix(entry.Name(), partialPrefix) {
			entries = append(entries, entry)
		}
		return true
	})
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(d.path)
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(left, right fs.DirEntry) int { return strings.Compare(left.Name(), right.Name()) })
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			objects = append(objects, Object{path.Join(directory, entry.Name()), info.Size(), info.ModTime().UnixNano()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return objects, nil
}

// visitEntries calls visit for the entries of a directory, in no order, until it returns false. An archive has millions, so it
// holds only a batch of them.
func visitEntries(directoryPath string, visit func(fs.DirEntry) bool) error {
	const batchLength = 1024
	directory, err := os.Open(directoryPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	for err == nil {
		var entries []fs.DirEntry
		entries, err = directory.ReadDir(batchLength)
		for _, entry := range entries {
			if !visit(entry) {
				return nil
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// DeleteObject implements Store. It syncs, so that a power loss cannot keep a later deletion and undo this one.
func (d *directoryStore) DeleteObject(name string) error {
	if err := os.Remove(filepath.Join(d.path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.SyncObject(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// DeleteAbandonedFiles implements Store.
func (d *directoryStore) DeleteAbandonedFiles(directory string) error {
	var entries []fs.DirEntry
	err := visitEntries(filepath.Join(d.path, directory), func(entry fs.DirEntry) bool {
		if strings.HasPrefix(entry.Name(), partialPrefix) {
			entries = append(entries, entry)
		}
		return true
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if info, infoError := entry.Info(); infoError == nil && time.Since(info.ModTime()) >= abandonedFileAge {
			err = errors.Join(err, d.DeleteObject(path.Join(directory, entry.Name())))
		}
	}
	return err
}
