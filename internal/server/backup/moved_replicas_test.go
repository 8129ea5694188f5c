package backup_test

import (
	"fmt"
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
