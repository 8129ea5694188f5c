package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsDiskFull reports whether err is a lack of disk space or quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(files vfs.FS, directory string) error {
	file, err := files.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory durably creates directory and its missing ancestors.
func CreateDirectory(files vfs.FS, directory string) error {
	if err := files.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// An ancestor that exists may be the unsynced work of a killed process, so all are synced. One that
	// cannot be opened belongs to somebody else.
	for parent := files.PathDir(directory); parent != directory; directory, parent = parent, files.PathDir(parent) {
		file, err := files.OpenDir(parent)
		if err != nil {
			return nil
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

// ErrPagesInUse reports that some pages of a file have stayed in the page cache, as they do while a process has mapped them.
var ErrPagesInUse = errors.New("another process uses the file's cached pages")

// PageEvicter drops the clean pages of an open file from the page cache, or returns ErrPagesInUse. If a file of Options.FS
// implements it, the log uses that in place of the system calls.
type PageEvicter interface{ EvictCachedPages() error }

// ReadDurableFile returns the content that path will have after a power loss, in buffer if that is large enough. No other
// call may write to the directory of path meanwhile.
//
// A killed process may have left a write unsynced, so the file is synced. A process whose sync failed leaves worse: Linux marks
// those pages clean, so that reads return them and every later sync succeeds without writing them. They are evicted, and if some stay,
// a copy replaces the file. Writing the log's last frame again would be no remedy, because a power loss could then tear a frame
// that was acknowledged.
func ReadDurableFile(files vfs.FS, path string, buffer []byte) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	syncError, evictionError := file.SyncData(), evictCachedPages(file)
	needsCopy := errors.Is(evictionError, ErrPagesInUse)
	if needsCopy {
		evictionError = nil
	}
	if err := errors.Join(syncError, evictionError, file.Close()); err != nil {
		return nil, err
	}
	content, err := readFile(files, path, buffer, math.MaxInt64)
	if err != nil || !needsCopy {
		return content, err
	}
	err = createFile(files, path, func(file vfs.File) error {
		// A write may change its argument.
		_, err := file.Write(slices.Clone(content))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w, which may not be on the disk; end that process, or allow a copy of the file: %w", path, ErrPagesInUse, err)
	}
	return content, nil
}

// createFile atomically and durably creates path with the contents that write produces.
func createFile(files vfs.FS, path string, write func(vfs.File) error) error {
	directory := files.PathDir(path)
	temporaryPath := files.PathJoin(directory, temporaryFileName)
	file, err := files.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, files.Remove(temporaryPath))
	}
	if err := files.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectoryOnce(files, directory)
}

// syncDirectoryOnce returns an error that does not wrap the cause, so that a failed sync is never retried.
func syncDirectoryOnce(files vfs.FS, directory string) error {
	if err := SyncDirectory(files, directory); err != nil {
		return errors.New("sync directory: " + err.Error())
	}
	return nil
}

func evictCachedPages(file vfs.File) error {
	if evicter, isEvicter := file.(PageEvicter); isEvicter {
		return evicter.EvictCachedPages()
	}
	return evictSystemPages(file)
}

// readFile returns the first maxBytes of path, in buffer if that is large enough.
func readFile(files vfs.FS, path string, buffer []byte, maxBytes int64) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	length := int(min(info.Size(), maxBytes))
	buffer = slices.Grow(buffer[:0], length)[:length]
	_, err = io.ReadFull(file, buffer)
	return buffer, err
}
