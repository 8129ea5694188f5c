package backup_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// createVolumeRoot returns a directory with mode that holds only lost+found, as a new ext4 volume does.
func createVolumeRoot(t *testing.T, mode fs.FileMode) string {
	directory := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0))
	requireNoError(t, os.Chmod(directory, mode))
	return directory
}

func TestCommandsAcceptANewVolume(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, Directory: createVolumeRoot(t, 0o755)})
	backupDirectory := createVolumeRoot(t, 0o755)
	c.run("backup", backupDirectory)
	if info, err := os.Stat(backupDirectory); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("backup directory %v, error %v, expected mode 0700", info, err)
	}
	for _, arguments := range [][]string{{"init"}, {"restore", backupDirectory, "--old-cluster-dead"}} {
		arguments = append(arguments, "--cluster-dir", createVolumeRoot(t, 0o755), "--data-dir", createVolumeRoot(t, 0o755))
		if output, err := runCommand(t, arguments...); err != nil {
			t.Errorf("%v: error %v, output %q", arguments, err, output)
		}
	}
}

func TestBackupInSetgidDirectoryIsReadableByItsGroupOnly(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	directory := filepath.Join(createVolumeRoot(t, 0o750|fs.ModeSetgid), "backup")
	c.run("backup", directory)
	requireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		requireNoError(t, err)
		if expected := map[bool]fs.FileMode{true: 0o750, false: 0o640}[info.IsDir()]; info.Mode().Perm() != expected {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode().Perm(), expected)
		}
		return nil
	}))
}

func TestContinuousBackupInSetgidDirectoryIsReadableByItsGroup(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	location := filepath.Join(createVolumeRoot(t, 0o750|fs.ModeSetgid), "continuous")
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	follower.stop()
	requireNoError(t, filepath.Walk(location, func(path string, info fs.FileInfo, err error) error {
		requireNoError(t, err)
		if mode := info.Mode().Perm(); info.IsDir() && mode != 0o750 || mode&0o040 == 0 {
			t.Errorf("%s has mode %v, expected that the group can read it, and no other user enter it", path, mode)
		}
		return nil
	}))
}

func TestCreatedParentsOfABackupAreSharedOnlyBelowASetgidDirectory(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	sharedRoot, privateRoot := createVolumeRoot(t, 0o710|fs.ModeSetgid), createVolumeRoot(t, 0o755)
	c.run("backup", filepath.Join(sharedRoot, "2027", "01", "full"))
	c.run("backup", filepath.Join(privateRoot, "2027", "full"))
	location := filepath.Join(sharedRoot, "live", "continuous")
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	follower.stop()
	for path, expected := range map[string]fs.FileMode{
		sharedRoot: 0o710, sharedRoot + "/2027": 0o750, sharedRoot + "/2027/01": 0o750, sharedRoot + "/live": 0o750, privateRoot + "/2027": 0o700,
	} {
		info, err := os.Stat(path)
		if requireNoError(t, err); info.Mode().Perm() != expected {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode().Perm(), expected)
		}
	}
}
