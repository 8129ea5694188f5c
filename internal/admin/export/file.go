package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/durable"
)

const (
	// maxUnsyncedBytes bounds the end of a file that a power loss can damage, which a resume therefore checks.
	maxUnsyncedBytes = 64 << 20
	// sectorBytes divides the offset at which such damage starts, unless that is the end of the synced bytes.
	sectorBytes = 512
	// pageBytes is the unit of a write to the disk, so a power loss can also damage the synced bytes of the first unsynced page.
	pageBytes = 4096
)

// File is an export that is locked and open for appending. Its last intact line is its only resume state.
type File struct {
	file          *os.File
	unsyncedBytes int
	// LastPosition is that of the last record, or nil if there is none.
	LastPosition *meridianv1.Position
}

// OpenFile creates the file at path. Unless resumeSource is nil, it accepts an existing export of that, and removes an incomplete
// or damaged end from it. It fails if another process has the file open.
func OpenFile(ctx context.Context, path string, resumeSource *Source) (*File, error) {
	flags := os.O_RDWR | os.O_CREATE | os.O_APPEND
	if resumeSource == nil {
		flags |= os.O_EXCL
	}
	opened, err := os.OpenFile(path, flags, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("output file %s exists; give --resume to continue it", path)
	} else if err != nil {
		return nil, err
	}
	file := &File{file: opened}
	if err := file.prepare(ctx, resumeSource); err != nil {
		opened.Close()
		return nil, fmt.Errorf("output file %s: %w", path, err)
	}
	return file, nil
}

// prepare locks the file, and leaves it durable and ending with a record.
func (f *File) prepare(ctx context.Context, resumeSource *Source) error {
	if err := syscall.Flock(int(f.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("another export is writing it")
	} else if err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	if resumeSource != nil {
		if err := f.removeDamagedEnd(ctx, resumeSource); err != nil {
			return fmt.Errorf("cannot resume: %w", err)
		}
	}
	return errors.Join(f.file.Sync(), durable.SyncDirectory(filepath.Dir(f.file.Name())))
}

// Write appends content, and syncs the file after each maxUnsyncedBytes.
func (f *File) Write(content []byte) (writtenBytes int, err error) {
	for err == nil && writtenBytes < len(content) {
		var count int
		count, err = f.file.Write(content[writtenBytes:min(len(content), writtenBytes+maxUnsyncedBytes-f.unsyncedBytes)])
		writtenBytes += count
		if f.unsyncedBytes += count; err == nil && f.unsyncedBytes == maxUnsyncedBytes {
			f.unsyncedBytes, err = 0, f.file.Sync()
		}
	}
	return writtenBytes, err
}

// Close syncs and closes the file.
func (f *File) Close() error { return errors.Join(f.file.Sync(), f.file.Close()) }
