package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/diskio/directories"
)

// mountedLocation is the store of a directory. Without any of repositoryDirectories, that is the mount point
// of an unmounted share: each call then fails as in an outage. See journal/bugs/unmounted-backup-share.md.
type mountedLocation struct {
	archive.Store
	path string
}

// errOlderVolume is an outage. The mount point of a share may have a backup of its own.
var errOlderVolume = errors.New("the directory has an older backup than this command has stored there: mount its share; to continue that backup instead, restart the command")

// isOlderVolume reports whether c lacks the newest verified base of previous, and has nothing later that could have replaced it.
func (c *catalog) isOlderVolume(previous *catalog) bool {
	index := findLastIndex(previous.Bases, record.isVerified)
	if index < 0 || c.findRecord(previous.Bases[index].BaseID) != nil {
		return false
	}
	return !slices.ContainsFunc(c.Bases, func(other record) bool { return other.EndTime > previous.Bases[index].EndTime })
}

// openLocation returns the store of an existing continuous backup.
func openLocation(ctx context.Context, location string) (archive.Store, error) {
	store, err := archive.OpenStore(ctx, location)
	if err != nil || archive.IsBucketURL(location) || !IsContinuous(location) {
		return store, err
	}
	return mountedLocation{store, location}, nil
}

// openDirectoryLocation takes the directory at path for the location, unless that looks like an unmounted share. It sets reader.directory.
func openDirectoryLocation(ctx context.Context, path string, reader *logReader) (archive.Store, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	location := mountedLocation{path: path}
	// A protobuf string must be UTF-8.
	reader.directory = strings.ToValidUTF8(absolutePath, "\uFFFD")
	if location.verifyMount() != nil {
		// Another command may have begun the backup meanwhile.
		err := cmp.Or(verifyNoMountPoint(absolutePath), verifyDirectoryIsNew(ctx, reader.view.nodes, reader.directory))
		if err != nil && location.verifyMount() != nil {
			return nil, err
		}
	}
	if err := location.prepareDirectories(); err != nil {
		return nil, err
	}
	location.Store, err = archive.OpenStore(ctx, path)
	return location, err
}

// verifyNoMountPoint returns an error if a new backup at path needs the operator's confirmation, which is catalogDirectory.
func verifyNoMountPoint(path string) error {
	mountPoint, err := directories.FindPossibleMountPoint(path)
	if mountPoint == "" {
		return err
	}
	return fmt.Errorf("%s is empty, and may be a mount point: mount its share; to start a new backup there as it is, create the directory %s",
		mountPoint, filepath.Join(path, catalogDirectory))
}

// prepareDirectories closes a location without objects to other users, and opens a setgid one to its group.
func (m mountedLocation) prepareDirectories() error {
	if !IsContinuous(m.path) {
		if _, err := prepareOutputDirectory(m.path, repositoryDirectories...); err != nil {
			return err
		}
	}
	// A location that has objects may be full or read-only for a while.
	if err := os.Mkdir(filepath.Join(m.path, catalogDirectory), 0o700); err != nil && m.verifyMount() != nil {
		return err
	}
	info, err := os.Stat(m.path)
	if err != nil || info.Mode()&fs.ModeSetgid == 0 {
		return err
	}
	// The objects are readable by anyone who can enter their directory.
	for _, name := range append([]string{"."}, repositoryDirectories...) {
		path := filepath.Join(m.path, name)
		_ = os.Mkdir(path, 0o700)
		if info, err = os.Stat(path); err == nil && info.Mode()&0o050 != 0o050 {
			err = setModeDurably(path, info.Mode()|0o050|fs.ModeSetgid)
		}
		if err != nil {
			return fmt.Errorf("let the group of the setgid directory %s read the backup: %w", m.path, err)
		}
	}
	return nil
}

// verifyMount returns no error that wraps fs.ErrNotExist, which would describe an object.
func (m mountedLocation) verifyMount() (err error) {
	for _, directory := range repositoryDirectories {
		if _, err = os.Stat(filepath.Join(m.path, directory)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s is not the backup's location: mount its share: %s", m.path, err.Error())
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
