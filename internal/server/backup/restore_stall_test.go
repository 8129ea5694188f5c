package backup

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
)

func TestNodeNeedsTheBackupWhileItCopiesAReplica(t *testing.T) {
	files, source, results := deferred.NewFS(t.Context(), vfs.Default, nil), &meridianv1.RestoreSource{Directory: t.TempDir()}, make(chan error)
	manifestPath, replicaDirectory := filepath.Join(source.Directory, "manifest.json"), t.TempDir()
	if err := syscall.Mkfifo(manifestPath, 0o600); err != nil {
		t.Fatal(err)
	}
	go func() { results <- RestoreReplica(files, source, 1, replicaDirectory) }()
	// The call returns once the copy has opened the pipe, whose read then blocks.
	pipe, err := os.OpenFile(manifestPath, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	if files.GetRemainingBytes() == 0 {
		t.Error("no bytes remain during the copy, expected some")
	}
	pipe.Close()
	if err := <-results; err == nil || files.GetRemainingBytes() != 0 {
		t.Errorf("the copy of an empty manifest returned %v with %d remaining bytes, expected an error and none", err, files.GetRemainingBytes())
	}
}
