package wal

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestFileWithAMappedPageIsReplacedByACopy(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("frame"), 10_000)
	var system unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(path), &system); err != nil || system.Type == unix.TMPFS_MAGIC {
		t.Skipf("the temporary directory has no disk: %v", err)
	}
	if err := os.WriteFile(path, expected, 0o600); err != nil {
		t.Fatal(err)
	}
	original, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer original.Close()
	mapping, err := unix.Mmap(int(original.Fd()), 0, len(expected), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	content, err := ReadDurableFile(vfs.Default, path, nil)
	stored, readError := os.ReadFile(path)
	if err != nil || readError != nil || !bytes.Equal(content, expected) || !bytes.Equal(stored, expected) {
		t.Fatalf("read %d and %d bytes with the errors %v and %v, expected the %d that were written", len(content), len(stored), err, readError, len(expected))
	}
	originalInfo, _ := original.Stat()
	if info, err := os.Stat(path); err != nil || os.SameFile(info, originalInfo) {
		t.Errorf("the path has the mapped file, or error %v, expected a copy", err)
	}
}
