//go:build slow

package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestFollowerStartsAndTakesABaseAfterAnUnreadableManifest(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.stop()
	// A symbolic link to a directory is listed with a size, and each read of it fails with EISDIR.
	manifestPath := filepath.Join(location, old.listObjects(location, "bases")[0].Name)
	requireNoError(t, errors.Join(os.Remove(manifestPath), os.Symlink(location, manifestPath)))
	follower = old.startFollower(location)
	old.waitForObjects(location, "bases", 2)
	old.mintMoney(1, 77)
	follower.stop()
	requireNoError(t, old.Stop())
	restoreLocation(t, location).assertBalance(1, 77)
}
