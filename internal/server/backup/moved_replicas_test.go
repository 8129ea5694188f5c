package backup_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// addNodesInNewRacks returns once the nodes have joined and the cluster has settled. It also counts as settled before they join.
func (c *testCluster) addNodesInNewRacks(nodeCount int) {
	for index := range nodeCount {
		_, err := c.AddNode(fmt.Sprint("new-rack-", index))
		requireNoError(c.t, err)
	}
	_, err := c.WaitUntil(c.ctx, func(status *meridianv1.ClusterStatus) bool { return len(status.Nodes) == len(c.Nodes()) })
	requireNoError(c.t, err)
	_, err = c.WaitUntilSettled(c.ctx)
	requireNoError(c.t, err)
}

func TestContinuousBackupResumesAfterAllReplicasHaveMoved(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.kill()
	old.mintItem()
	untilTime := time.Now().UnixNano()
	const nodeCount = 3
	old.addNodesInNewRacks(nodeCount)
	for index := range nodeCount {
		old.run("node", "drain", fmt.Sprint(index+1))
	}
	follower = old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.stop()
	requireNoError(t, old.Stop())

	restored, _ := restoreContinuous(t, location, "--old-cluster-dead", formatUntil(untilTime))
	if records, _, err := restored.readFeed(nil); err != nil || len(records) != 1 {
		t.Fatalf("the restored cluster has %d records with error %v, expected 1", len(records), err)
	}
}

func TestDrainedNodeServesTheBacklogOfAShardWithoutALeader(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	_, err := old.WaitUntilSettled(old.ctx)
	requireNoError(t, err)
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	requireNoError(t, follower.Process.Signal(syscall.SIGSTOP))
	old.mintMoney(1, 77)
	old.addNodesInNewRacks(1)
	old.run("node", "drain", "1")
	old.killOtherNodes(old.Nodes()[0])
	requireNoError(t, errors.Join(follower.Process.Signal(syscall.SIGCONT), follower.Process.Signal(syscall.SIGTERM)))
	if follower.Wait() == nil {
		t.Error("the follower succeeded although the shard has no leader")
	}
	requireNoError(t, old.Stop())
	restored, _ := restoreContinuous(t, location, "--old-cluster-dead")
	restored.assertBalance(1, 77)
}
