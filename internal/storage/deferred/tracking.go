package deferred

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tracker decides when a node has no placeholder left. An empty listing shows that only if nothing has created or moved one during it.
type tracker struct {
	mutex sync.Mutex
	// isFetching is true from the first sign of a placeholder until confirmEmpty.
	isFetching bool
	// copyCount and moveCount count the running calls that may create a placeholder, and those that may give one a new path.
	copyCount, moveCount int
	// version increases when such a call ends, and when a placeholder is seen.
	version uint64
	// wakeups wakes FetchFiles.
	wakeups chan struct{}
}

func (t *tracker) notePlaceholder() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isFetching, t.version = true, t.version+1
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

// beginCall increments counter, which is a field of t, until endCall.
func (t *tracker) beginCall(counter *int) (endCall func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*counter++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		*counter--
		t.version++
	}
}

func (t *tracker) getVersion() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.version
}

// confirmEmpty follows a listing without placeholders and errors, which began at version.
func (t *tracker) confirmEmpty(version uint64) (isConfirmed, wasFetching bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isConfirmed, wasFetching = t.version == version && t.copyCount+t.moveCount == 0, t.isFetching
	t.isFetching = wasFetching && !isConfirmed
	return isConfirmed, wasFetching
}

func (t *tracker) needsBackup() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isFetching || t.copyCount > 0
}

// FindFS returns the FS that files is or wraps, or nil.
func FindFS(files vfs.FS) *FS {
	for ; files != nil; files = files.Unwrap() {
		if found, isDeferred := files.(*FS); isDeferred {
			return found
		}
	}
	return nil
}

// BeginCopy precedes the copy of a replica from a backup. GetRemainingBytes is above 0 until endCopy, which follows the last move of its files.
func (f *FS) BeginCopy() (endCopy func()) { return f.tracker.beginCall(&f.tracker.copyCount) }

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error { return f.runMove(f.FS.Rename, oldPath, newPath) }

// Link implements vfs.FS.
func (f *FS) Link(oldPath, newPath string) error { return f.runMove(f.FS.Link, oldPath, newPath) }

func (f *FS) runMove(move func(oldPath, newPath string) error, oldPath, newPath string) error {
	if info, err := os.Stat(oldPath); err != nil || info.IsDir() || MayDefer(oldPath) && info.Size()%2 != 0 {
		defer f.tracker.beginCall(&f.tracker.moveCount)()
	}
	return move(oldPath, newPath)
}

// sharedFile has the paths at which AddPlaceholder may find a file with one digest.
type sharedFile struct {
	mutex sync.Mutex
	paths []string
}

// AddPlaceholder is WritePlaceholder for a new file of a copy, which the caller later moves to finalPath. The shards of a split
// have equal files, so it links to that of an earlier call if it can.
func (f *FS) AddPlaceholder(path, finalPath string, encoded []byte) error {
	source, err := decodePlaceholder(path, encoded)
	if err != nil {
		return err
	}
	defer f.tracker.notePlaceholder()
	stored, _ := f.filesByDigest.LoadOrStore(source.SHA256, new(sharedFile))
	shared := stored.(*sharedFile)
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	for _, earlierPath := range shared.paths {
		if os.Link(earlierPath, path) != nil {
			continue
		}
		// A snapshot may have replaced the earlier file.
		if digest, err := readDigest(path); err == nil && digest == source.SHA256 {
			return nil
		} else if err := os.Remove(path); err != nil {
			return err
		}
	}
	shared.paths = []string{path, finalPath}
	return WritePlaceholder(path, encoded)
}

// readDigest returns the Source.SHA256 of the file at path, which may be a placeholder.
func readDigest(path string) (string, error) {
	if source, _, err := ReadPlaceholder(path); source != nil || err != nil {
		return cmp.Or(source, new(Source)).SHA256, err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return fmt.Sprintf("%x", hash.Sum(nil)), errors.Join(err, file.Close())
}
