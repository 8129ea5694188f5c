package backup_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestContinuousBackupResumesAfterAllReplicasHaveMoved(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.kill()
	old.mintItem()
	untilTime := time.Now().UnixNano()
	const nodeCount = 3
	for index := range nodeCount {
		_, err := old.AddNode(fmt.Sprint("new-rack-", index))
		requireNoError(t, err)
	}
	_, err := old.WaitUntilSettled(old.ctx)
	requireNoError(t, err)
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
	_, err = old.AddNode("new-rack")
	requireNoError(t, err)
	_, err = old.WaitUntilSettled(old.ctx)
	requireNoError(t, err)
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
