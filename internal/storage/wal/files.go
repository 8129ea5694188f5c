package wal

import (
	"errors"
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

// PageEvicter drops the clean pages of an open file from the page cache. If a file of Options.FS implements it, the log uses
// that in place of the system call.
type PageEvicter interface{ EvictCachedPages() error }

// ReadDurableFile returns the content that path will have after a power loss, in buffer if that is large enough.
//
// A killed process may have left a write unsynced, so the file is synced. A process whose sync failed leaves worse: Linux marks
// those pages clean, so that reads return them and every later sync succeeds without writing them. They are evicted. Writing the log's
// last frame again would be no remedy, because a power loss could then tear a frame that was acknowledged.
func ReadDurableFile(files vfs.FS, path string, buffer []byte) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.SyncData(), evictCachedPages(file), file.Close()); err != nil {
		return nil, err
	}
	return readFile(files, path, buffer, math.MaxInt64)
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
