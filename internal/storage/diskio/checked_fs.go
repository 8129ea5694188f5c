package diskio

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// readRetryDelays are the delays before the retries of a read that has failed with EIO.
var readRetryDelays = [...]time.Duration{10 * time.Millisecond, 100 * time.Millisecond}

// CheckedFS applies the policy for disk errors to a node's data directory, whatever a caller does with the returned error.
type CheckedFS struct {
	vfs.FS
	// ReplicasDirectory has the files that a snapshot can replace. A read below it that keeps failing with EIO returns
	// platform.ErrCorrupt. It excludes the write-ahead log, which is discarded for that error.
	ReplicasDirectory string
	// ExportsDirectory has hard links to those files, and the same rule.
	ExportsDirectory string
	// OnFailure must stop the node. It receives the errors for which IsSyncFailure holds, and EIO or EROFS from any other modification.
	OnFailure func(error)
}

// IsSyncFailure reports whether syncError is an error of the operating system other than a lack of space.
func IsSyncFailure(syncError error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](syncError)
	return isSystemError && errno != syscall.ENOSPC && errno != syscall.EDQUOT
}

func (c *CheckedFS) checkModification(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
		c.OnFailure(err)
	}
	return err
}

func (c *CheckedFS) wrapFile(file vfs.File, err error, path string, isDirectory bool) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &checkedFile{File: file, owner: c, path: path, isDirectory: isDirectory}, nil
}

// Create implements vfs.FS.
func (c *CheckedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	return c.wrapFile(file, c.checkModification(err), path, false)
}

// Open implements vfs.FS.
func (c *CheckedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	return c.wrapFile(file, err, path, false)
}

// OpenReadWrite implements vfs.FS.
func (c *CheckedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(path, category, options...)
	return c.wrapFile(file, c.checkModification(err), path, false)
}

// OpenDir implements vfs.FS.
func (c *CheckedFS) OpenDir(path string) (vfs.File, error) {
	file, err := c.FS.OpenDir(path)
	return c.wrapFile(file, err, path, true)
}

// Link implements vfs.FS.
func (c *CheckedFS) Link(oldPath, newPath string) error {
	return c.checkModification(c.FS.Link(oldPath, newPath))
}

// Rename implements vfs.FS.
func (c *CheckedFS) Rename(oldPath, newPath string) error {
	return c.checkModification(c.FS.Rename(oldPath, newPath))
}

// MkdirAll implements vfs.FS.
func (c *CheckedFS) MkdirAll(path string, mode fs.FileMode) error {
	return c.checkModification(c.FS.MkdirAll(path, mode))
}

// Remove implements vfs.FS.
func (c *CheckedFS) Remove(path string) error { return c.checkModification(c.FS.Remove(path)) }

// RemoveAll implements vfs.FS.
func (c *CheckedFS) RemoveAll(path string) error { return c.checkModification(c.FS.RemoveAll(path)) }

// Unwrap implements vfs.FS.
func (c *CheckedFS) Unwrap() vfs.FS { return c.FS }

type checkedFile struct {
	vfs.File
	owner       *CheckedFS
	path        string
	isDirectory bool
}

func (f *checkedFile) Read(buffer []byte) (int, error) {
	return f.retryRead(func(start int) (int, error) { return f.File.Read(buffer[start:]) })
}

func (f *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.retryRead(func(start int) (int, error) { return f.File.ReadAt(buffer[start:], offset+int64(start)) })
}

// retryRead continues a partial read. readFrom fills the buffer from index start on.
func (f *checkedFile) retryRead(readFrom func(start int) (int, error)) (readBytes int, _ error) {
	for retryCount := 0; ; retryCount++ {
		count, err := readFrom(readBytes)
		if readBytes += count; !errors.Is(err, syscall.EIO) || !f.isReplicaFile() {
			return readBytes, err
		}
		if retryCount == len(readRetryDelays) {
			return readBytes, fmt.Errorf("%w: %w", err, platform.ErrCorrupt)
		}
		time.Sleep(readRetryDelays[retryCount])
	}
}

func (f *checkedFile) isReplicaFile() bool {
	return f.isBelow(f.owner.ReplicasDirectory) || f.isBelow(f.owner.ExportsDirectory)
}

func (f *checkedFile) isBelow(directory string) bool {
	return strings.HasPrefix(filepath.Clean(f.path), filepath.Clean(directory)+string(filepath.Separator))
}

func (f *checkedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.owner.checkModification(err)
}

func (f *checkedFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, f.owner.checkModification(err)
}

func (f *checkedFile) Close() error { return f.owner.checkModification(f.File.Close()) }

func (f *checkedFile) Sync() error { return f.checkSync(f.File.Sync()) }

func (f *checkedFile) SyncData() error { return f.checkSync(f.File.SyncData()) }

func (f *checkedFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.checkSync(err)
}

func (f *checkedFile) checkSync(err error) error {
	// An ancestor of the data directory may be on a file system that is read-only, or cannot sync a directory.
	isUnsupported := f.isDirectory && (errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS))
	if IsSyncFailure(err) && !isUnsupported {
		f.owner.OnFailure(fmt.Errorf("fsync of %s failed: %w", f.path, err))
	}
	return err
}
