package pacing

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

const (
	// minDeferredFileBytes is the size from which the release of a deleted file is deferred.
	minDeferredFileBytes = 1 << 20
	maxDeferredFileCount = 512
	// Files are released at minReleasedBytesPerSecond, or at the rate that ends the backlog within maxBacklogTime.
	minReleasedBytesPerSecond = 32 << 20
	maxBacklogTime            = 15 * time.Second
	// A backlog above the disk's free space over freeSpaceDivisor is released without a delay.
	freeSpaceDivisor = 8
	maxReleaseDelay  = time.Second
	// A larger file is truncated by releaseStepBytes at a time, unless it is still open readerTimeout after its deletion.
	releaseStepBytes = 2 << 20
	readerTimeout    = time.Second
)

// DeletionFS frees the blocks of deleted files at a limited rate.
//
// A file system may discard the blocks that it frees. After an import, a compaction or a backup that is gigabytes
// at once, which delays the writes of the log for seconds. A deleted file loses its name at once, but is kept
// open until its turn, and is then truncated in steps. The kernel frees it if the process ends first.
type DeletionFS struct {
	vfs.FS
	// checkedFS syncs the directories of the deleted files.
	checkedFS    vfs.FS
	isDiskSlow   func() bool
	deferred     chan deletedFile
	backlogBytes atomic.Int64
}

type deletedFile struct {
	*os.File
	sizeBytes    int64
	deletionTime time.Duration
}

// NewDeletionFS returns a file system whose owner calls ReleaseFiles.
func NewDeletionFS(files *WritebackFS) *DeletionFS {
	return &DeletionFS{FS: files, checkedFS: files, isDiskSlow: files.IsDiskSlow, deferred: make(chan deletedFile, maxDeferredFileCount)}
}

// Remove implements vfs.FS.
func (d *DeletionFS) Remove(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() >= minDeferredFileBytes {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer d.deferRelease(deletedFile{file, info.Size(), monotonic.GetTime()})
		}
	}
	return d.FS.Remove(path)
}

// RemoveAll implements vfs.FS.
func (d *DeletionFS) RemoveAll(root string) error {
	// The final call reports any error.
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return d.Remove(path)
	})
	return d.FS.RemoveAll(root)
}

// Unwrap implements vfs.FS.
func (d *DeletionFS) Unwrap() vfs.FS { return d.FS }

// deferRelease queues file if it has no link left and the queue has room, and else closes it.
func (d *DeletionFS) deferRelease(file deletedFile) {
	var status unix.Stat_t
	if backlogBytes := d.backlogBytes.Add(file.sizeBytes); unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0 && file.hasFreeSpaceFor(backlogBytes) {
		select {
		case d.deferred <- file:
			return
		default:
		}
	}
	d.releaseFile(file)
}

func (f deletedFile) hasFreeSpaceFor(backlogBytes int64) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &status) == nil && float64(backlogBytes) <= float64(status.Bavail)*float64(status.Bsize)/freeSpaceDivisor
}

func (d *DeletionFS) releaseFile(file deletedFile) {
	file.Close()
	d.backlogBytes.Add(-file.sizeBytes)
}

// ReleaseFiles frees the deleted files for the life of the process. checkedFS is the file system above d that applies the
// policy for disk errors: the kernel may report a failed sync of a directory only once.
func (d *DeletionFS) ReleaseFiles(checkedFS vfs.FS) {
	d.checkedFS = checkedFS
	for {
		d.releaseNextFile(time.Sleep)
	}
}

// releaseNextFile waits for a deleted file and frees it, in steps if that is safe. It calls sleep after each step.
func (d *DeletionFS) releaseNextFile(sleep func(time.Duration)) {
	file := <-d.deferred
	if file.sizeBytes > releaseStepBytes && d.prepareTruncation(file, sleep) {
		for file.sizeBytes > releaseStepBytes && file.Truncate(file.sizeBytes-releaseStepBytes) == nil {
			file.sizeBytes -= releaseStepBytes
			d.backlogBytes.Add(-releaseStepBytes)
			sleep(d.getDelay(file, releaseStepBytes))
		}
	}
	delay := d.getDelay(file, file.sizeBytes)
	d.releaseFile(file)
	sleep(delay)
}

// prepareTruncation reports whether nobody can read file any more, not even after a power loss.
func (d *DeletionFS) prepareTruncation(file deletedFile, sleep func(time.Duration)) bool {
	if !file.hasFreeSpaceFor(d.backlogBytes.Load()) {
		return false
	}
	if sleep(file.deletionTime + readerTimeout - monotonic.GetTime()); checkExclusiveAccess(file.File) != nil {
		return false
	}
	// The removal is durable once the nearest remaining directory is synced.
	for path := file.Name(); path != filepath.Dir(path); path = filepath.Dir(path) {
		if err := wal.SyncDirectory(d.checkedFS, filepath.Dir(path)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil
		}
	}
	return false
}

// getDelay returns the delay after releasedBytes of file.
func (d *DeletionFS) getDelay(file deletedFile, releasedBytes int64) time.Duration {
	backlogBytes, minBytesPerSecond := d.backlogBytes.Load(), float64(minReleasedBytesPerSecond)
	if !file.hasFreeSpaceFor(backlogBytes) {
		return 0
	}
	if d.isDiskSlow() {
		minBytesPerSecond /= slowDelayFactor
	}
	bytesPerSecond := max(minBytesPerSecond, float64(backlogBytes)/maxBacklogTime.Seconds())
	return min(time.Duration(float64(releasedBytes)/bytesPerSecond*float64(time.Second)), maxReleaseDelay)
}
