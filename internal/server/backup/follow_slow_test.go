//go:build slow

package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestPausedFollowerDoesNotForkTheLocation(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	paused := old.startFollower(location)
	old.waitUntilRestorable(location)
	requireNoError(t, paused.Process.Signal(syscall.SIGSTOP))
	running := old.startFollower(location)
	// A rebuilt replica has no entry from before its snapshot.
	for _, node := range old.Nodes() {
		old.waitUntilRestorable(location)
		requireNoError(t, errors.Join(node.Kill(), node.Wipe(), node.Restart()))
		_, err := old.WaitUntilHealthy(old.ctx)
		requireNoError(t, err)
	}
	old.waitUntilRestorable(location)
	requireNoError(t, paused.Process.Signal(syscall.SIGCONT))
	if paused.stop(); strings.Contains(paused.output.String(), "has a gap") {
		t.Fatal("the paused follower reported a gap that the other one has filled")
	}
	old.mintMoney(1, 77)
	running.stop()
	requireNoError(t, old.Stop())
	restoreLocation(t, location).assertBalance(1, 77)
}

// restartAfter stops all nodes, calls change for each, and starts them again.
func (c *testCluster) restartAfter(change func(*localcluster.Node) error) {
	for _, step := range []func(*localcluster.Node) error{(*localcluster.Node).Stop, change, (*localcluster.Node).Restart} {
		for _, node := range c.Nodes() {
			requireNoError(c.t, step(node))
		}
	}
	_, err := c.WaitUntilHealthy(c.ctx)
	requireNoError(c.t, err)
}

func TestFollowerStartsAChainAfterTheNodesStartFromACopy(t *testing.T) {
	// The copy's log is shorter than the stored one when the follower resumes, or longer.
	for name, laterMintCount := range map[string]int{"shorter log": 1, "longer log": 400} {
		t.Run(name, func(t *testing.T) {
			old, location, copyDirectory := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir(), t.TempDir()
			old.restartAfter(func(node *localcluster.Node) error {
				return os.CopyFS(filepath.Join(copyDirectory, node.Name), os.DirFS(node.DataDirectory))
			})
			follower := old.startFollower(location)
			old.waitUntilRestorable(location)
			for range 100 {
				old.mintMoney(1, 1)
			}
			follower.stop()
			old.restartAfter(func(node *localcluster.Node) error {
				return errors.Join(node.Wipe(), os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(copyDirectory, node.Name))))
			})
			for range laterMintCount {
				old.mintMoney(2, 1)
			}
			follower = old.startFollower(location)
			old.waitUntilRestorable(location)
			follower.stop()
			restored := restoreLocation(t, location)
			restored.assertBalance(1, 0)
			restored.assertBalance(2, int64(laterMintCount))
		})
	}
}

// killSecondShard kills two nodes that have a replica of the second shard and none of the first, and returns an account of the first.
func (c *testCluster) killSecondShard(status *meridianv1.ClusterStatus) (healthyAccount uint64) {
	ids := slices.DeleteFunc(slices.Clone(status.Shards[1].Placement), func(id uint32) bool { return slices.Contains(status.Shards[0].Placement, id) })
	if len(ids) < 2 {
		c.t.Fatalf("the shards %v share two nodes", status.Shards)
	}
	for _, id := range ids[:2] {
		requireNoError(c.t, c.FindNode(status, id).Kill())
	}
	for healthyAccount = 1000; uint32(command.AccountSlot(healthyAccount)) > status.Shards[0].LastSlot; {
		healthyAccount++
	}
	return healthyAccount
}

func TestHealthyShardIsBackedUpWhileAnotherHasNoLeader(t *testing.T) {
	// Most of the test is the wait for a timeout.
	t.Parallel()
	for name, hasLoad := range map[string]bool{"independent shards": false, "cross-shard load": true} {
		t.Run(name, func(t *testing.T) {
			old, location := startCluster(t, localcluster.Options{ShardCount: 2, NodeCount: 6}), t.TempDir()
			status, err := old.WaitUntilSettled(old.ctx)
			requireNoError(t, err)
			stopLoad := func() []action { return nil }
			if hasLoad {
				stopLoad = old.startLoad()
			}
			follower := old.startFollower(location)
			old.waitUntilRestorable(location)
			account := old.killSecondShard(status)
			old.mintMoney(account, 77)
			requireNoError(t, follower.Process.Signal(syscall.SIGTERM))
			if follower.Wait() == nil {
				t.Error("the follower succeeded although its last increment lacks a shard")
			}
			old.ledger.Close()
			actions := stopLoad()
			requireNoError(t, old.Stop())

			restored, manifest := restoreContinuous(t, location, "--old-cluster-dead")
			if !slices.Contains(manifest.UnavailableShards, 2) {
				t.Errorf("the unavailable shards are %v, expected to include 2", manifest.UnavailableShards)
			}
			// Under load, the first shard has probably logged a message whose cause only the killed nodes knew to be committed.
			if restored.compareWithCut(manifest, actions); !hasLoad {
				restored.assertBalance(account, 77)
			}
			output, err := runCommand(t, "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir())
			if expected := "shard 2 lacks the actions after " + backup.FormatTime(manifest.Shards[1].Cut.Time); err != nil || !strings.Contains(output, expected) {
				t.Errorf("the restore returned %v with output %q, expected %q", err, output, expected)
			}
		})
	}
}

func TestPausedBackupDoesNotBlockTheNext(t *testing.T) {
	// Most of the test is the wait for a timeout.
	t.Parallel()
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	c.exportFirstShard(c.findFirstLeader(), credentials)
	c.takeBackup()
}

func TestBackupIsRepeatedIfTheLeaderFailsDuringTheCut(t *testing.T) {
	old := startCluster(t, localcluster.Options{ShardCount: 1})
	leader := old.findFirstLeader()
	old.mintMoney(1, 70)
	old.takeBackup()
	requireNoError(t, os.Rename(listReplicaFiles(t, leader, "rows")[0], filepath.Join(t.TempDir(), "rows")))
	old.mintMoney(1, 7)
	restoreCluster(t, old.takeBackup()).assertBalance(1, 77)
}
