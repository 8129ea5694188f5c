package pacing

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

const largeFileBytes = 2*releaseStepBytes + 100

func createLargeFile(t *testing.T) *os.File {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "large"))
	if err = errors.Join(err, file.Truncate(largeFileBytes)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

func TestDeletedFileIsTruncatedInSteps(t *testing.T) {
	files, file := NewDeletionFS(NewWritebackFS()), createLargeFile(t)
	if err := checkExclusiveAccess(file); err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	if err := errors.Join(file.Close(), files.RemoveAll(filepath.Dir(file.Name()))); err != nil {
		t.Fatal(err)
	}
	deferred := <-files.deferred
	files.deferred <- deferred
	var sizes []int64
	files.releaseNextFile(func(time.Duration) {
		if info, err := deferred.Stat(); err == nil {
			sizes = append(sizes, info.Size())
		}
	})
	if expected := []int64{largeFileBytes, releaseStepBytes + 100, 100}; !slices.Equal(sizes, expected) || files.backlogBytes.Load() != 0 {
		t.Errorf("sizes %v and backlog of %d bytes, expected %v and 0", sizes, files.backlogBytes.Load(), expected)
	}
}

func TestFailedSyncBeforeATruncationIsReported(t *testing.T) {
	files, file := NewDeletionFS(NewWritebackFS()), createLargeFile(t)
	if err := checkExclusiveAccess(file); err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	if err := errors.Join(file.Close(), files.Remove(file.Name())); err != nil {
		t.Fatal(err)
	}
	var failure error
	files.checkedFS = &diskio.CheckedFS{OnFailure: func(err error) { failure = err }, FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			return syscall.EIO
		}
		return nil
	}))}
	if files.releaseNextFile(func(time.Duration) {}); !errors.Is(failure, syscall.EIO) {
		t.Errorf("the reported failure is %v, expected %v", failure, syscall.EIO)
	}
}

func TestDeletedFileStaysWholeForItsReader(t *testing.T) {
	files, file := NewDeletionFS(NewWritebackFS()), createLargeFile(t)
	reader, err := os.Open(file.Name())
	if err = errors.Join(err, file.Close(), files.Remove(file.Name())); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	files.releaseNextFile(func(time.Duration) {})
	if byteCount, err := io.Copy(io.Discard, reader); err != nil || byteCount != largeFileBytes {
		t.Errorf("read %d bytes with error %v, expected %d bytes", byteCount, err, largeFileBytes)
	}
}
