package backup_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestRetentionFreesALocationThatCannotBeWritten(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	follower := old.startFollower(location, "--base-interval=1s")
	old.waitForObjects(location, "bases", 3)
	old.mintMoney(1, 77)
	follower.stop()
	baseCount := len(old.listObjects(location, "bases"))

	// runUnwritable runs a follower whose writes fail, until that has deleted an abandoned temporary file and expectedCount bases remain.
	runUnwritable := func(retention string, expectedCount int) {
		partialPath := filepath.Join(location, "base-parts/.partial-ABANDONED")
		requireNoError(t, errors.Join(os.WriteFile(partialPath, nil, 0o600), os.Chtimes(partialPath, time.Time{}, time.Now().Add(-24*time.Hour))))
		process := &followerProcess{t: t, Cmd: exec.CommandContext(old.ctx, "sh", "-c", `ulimit -f 0 && exec "$@"`, "sh",
			clustertest.GetBinary(t), "backup", "--follow", location, "--retain", retention, "--cluster-dir", old.Directory())}
		requireNoError(t, process.Start())
		defer process.kill()
		old.waitUntil(func() error {
			_, err := os.Stat(partialPath)
			if count := len(old.listObjects(location, "bases")); count != expectedCount || !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("--retain %s: %d bases, expected %d; the temporary file is deleted: %t", retention, count, expectedCount, errors.Is(err, fs.ErrNotExist))
			}
			return nil
		})
	}
	runUnwritable("24h", baseCount)
	runUnwritable("1ms", 2)
	requireNoError(t, old.Stop())
	restoreLocation(t, location).assertBalance(1, 77)
}
