package pacing

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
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
)

// DeletionFS is vfs.Default, except that the blocks of deleted files are freed at a limited rate.
//
// A file system may discard the blocks that it frees. After an import, a compaction or a backup that is gigabytes
// at once, which delays the writes of the log for seconds. A deleted file loses its name at once, but is kept
// open until its turn. The kernel frees it if the process ends first.
type DeletionFS struct {
	vfs.FS
	deferred     chan deletedFile
	backlogBytes atomic.Int64
}

type deletedFile struct {
	*os.File
	sizeBytes int64
}

// NewDeletionFS returns a file system whose owner calls ReleaseFiles.
func NewDeletionFS() *DeletionFS {
	return &DeletionFS{FS: vfs.Default, deferred: make(chan deletedFile, maxDeferredFileCount)}
}

// Remove implements vfs.FS.
func (d *DeletionFS) Remove(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() >= minDeferredFileBytes {
		if file, err := os.Open(path); err == nil {
			defer d.deferRelease(deletedFile{file, info.Size()})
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

// ReleaseFiles frees the deleted files for the life of the process.
func (d *DeletionFS) ReleaseFiles() {
	for {
		time.Sleep(d.releaseNextFile())
	}
}

// releaseNextFile waits for a deleted file, frees it, and returns the delay before the next.
func (d *DeletionFS) releaseNextFile() time.Duration {
	file := <-d.deferred
	defer d.releaseFile(file)
	backlogBytes := d.backlogBytes.Load()
	if !file.hasFreeSpaceFor(backlogBytes) {
		return 0
	}
	bytesPerSecond := max(minReleasedBytesPerSecond, float64(backlogBytes)/maxBacklogTime.Seconds())
	return min(time.Duration(float64(file.sizeBytes)/bytesPerSecond*float64(time.Second)), maxReleaseDelay)
}
