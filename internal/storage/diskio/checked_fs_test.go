package diskio

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// faultyDisk fails the next failureCount operations with injectedError.
type faultyDisk struct {
	*CheckedFS
	injectedError, reportedError error
	failureCount                 int
}

func newFaultyDisk(t *testing.T, path string) (*faultyDisk, vfs.File) {
	d := &faultyDisk{}
	base := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if d.failureCount == 0 {
			return nil
		}
		d.failureCount--
		return d.injectedError
	}))
	d.CheckedFS = &CheckedFS{FS: base, ReplicasDirectory: "/replicas", ExportsDirectory: "/exports", OnFailure: func(err error) { d.reportedError = err }}
	if err := d.MkdirAll(d.PathDir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	file, err := d.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt([]byte("rows"), 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	return d, file
}

func TestOnlyALastingReadErrorOfAReplicaIsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			path                         string
			injectedError, expectedError error
			failureCount                 int
			isCorrupt                    bool
		}{
			{"/replicas/1/table", syscall.EIO, nil, 2, false},
			{"/replicas/1/table", syscall.EIO, syscall.EIO, 3, true},
			{"/replicas/1/table", syscall.ENOMEM, syscall.ENOMEM, 3, false},
			{"/exports/1/table", syscall.EIO, nil, 2, false},
			{"/exports/1/table", syscall.EIO, syscall.EIO, 3, true},
			{"/wal/segment", syscall.EIO, syscall.EIO, 3, false},
			{"/replicas-old/table", syscall.EIO, syscall.EIO, 3, false},
		} {
			d, file := newFaultyDisk(t, test.path)
			for _, read := range []func([]byte) (int, error){file.Read, func(buffer []byte) (int, error) { return file.ReadAt(buffer, 0) }} {
				d.injectedError, d.failureCount = test.injectedError, test.failureCount
				buffer := make([]byte, 4)
				_, err := read(buffer)
				if !errors.Is(err, test.expectedError) || errors.Is(err, platform.ErrCorrupt) != test.isCorrupt || err == nil && string(buffer) != "rows" || d.reportedError != nil {
					t.Errorf("case %+v: content %q, error %v, reported error %v", test, buffer, err, d.reportedError)
				}
			}
		}
	})
}

func TestFailedModificationIsReportedUnlessTheDiskIsFull(t *testing.T) {
	const path = "/replicas/1/table"
	d, file := newFaultyDisk(t, path)
	directory, err := d.OpenDir("/replicas")
	if err != nil {
		t.Fatal(err)
	}
	for name, modify := range map[string]func() error{
		"Sync": file.Sync, "SyncData": file.SyncData, "Sync of a directory": directory.Sync,
		"SyncTo":    func() error { _, err := file.SyncTo(1); return err },
		"Write":     func() error { _, err := file.Write([]byte{1}); return err },
		"WriteAt":   func() error { _, err := file.WriteAt([]byte{1}, 0); return err },
		"Create":    func() error { _, err := d.Create(path, vfs.WriteCategoryUnspecified); return err },
		"Link":      func() error { return d.Link(path, "/link") },
		"Rename":    func() error { return d.Rename(path, "/renamed") },
		"MkdirAll":  func() error { return d.MkdirAll("/directory", 0o700) },
		"Remove":    func() error { return d.Remove(path) },
		"RemoveAll": func() error { return d.RemoveAll(path) },
	} {
		for injectedError, expectedReport := range map[error]error{syscall.EIO: syscall.EIO, syscall.ENOSPC: nil} {
			d.injectedError, d.failureCount, d.reportedError = injectedError, 1, nil
			if err := modify(); !errors.Is(err, injectedError) || errors.Is(err, platform.ErrCorrupt) || !errors.Is(d.reportedError, expectedReport) {
				t.Errorf("%s with %v: error %v and reported error %v, expected the report %v", name, injectedError, err, d.reportedError, expectedReport)
			}
		}
	}
}
