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
	// confirmationFileName is the operator's statement that a directory is the redundant archive. No node creates it: a node cannot
	// tell a new archive from a mount point, in which nodes may have left a marker and objects.
	confirmationFileName = "meridian-archive-redundant"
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
// then fail as in an outage, and write nothing. See journal/design/unmounted-archive.md.
type mountedDirectory struct {
	*directoryStore
	// isRedundant is Config.IsRedundant. The directory is then the archive only while it has confirmationFileName.
	isRedundant bool
	// knownPath is that of knownFileName, and isKnown is true once that exists.
	knownPath string
	isKnown   atomic.Bool
	// hasArchivedSegments reports whether a replica of the node has put a segment in any archive.
	hasArchivedSegments func() bool
}

// openMountedDirectory touches config.Location only with NodeUnformed, because a call of a lost share may block.
func openMountedDirectory(config Config, hasArchivedSegments func() bool) (*mountedDirectory, error) {
	m := &mountedDirectory{
		directoryStore: newDirectoryStore(config.Location), isRedundant: config.IsRedundant,
		knownPath: filepath.Join(config.DataDirectory, knownFileName), hasArchivedSegments: hasArchivedSegments,
	}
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
// no archive yet, and the directory becomes it unless it is redundant. Otherwise an empty directory is a mount point.
func (a *Archiver) RecordFormation(startsArchive bool) error {
	switch {
	case a.directory == nil:
		return nil
	case startsArchive && !a.directory.isRedundant:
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
// directory is confirmed or has the objects of an earlier release, and with startsArchive in a new one that is not redundant.
// No error wraps fs.ErrNotExist, which would describe an object.
func (m *mountedDirectory) verifyMarker(startsArchive bool) error {
	if m.isRedundant {
		if _, err := os.Stat(filepath.Join(m.path, confirmationFileName)); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the directory %s lacks the file %s, which --archive-redundant needs: mount its share; "+
				"if the share has never had that file, create it there", m.path, confirmationFileName)
		} else if err != nil {
			return m.newUnavailableError(err)
		}
	}
	markerPath := filepath.Join(m.path, markerFileName)
	_, err := os.Stat(markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		isArchive := false
		err = visitEntries(m.path, func(entry fs.DirEntry) bool {
			isArchive = strings.HasSuffix(entry.Name(), ".segment") || entry.Name() == confirmationFileName
			return !isArchive
		})
		switch {
		case err != nil:
		case !isArchive && (m.isKnown.Load() || m.hasArchivedSegments()):
			return fmt.Errorf("the directory %s is not the cluster's archive: mount its share; to start a new archive there, create the empty file %s", m.path, markerPath)
		case !isArchive && !startsArchive:
			return nil
		default:
			err = m.createMarker(markerPath)
		}
	}
	if err != nil {
		return m.newUnavailableError(err)
	}
	// A full data disk must not keep the history from leaving it. The next call tries again.
	_ = m.rememberArchive()
	return nil
}

func (m *mountedDirectory) newUnavailableError(cause error) error {
	return fmt.Errorf("the archive directory %s is unavailable: %s", m.path, cause.Error())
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

// SyncObject implements history.ObjectSyncer. The object that the caller has read may have been a stray one in the mount point.
func (m *mountedDirectory) SyncObject(name string) error {
	if err := m.directoryStore.SyncObject(name); err != nil {
		return err
	}
	return m.verifyMount()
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
