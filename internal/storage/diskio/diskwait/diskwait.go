// Package diskwait makes the writes to a full file system wait for space instead of failing.
//
// Pebble panics if a write to its manifest fails, and the history cannot repeat a failed job. Both write on
// background goroutines, so a write that waits only delays a checkpoint or a compaction.
package diskwait

import (
	"io"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// FS repeats each operation that fails for lack of space, inodes or quota. It does not repeat a sync, after
// whose failure the kernel may have dropped the data.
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

func (fs *FS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	opened := &file{fs: fs}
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
	return fs.openFile(func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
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
	fs *FS
}

func (f *file) Write(data []byte) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.Write(data[start:]) })
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.WriteAt(data[start:], offset+int64(start)) })
}

// writeAll continues a partial write. writeFrom writes the data from index start on.
func (f *file) writeAll(writeFrom func(start int) (int, error)) (writtenBytes int, err error) {
	err = f.fs.retryOperation(func() error {
		count, err := writeFrom(writtenBytes)
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}
