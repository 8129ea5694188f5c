package clustertest

import (
	"os"
	"path/filepath"
	"testing"
)

// CreateRedundantArchive returns a new temporary directory with the file by which an operator confirms it for --archive-redundant.
func CreateRedundantArchive(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "meridian-archive-redundant"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	return directory
}
