package clustertest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/storage/diskio/directories"
)

// AllowBackupLocation keeps `backup --follow` from taking a test's empty directory at or above location for a mount point, and returns location.
func AllowBackupLocation(t testing.TB, location string) string {
	t.Helper()
	if strings.Contains(location, "://") {
		return location
	}
	empty, err := directories.FindPossibleMountPoint(location)
	if empty != "" {
		// A location that does not exist is left to the command.
		err = os.Mkdir(filepath.Join(empty, "catalog"), 0o700)
	}
	if err != nil {
		t.Fatal(err)
	}
	return location
}
