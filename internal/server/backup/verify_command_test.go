package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestVerifyCommandNamesEachDamagedObject(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	directory, location := c.takeBackup(), c.takeContinuousBackup()
	assertVerified := func(verified string) {
		t.Helper()
		if output, err := runCommand(t, "backup", "verify", verified); err != nil || !strings.Contains(output, "has every action") {
			t.Fatalf("the verification of %s returned %v: %s", verified, err, output)
		}
	}
	assertVerified(directory)
	assertVerified(location)
	for objectDirectory, expected := range map[string]string{"base-parts": "is damaged", "increments": "the object is damaged"} {
		path := filepath.Join(location, c.listObjects(location, objectDirectory)[0].Name)
		flipBit(t, path)
		assertCommandFails(t, expected, "backup", "verify", location)
		flipBit(t, path)
		assertVerified(location)
	}
	tables, err := filepath.Glob(filepath.Join(directory, "shard-1/rows/*.sst"))
	requireNoError(t, err)
	flipBit(t, tables[0])
	assertCommandFails(t, tables[0]+" is damaged", "backup", "verify", directory)
	assertCommandFails(t, "not a complete backup", "backup", "verify", t.TempDir())
}

func TestVerifyCommandRestoresTheStoredBackups(t *testing.T) {
	for _, release := range storedReleases {
		for _, directory := range []string{release.backupDirectory, release.continuousDirectory} {
			if workDirectory := t.TempDir(); directory != "" {
				output, err := runCommand(t, "backup", "verify", directory, "--work-dir", workDirectory)
				if left, _ := os.ReadDir(workDirectory); err != nil || !strings.Contains(output, "The backup restores") || len(left) > 0 {
					t.Errorf("the verification of %s returned %v and left %v: %s", directory, err, left, output)
				}
			}
		}
	}
}

func TestVerifyCommandFindsWhatNoChecksumShows(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 2}), t.TempDir()
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	payment := client.NewTransaction(client.Party{Account: 1}, "fund").MintMoney(1, 1, 1).Request()
	_, err := c.ledger.Call(c.ctx, payment)
	requireNoError(t, err)
	follower.stop()
	requireNoError(t, backup.RemoveEntries(c.ctx, location, payment.GetAction().RequestId))

	// In the other cluster, one shard holds money that the other has minted.
	other := startCluster(t, localcluster.Options{ShardCount: 2})
	other.mintMoney(1, 100)
	for account := uint64(2); account < 10; account++ {
		_, err := other.ledger.Call(other.ctx, client.NewTransaction(client.Party{Account: 1}, "trade").Pay(1, account, 1, 1).Request())
		requireNoError(t, err)
	}
	directory := c.takeBackup()
	requireNoError(t, backup.ReplaceShard(directory, other.takeBackup(), 1))
	for verified, expected := range map[string]string{location: "the increments lack the entries", directory: "is not conserved"} {
		if output, err := runCommand(t, "backup", "verify", "--checksums-only", verified); err != nil {
			t.Fatalf("the checksums of %s have error %v: %s", verified, err, output)
		}
		assertCommandFails(t, expected, "backup", "verify", verified)
	}
}

func TestCommandsNeedNoTemporaryDirectory(t *testing.T) {
	workDirectory, clusterDirectory := t.TempDir(), t.TempDir()
	commands := [][]string{{"restore", storedReleases[0].backupDirectory, "--old-cluster-dead", "--cluster-dir", clusterDirectory}}
	// The first has format version 1, whose rows are verified too.
	for _, release := range []int{0, len(storedReleases) - 1} {
		commands = append(commands, []string{"backup", "verify", storedReleases[release].backupDirectory, "--work-dir", workDirectory})
	}
	for _, arguments := range commands {
		command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), arguments...)
		command.Env = append(os.Environ(), "TMPDIR="+filepath.Join(workDirectory, "absent"))
		if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "absent") {
			t.Errorf("meridian %v returned %v without a temporary directory: %s", arguments, err, output)
		}
	}
}
