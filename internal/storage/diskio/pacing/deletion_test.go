package pacing

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestDeletionDefersOnlyLargeFilesWithoutAnotherLink(t *testing.T) {
	parent := t.TempDir()
	directory, linkPath := filepath.Join(parent, "deleted"), filepath.Join(parent, "link")
	writeFile := func(name string, sizeBytes int) error {
		return os.WriteFile(filepath.Join(directory, name), make([]byte, sizeBytes), 0o600)
	}
	files := NewDeletionFS(NewWritebackFS())
	err := errors.Join(os.Mkdir(directory, 0o700), writeFile("small", 100), writeFile("large", 2<<20), writeFile("linked", 3<<20),
		os.Link(filepath.Join(directory, "linked"), linkPath), files.RemoveAll(directory))
	if err != nil {
		t.Fatal(err)
	}
	if err := files.Remove(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("removing the directory again returned %v, expected %v", err, fs.ErrNotExist)
	}
	if content, err := os.ReadFile(linkPath); err != nil || len(content) != 3<<20 {
		t.Errorf("the other link has %d bytes and error %v, expected %d bytes", len(content), err, 3<<20)
	}
	if backlogBytes := files.backlogBytes.Load(); backlogBytes != 2<<20 {
		t.Fatalf("backlog of %d bytes, expected %d", backlogBytes, 2<<20)
	}
	var delay time.Duration
	if files.releaseNextFile(func(added time.Duration) { delay += added }); delay != time.Second/16 || files.backlogBytes.Load() != 0 {
		t.Errorf("delay %v and backlog of %d bytes, expected %v and 0", delay, files.backlogBytes.Load(), time.Second/16)
	}
}
