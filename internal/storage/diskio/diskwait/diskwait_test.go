package diskwait_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/diskio/diskwait"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// shortWriteFS runs out of space in the middle of every second write to each file.
type shortWriteFS struct{ vfs.FS }

func (fs shortWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return &shortWriteFile{File: file, path: path}, err
}

type shortWriteFile struct {
	vfs.File
	path   string
	isFull bool
}

func (f *shortWriteFile) Write(data []byte) (int, error) {
	if f.isFull = !f.isFull; !f.isFull {
		return f.File.Write(data)
	}
	count, _ := f.File.Write(data[:len(data)/2])
	return count, fmt.Errorf("write %s: %w", f.path, syscall.ENOSPC)
}

func TestStoreLosesNothingIfEveryWriteFindsTheDiskFull(t *testing.T) {
	const commitCount = 100
	var manifestWaitCount atomic.Int64
	var files *diskwait.FS
	memory := vfs.NewMem()
	files = diskwait.NewFS(shortWriteFS{memory}, func(err error) {
		if !files.IsWaiting() {
			t.Errorf("IsWaiting is false after %v", err)
		}
		if strings.Contains(err.Error(), "MANIFEST") {
			manifestWaitCount.Add(1)
		}
	})
	options := store.Options{FS: files, Directory: "rows", Fatal: func(err error) { t.Error(err) }}
	rows, err := store.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	for index := range byte(commitCount) {
		batch := store.NewBatch()
		batch.Set([]byte{1, index}, bytes.Repeat([]byte{index}, 100))
		// The common key makes the tables overlap, so that they are compacted.
		batch.Set([]byte{0}, nil)
		if err := rows.Commit(batch); err != nil {
			t.Fatal(err)
		}
	}
	if err := rows.Close(); err != nil || files.IsWaiting() || manifestWaitCount.Load() < commitCount {
		t.Fatalf("Close returned %v after %d waits for the manifest, expected no error and at least %d", err, manifestWaitCount.Load(), commitCount)
	}
	options.FS = memory
	if rows, err = store.Open(options); err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	for index := range byte(commitCount) {
		if value, _ := rows.Get([]byte{1, index}, nil); !bytes.Equal(value, bytes.Repeat([]byte{index}, 100)) {
			t.Fatalf("row %d has value %x", index, value)
		}
	}
}

// smallFS has sizeBytes for the files in its root directory.
type smallFS struct {
	vfs.FS
	sizeBytes int64
}

func (fs *smallFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	names, err := fs.List(directory)
	freeBytes := fs.sizeBytes
	for _, name := range names {
		info, _ := fs.Stat(name)
		freeBytes -= info.Size()
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(freeBytes, 0))}, err
}

func TestLargeFileWaitsAndLeavesTheReserveToSmallOnes(t *testing.T) {
	disk, waitCount := &smallFS{FS: vfs.NewMem(), sizeBytes: 20 << 20}, 0
	var files *diskwait.FS
	writeFile := func(name string, sizeBytes int) {
		file, err := files.Create("/"+name, vfs.WriteCategoryUnspecified)
		for ; err == nil && sizeBytes > 0; sizeBytes -= 4096 {
			_, err = file.Write(make([]byte, 4096))
		}
		if err != nil || file.Close() != nil {
			t.Fatal(err)
		}
	}
	files = diskwait.NewFS(disk, func(err error) {
		usage, _ := disk.GetDiskUsage("/")
		if waitCount++; waitCount > 1 || usage.AvailBytes < 15<<20 || usage.AvailBytes > 17<<20 {
			t.Fatalf("wait %d is at %d free bytes, expected one at about 16 MiB: %v", waitCount, usage.AvailBytes, err)
		}
		writeFile("OPTIONS-1", 8192)
		writeFile("MANIFEST-2", 2<<20)
		disk.sizeBytes += 64 << 20
	})
	if writeFile("3.sst", 24<<20); waitCount != 1 {
		t.Errorf("the table was written after %d waits, expected 1", waitCount)
	}
}
