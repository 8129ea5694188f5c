package checker_test

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// An operator asks for three merges, and a fault strikes a parent's leader before or during each. The planner then splits
// shards, and merges them again once they are cold.
func TestMergesKeepEveryPromiseUnderFaultsAndABackup(t *testing.T) {
	t.Parallel()
	cluster := startRecordedCluster(t, localcluster.Options{ShardCount: 6, EnableProxies: true, NodeArguments: []string{"--history-segment-size=1MiB"}})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	stopBackup := startContinuousBackup(t, cluster, backupDirectory)
	traffic := startTraffic(t, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer traffic.stopCallers()

	random := rand.New(rand.NewPCG(*trafficSeed, 0))
	for index, round := range []int{killRound, partitionRound, oldDiskRound} {
		mergeError, expectedCount := make(chan error, 1), 5-index
		go func() { mergeError <- cluster.RunCommand(t.Context(), "merge", "--to", strconv.Itoa(expectedCount)) }()
		leader := cluster.waitForPlannedMerge(t, expectedCount)
		time.Sleep(time.Duration(random.Int64N(int64(700 * time.Millisecond))))
		injectFault(t, cluster, leader, round, func() { traffic.world.waitForAnswers(t, 500) })
		cluster.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool { return len(status.Shards) == expectedCount })
		requireNoError(t, <-mergeError)
	}

	requireNoError(t, cluster.runCommand(t, "placement", "split-rate", "1"))
	cluster.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool { return len(status.Shards) > 3 })
	requireNoError(t, cluster.runCommand(t, "placement", "split-rate", "0"))
	requireNoError(t, cluster.runCommand(t, "placement", "merge-after", "1s"))
	cluster.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool { return len(status.Shards) == 3 && status.Settled })
	traffic.world.waitForAnswers(t, 500)
	traffic.finish(t)
	requireNoError(t, cluster.CheckProcesses())
	requireNoViolation(t, traffic.verify(t, true))
	requireRestorable(t, cluster, traffic, stopBackup, backupDirectory)
}

// waitForPlannedMerge returns the leader of the upper parent of the next merge, or of any shard if that has already led to shardCount.
func (c *recordedCluster) waitForPlannedMerge(t *testing.T, shardCount int) *localcluster.Node {
	t.Helper()
	var index int
	status := c.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool {
		index = slices.IndexFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool {
			return shard.Leader != 0 && (shard.MergesWith != 0 || len(status.Shards) == shardCount)
		})
		return index >= 0
	})
	return c.FindNode(status, status.Shards[index].Leader)
}
