//go:build unix

package tables

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestDirectoryModeFollowsTheUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	for _, umask := range []int{0o022, 0o007, 0o077} {
		path := filepath.Join(t.TempDir(), "export")
		syscall.Umask(umask)
		directory, err := CreateDirectory(path, FormatJSONLines)
		if err == nil {
			err = directory.Commit()
		}
		if err != nil {
			t.Fatal(err)
		}
		info, err := os.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		if expected := os.FileMode(0o777 &^ umask); info.Mode().Perm() != expected {
			t.Errorf("with umask %04o, the mode is %v, expected %v", umask, info.Mode().Perm(), expected)
		}
	}
}
