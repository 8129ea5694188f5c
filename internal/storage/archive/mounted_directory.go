package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/durable"
)

const (
	// markerFileName is an empty file that tells an archive from the mount point of its share.
	markerFileName = "meridian-archive"
	// knownFileName is an empty file in the data directory of a node that knows that its cluster has an archive directory.
	knownFileName = "has-archive-directory"
)

// NodeState says what a starting node can know of its cluster's archive.
type NodeState int

// The states.
const (
	// NodeUnformed has only the files of `meridian init` or `restore`, so a missing directory is a wrong flag. Whether an empty one is a
	// new archive is unknown until Archiver.RecordFormation.
	NodeUnformed NodeState = iota
	// NodeJoining has an empty data directory, and takes the archive for existing.
	NodeJoining
	// NodeRestarting is any other.
	NodeRestarting
)

// mountedDirectory is the directoryStore of a node's archive. It may be missing, or be an empty mount point, at any time. Calls
// then fail as in an outage, and write nothing. See journal/unmounted-archive.md.
type mountedDirectory struct {
	*directoryStore
	// knownPath is that of knownFileName, and isKnown is true once that exists.
	knownPath string
	isKnown   atomic.Bool
	// hasArchivedSegments reports whether a replica of the node has put a segment in any archive.
	hasArchivedSegments func() bool
}

// openMountedDirectory touches config.Location only with NodeUnformed, because a call of a lost share may block.
func openMountedDirectory(config Config, hasArchivedSegments func() bool) (*mountedDirectory, error) {
	m := &mountedDirectory{directoryStore: newDirectoryStore(config.Location), knownPath: filepath.Join(config.DataDirectory, knownFileName), hasArchivedSegments: hasArchivedSegments}
	m.verifyMount = func() error { return m.verifyMarker(false) }
	switch _, err := os.Stat(m.knownPath); {
	case err == nil:
		m.isKnown.Store(true)
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case config.NodeState == NodeJoining:
		return m, m.rememberArchive()
	case config.NodeState == NodeUnformed:
		if _, err := openDirectory(config.Location); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// RecordFormation is called by the first node before it stores the topology of a formed cluster. With startsArchive, that cluster has
// no archive yet, and the directory becomes it. Otherwise an empty directory is a mount point.
func (a *Archiver) RecordFormation(startsArchive bool) error {
	switch {
	case a.directory == nil:
		return nil
	case startsArchive:
		return a.directory.verifyMarker(true)
	}
	return a.directory.rememberArchive()
}

func (m *mountedDirectory) rememberArchive() error {
	if m.isKnown.Load() {
		return nil
	}
	err := durable.WriteFile(m.knownPath, nil)
	m.isKnown.CompareAndSwap(false, err == nil)
	return err
}

// verifyMarker returns an error unless the directory is the archive, or may become a new one. It creates the marker if the
// directory has the objects of an earlier release, and with startsArchive in a new one. No error wraps fs.ErrNotExist, which
// would describe an object.
func (m *mountedDirectory) verifyMarker(startsArchive bool) error {
	markerPath := filepath.Join(m.path, markerFileName)
	_, err := os.Stat(markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		hasObjects := false
		err = visitEntries(m.path, func(entry fs.DirEntry) bool {
			hasObjects = strings.HasSuffix(entry.Name(), ".segment")
			return !hasObjects
		})
		switch {
		case err != nil:
		case !hasObjects && (m.isKnown.Load() || m.hasArchivedSegments()):
			return fmt.Errorf("the directory %s is not the cluster's archive: mount its share; to start a new archive there, create the empty file %s", m.path, markerPath)
		case !hasObjects && !startsArchive:
			return nil
		default:
			err = m.createMarker(markerPath)
		}
	}
	if err != nil {
		return fmt.Errorf("the archive directory %s is unavailable: %s", m.path, err.Error())
	}
	// A full data disk must not keep the history from leaving it. The next call tries again.
	_ = m.rememberArchive()
	return nil
}

// createMarker may run on several nodes at once.
func (m *mountedDirectory) createMarker(markerPath string) error {
	file, err := os.OpenFile(markerPath, os.O_WRONLY|os.O_CREATE, 0o644) //nolint:gosec // It is empty, and as readable as an object.
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(m.path))
}

// PutObject implements history.ObjectStore.
func (m *mountedDirectory) PutObject(name string, content *io.SectionReader) error {
	if err := m.verifyMarker(true); err != nil {
		return err
	}
	return m.directoryStore.PutObject(name, content)
}

// ReadObject implements history.ObjectStore. An object counts as missing only in the archive itself.
func (m *mountedDirectory) ReadObject(name string, offset, length int64, output io.Writer) error {
	err := m.directoryStore.ReadObject(name, offset, length, output)
	if errors.Is(err, fs.ErrNotExist) {
		if mountError := m.verifyMount(); mountError != nil {
			return mountError
		}
	}
	return err
}

// ListObjectsWithPrefix implements Store.
func (m *mountedDirectory) ListObjectsWithPrefix(prefix string) ([]Object, error) {
	if err := m.verifyMount(); err != nil {
		return nil, err
	}
	return m.directoryStore.ListObjectsWithPrefix(prefix)
}
