package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// mountedLocation is the store of a directory after markLocation. Without any of repositoryDirectories, that is the mount point
// of an unmounted share: each call then fails as in an outage. See journal/bugs/unmounted-backup-share.md.
type mountedLocation struct {
	archive.Store
	path string
}

// markLocation takes the directory at path, whose store is directory, for the location.
func markLocation(directory archive.Store, path string) (archive.Store, error) {
	if err := os.Mkdir(filepath.Join(path, catalogDirectory), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		// A location that has objects may be full or read-only for a while.
		if (mountedLocation{directory, path}).verifyMount() != nil {
			return nil, err
		}
	}
	return mountedLocation{directory, path}, nil
}

// verifyMount returns no error that wraps fs.ErrNotExist, which would describe an object.
func (m mountedLocation) verifyMount() (err error) {
	for _, directory := range repositoryDirectories {
		if _, err = os.Stat(filepath.Join(m.path, directory)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s is not the backup's location: mount its share; to start a new backup there, restart the command: %s", m.path, err.Error())
}

// runMounted also checks afterwards, since the share may have gone before call.
func (m mountedLocation) runMounted(call func() error) error {
	if err := m.verifyMount(); err != nil {
		return err
	}
	err := call()
	return cmp.Or(m.verifyMount(), err)
}

// PutObject implements archive.Store.
func (m mountedLocation) PutObject(name string, content *io.SectionReader) error {
	return m.runMounted(func() error { return m.Store.PutObject(name, content) })
}

// CreateObject implements archive.Store.
func (m mountedLocation) CreateObject(name string, content []byte) error {
	return m.runMounted(func() error { return m.Store.CreateObject(name, content) })
}

// ReadObject implements archive.Store.
func (m mountedLocation) ReadObject(name string, offset, length int64, output io.Writer) error {
	return m.runMounted(func() error { return m.Store.ReadObject(name, offset, length, output) })
}

// ListObjects implements archive.Store.
func (m mountedLocation) ListObjects(directory, startAfter string) (objects []archive.Object, err error) {
	err = m.runMounted(func() (err error) {
		objects, err = m.Store.ListObjects(directory, startAfter)
		return err
	})
	return objects, err
}

// ListObjectsWithPrefix implements archive.Store.
func (m mountedLocation) ListObjectsWithPrefix(prefix string) (objects []archive.Object, err error) {
	err = m.runMounted(func() (err error) {
		objects, err = m.Store.ListObjectsWithPrefix(prefix)
		return err
	})
	return objects, err
}
