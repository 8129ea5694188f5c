package checker_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// The rounds of injectFault that kill a node, cut it off, and return it to an old disk.
const killRound, partitionRound, oldDiskRound = 0, 2, 6

// The planner chooses each shard, slot and time. A fault then strikes the shard's leader, before or during the split.
func TestAutomaticSplitsKeepEveryPromiseUnderFaultsAndABackup(t *testing.T) {
	t.Parallel()
	cluster := startRecordedCluster(t, localcluster.Options{ShardCount: 2, EnableProxies: true, NodeArguments: []string{"--history-segment-size=1MiB"}})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	stopBackup := startContinuousBackup(t, cluster, backupDirectory)
	traffic := startTraffic(t, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer traffic.stopCallers()

	random := rand.New(rand.NewPCG(*trafficSeed, 0))
	for _, round := range []int{killRound, partitionRound, oldDiskRound} {
		requireNoError(t, cluster.runCommand(t, "placement", "split-rate", "1"))
		leader, expectedShardCount := cluster.waitForPlannedSplit(t)
		requireNoError(t, cluster.runCommand(t, "placement", "split-rate", "0"))
		time.Sleep(time.Duration(random.Int64N(int64(500 * time.Millisecond))))
		injectFault(t, cluster, leader, round, func() {
			cluster.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool { return len(status.Shards) >= expectedShardCount })
			traffic.world.waitForAnswers(t, 500)
		})
	}
	traffic.finish(t)
	requireNoError(t, cluster.CheckProcesses())
	requireNoViolation(t, traffic.verify(t, true))
	requireRestorable(t, cluster, traffic, stopBackup, backupDirectory)
}

// Every shard is asked to split at once, and a fault strikes a leader before or during the splits.
func TestConcurrentSplitsKeepEveryPromiseUnderFaultsAndABackup(t *testing.T) {
	t.Parallel()
	cluster := startRecordedCluster(t, localcluster.Options{ShardCount: 2, EnableProxies: true, NodeArguments: []string{"--history-segment-size=1MiB"}})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	stopBackup := startContinuousBackup(t, cluster, backupDirectory)
	traffic := startTraffic(t, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer traffic.stopCallers()

	random := rand.New(rand.NewPCG(*trafficSeed, 0))
	for _, round := range []int{partitionRound, killRound} {
		status := cluster.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool { return status.Settled })
		var group errgroup.Group
		for _, shard := range status.Shards {
			group.Go(func() error { return cluster.RunCommand(t.Context(), "split", "--shard", fmt.Sprint(shard.Id)) })
		}
		leader := cluster.waitForSplitSince(t, status)
		time.Sleep(time.Duration(random.Int64N(int64(700 * time.Millisecond))))
		injectFault(t, cluster, leader, round, func() { traffic.world.waitForAnswers(t, 500) })
		requireNoError(t, group.Wait())
	}
	traffic.world.waitForAnswers(t, 500)
	traffic.finish(t)
	requireNoError(t, cluster.CheckProcesses())
	requireNoViolation(t, traffic.verify(t, true))
	requireRestorable(t, cluster, traffic, stopBackup, backupDirectory)
}

// waitForSplitSince returns the leader of a shard that has changed since previous.
func (c *recordedCluster) waitForSplitSince(t *testing.T, previous *meridianv1.ClusterStatus) *localcluster.Node {
	t.Helper()
	var index int
	status := c.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool {
		index = slices.IndexFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool {
			return shard.Leader != 0 && !slices.ContainsFunc(previous.Shards, func(other *meridianv1.GroupStatus) bool {
				return other.Id == shard.Id && other.LastChange.GetTime() == shard.LastChange.GetTime()
			})
		})
		return index >= 0
	})
	return c.FindNode(status, status.Shards[index].Leader)
}

// requireRestorable stops cluster, and checks a restore of its continuous backup against the record of traffic.
func requireRestorable(t *testing.T, cluster *recordedCluster, traffic *trafficRun, stopBackup func(), backupDirectory string) {
	t.Helper()
	stopBackup()
	requireNoError(t, cluster.Stop())
	restored := clustertest.Start(t, localcluster.Options{RestoreArguments: []string{backupDirectory, "--old-cluster-dead"}})
	traffic.clusterDirectory = restored.Directory()
	requireNoViolation(t, traffic.verify(t, true))
	requireNoError(t, restored.RunCommand(t.Context(), "audit"))
}

func (c *recordedCluster) waitForStatus(t *testing.T, condition func(*meridianv1.ClusterStatus) bool) *meridianv1.ClusterStatus {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	status, err := c.WaitUntil(ctx, condition)
	requireNoError(t, err)
	return status
}

// waitForPlannedSplit returns the leader of a shard whose split is planned but not taken, and the number of shards after it.
func (c *recordedCluster) waitForPlannedSplit(t *testing.T) (leader *localcluster.Node, shardCount int) {
	t.Helper()
	var index int
	status := c.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool {
		index = slices.IndexFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool {
			return shard.Leader != 0 && strings.HasPrefix(shard.LastChange.GetDescription(), fmt.Sprintf("new shard %d,", len(status.Shards)+1))
		})
		return index >= 0
	})
	t.Logf("shard %d: %s", status.Shards[index].Id, status.Shards[index].LastChange.Description)
	return c.FindNode(status, status.Shards[index].Leader), len(status.Shards) + 1
}

// startContinuousBackup runs `meridian backup --follow` until stop, which requires that it stores every acknowledged action.
func startContinuousBackup(t *testing.T, cluster *recordedCluster, directory string) (stop func()) {
	t.Helper()
	var output strings.Builder
	command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "backup", "--follow", clustertest.AllowBackupLocation(t, directory), "--cluster-dir", cluster.Directory())
	command.Stdout, command.Stderr = &output, &output
	requireNoError(t, command.Start())
	return func() {
		t.Helper()
		requireNoError(t, command.Process.Signal(syscall.SIGINT))
		if err := command.Wait(); err != nil {
			t.Fatalf("meridian backup --follow: %v: %s", err, output.String())
		}
	}
}
