// Package diskwait makes the writes to a full file system wait for space instead of failing.
//
// Pebble panics if a write to its manifest fails, and the history cannot repeat a failed job. Both write on
// background goroutines, so a write that waits only delays a checkpoint or a compaction.
package diskwait

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

const (
	// reserveBytes stay free for the small files with which a replica opens, and for those of the rest of the node.
	reserveBytes = 16 << 20
	// A file is checked against the reserve each time that checkIntervalBytes have been written to it.
	checkIntervalBytes = 256 << 10
	// manifestPrefix starts the name of Pebble's manifest, which each Open writes and which may be large.
	manifestPrefix = "MANIFEST"
)

// FS repeats each operation that fails for lack of space, inodes or quota. It does not repeat a sync, after
// whose failure the kernel may have dropped the data. A large file also waits while it would use the reserve.
type FS struct {
	vfs.FS
	waitBeforeRetry func(error)
	waitingCount    atomic.Int64
}

// NewFS wraps base. waitBeforeRetry receives each such error, and blocks until the next attempt is due.
func NewFS(base vfs.FS, waitBeforeRetry func(error)) *FS {
	return &FS{FS: base, waitBeforeRetry: waitBeforeRetry}
}

// IsWaiting reports whether an operation waits for space.
func (fs *FS) IsWaiting() bool { return fs.waitingCount.Load() > 0 }

func (fs *FS) retryOperation(operation func() error) error {
	err := operation()
	if !wal.IsDiskFull(err) {
		return err
	}
	fs.waitingCount.Add(1)
	defer fs.waitingCount.Add(-1)
	for ; wal.IsDiskFull(err); err = operation() {
		fs.waitBeforeRetry(err)
	}
	return err
}

func (fs *FS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	opened := &file{fs: fs, path: path}
	err := fs.retryOperation(func() (err error) {
		opened.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Create implements vfs.FS.
func (fs *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

// Link implements vfs.FS.
func (fs *FS) Link(oldPath, newPath string) error {
	return fs.retryOperation(func() error { return fs.FS.Link(oldPath, newPath) })
}

// Rename implements vfs.FS.
func (fs *FS) Rename(oldPath, newPath string) error {
	return fs.retryOperation(func() error { return fs.FS.Rename(oldPath, newPath) })
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(path string, mode os.FileMode) error {
	return fs.retryOperation(func() error { return fs.FS.MkdirAll(path, mode) })
}

// Lock implements vfs.FS.
func (fs *FS) Lock(path string) (lock io.Closer, err error) {
	err = fs.retryOperation(func() (err error) {
		lock, err = fs.FS.Lock(path)
		return err
	})
	return lock, err
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

type file struct {
	vfs.File
	fs   *FS
	path string
	// uncheckedBytes have been written since the last check of the reserve.
	uncheckedBytes atomic.Int64
}

// checkReserve returns ENOSPC if a write of length bytes has to wait.
func (f *file) checkReserve(length int) error {
	if f.uncheckedBytes.Add(int64(length)) < checkIntervalBytes || strings.HasPrefix(f.fs.PathBase(f.path), manifestPrefix) {
		return nil
	}
	if usage, err := f.fs.GetDiskUsage(f.fs.PathDir(f.path)); err == nil && usage.AvailBytes < reserveBytes+uint64(length) {
		return fmt.Errorf("write %s: it would use the last %d MiB: %w", f.path, reserveBytes>>20, syscall.ENOSPC)
	}
	f.uncheckedBytes.Store(0)
	return nil
}

func (f *file) Write(data []byte) (int, error) {
	return f.writeAll(len(data), func(start int) (int, error) { return f.File.Write(data[start:]) })
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(len(data), func(start int) (int, error) { return f.File.WriteAt(data[start:], offset+int64(start)) })
}

// writeAll continues a partial write of length bytes. writeFrom writes the data from index start on.
func (f *file) writeAll(length int, writeFrom func(start int) (int, error)) (writtenBytes int, err error) {
	err = f.fs.retryOperation(func() error {
		if err := f.checkReserve(length - writtenBytes); err != nil {
			return err
		}
		count, err := writeFrom(writtenBytes)
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}
