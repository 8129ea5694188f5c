package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// commitMarkerPrefix and the sequence number of the last commit name an empty file. It is renamed after each
// commit and never synced, so it is a lower bound. An export has a synced one.
const commitMarkerPrefix = "committed-"

// lockError is a failure to lock the directory, which says nothing about its content.
type lockError struct{ error }

func (e lockError) Unwrap() error { return e.error }

func (p *pacedFiles) Lock(name string) (io.Closer, error) {
	lock, err := p.FS.Lock(name)
	if err != nil {
		return nil, lockError{err}
	}
	return lock, nil
}

func markCorrupt(err error) error { return fmt.Errorf("%w: %w", platform.ErrCorrupt, err) }

// classifyOpenError marks every error of pebble.Open as corruption, unless the operating system caused it.
// Pebble marks only some: not a missing file, a wrong size or a manifest that contradicts itself.
func classifyOpenError(err error) error {
	_, isLockError := errors.AsType[lockError](err)
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isLockError || isSystemError && errno != syscall.ENOENT {
		return err
	}
	return markCorrupt(err)
}

// classifyFileError marks err as corruption if a file in o.Directory is missing, a file ends early, or
// the manifest has an invalid record.
func (o Options) classifyFileError(err error) error {
	var path string
	if pathError, isFound := errors.AsType[*fs.PathError](err); isFound {
		path = pathError.Path
	} else if linkError, isFound := errors.AsType[*os.LinkError](err); isFound {
		path = linkError.Old
	}
	isMissing := false
	if errors.Is(err, fs.ErrNotExist) && o.FS.PathDir(path) == o.FS.PathJoin(o.Directory) {
		// A link also fails if the directory of its target is missing.
		_, statError := o.FS.Stat(path)
		isMissing = errors.Is(statError, fs.ErrNotExist)
	}
	if isMissing || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || record.IsInvalidRecord(err) {
		return markCorrupt(err)
	}
	return err
}

// prepareDirectory checks what Pebble does not, and returns the sequence number of the commit marker, or 0.
func prepareDirectory(options Options) (committedNumber pebble.SeqNum, err error) {
	names, err := options.FS.List(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if err := verifyPebbleMarkers(options, names); err != nil {
		return 0, err
	}
	for _, name := range names {
		if digits, isMarker := strings.CutPrefix(name, commitMarkerPrefix); isMarker {
			number, _ := strconv.ParseUint(digits, 10, 64) // An invalid name is no bound.
			committedNumber = max(committedNumber, pebble.SeqNum(number))
		}
		// Pebble rewrites its options at every open. They have no checksum, so damage would be a permanent mismatch.
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, options.FS.Remove(options.FS.PathJoin(options.Directory, name)))
		}
	}
	return committedNumber, err
}

// verifyPebbleMarkers refuses a later format version, which is no damage, and a store without a manifest
// marker, which Pebble would take for a new one and whose tables it would delete.
func verifyPebbleMarkers(options Options, names []string) error {
	manifestName, manifestError := atomicfs.ReadMarker(options.FS, options.Directory, "manifest")
	versionText, versionError := atomicfs.ReadMarker(options.FS, options.Directory, "format-version")
	if err := errors.Join(manifestError, versionError); err != nil {
		return classifyOpenError(err)
	}
	if version, _ := strconv.Atoi(versionText); version > int(pebble.FormatNewest) {
		return fmt.Errorf("unsupported format version %d, expected at most %d", version, pebble.FormatNewest)
	}
	if manifestName == "" && slices.ContainsFunc(names, isCommitFile) {
		return markCorrupt(errors.New("the manifest marker is missing"))
	}
	return nil
}

// isCommitFile reports whether only a store that has had a commit can have a file with name.
func isCommitFile(name string) bool {
	return strings.HasSuffix(name, tableSuffix) || strings.HasPrefix(name, commitMarkerPrefix)
}

// HasRows reports whether directory holds a store that has had a commit. Open takes any other for a new store.
func HasRows(files vfs.FS, directory string) (bool, error) {
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, isCommitFile), err
}

// verifySequenceNumbers detects a damaged manifest. Pebble takes a record with a wrong checksum for a torn
// tail, and drops it and all later ones, which undoes commits. The first record also lists tables without
// the last sequence number, so by itself it hides their rows at first, and later lets them shadow newer ones.
func verifySequenceNumbers(database *pebble.DB, committedNumber pebble.SeqNum) error {
	snapshot := database.NewSnapshot()
	nextNumber := database.Metrics().Snapshots.EarliestSeqNum
	levels, err := database.SSTables()
	for _, table := range slices.Concat(levels...) {
		committedNumber = max(committedNumber, table.LargestSeqNum)
	}
	if committedNumber >= nextNumber {
		err = markCorrupt(fmt.Errorf("the manifest ends before sequence number %s, expected at least %s", nextNumber, committedNumber))
	}
	return errors.Join(err, snapshot.Close())
}

// moveCommitMarker records that the manifest durably includes number.
func (s *Store) moveCommitMarker(number pebble.SeqNum) error {
	files, directory, previousNumber := s.options.FS, s.options.Directory, s.committedNumber
	s.committedNumber = number
	if previousNumber != 0 {
		err := files.Rename(getCommitMarkerPath(files, directory, previousNumber), getCommitMarkerPath(files, directory, number))
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return createCommitMarker(files, directory, number)
}

func getCommitMarkerPath(files vfs.FS, directory string, number pebble.SeqNum) string {
	return files.PathJoin(directory, commitMarkerPrefix+strconv.FormatUint(uint64(number), 10))
}

func createCommitMarker(files vfs.FS, directory string, number pebble.SeqNum) error {
	file, err := files.Create(getCommitMarkerPath(files, directory, number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
