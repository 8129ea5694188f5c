package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// heldCompactionFiles holds each compaction until isOpen is closed.
type heldCompactionFiles struct {
	vfs.FS
	isOpen, isCompacting chan struct{}
}

func (f heldCompactionFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		select {
		case f.isCompacting <- struct{}{}:
		default:
		}
		<-f.isOpen
	}
	return f.FS.Create(path, category)
}

func TestOpenDoesNotWaitForADueCompaction(t *testing.T) {
	files := heldCompactionFiles{vfs.NewMem(), make(chan struct{}), make(chan struct{}, 1)}
	s, err := Open(Options{FS: files.FS, Directory: "rows", IsBrief: true})
	for index := 0; index < l0CompactionThreshold && err == nil; index++ {
		batch := NewBatch()
		batch.Set([]byte("key"), []byte{byte(index)})
		err = s.Commit(batch)
	}
	if err != nil || s.Close() != nil {
		t.Fatal(err)
	}
	timeout := time.AfterFunc(30*time.Second, func() { close(files.isOpen) })
	if s, err = Open(Options{FS: files, Directory: "rows"}); err != nil || !timeout.Stop() {
		t.Fatalf("Open returned %v, or waited for the compaction", err)
	}
	close(files.isOpen)
	<-files.isCompacting
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
}
