package checker_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

// The synthetic version changes the greeting of a connection, the layout of log entries and of checkpoints, and the data version.
func TestRollingUpgradeKeepsEveryPromise(t *testing.T) {
	runRollingUpgrade(t, newRandomWorld(), clustertest.GetBinary(t), clustertest.GetNextBinary(t))
}

// runRollingUpgrade takes a cluster under the traffic of world from oldBinary to newBinary, back, and forward again. If newBinary
// has a later cluster version, it then switches to that.
func runRollingUpgrade(t *testing.T, world *randomWorld, oldBinary, newBinary string) {
	r := &upgradeRun{t: t, oldBinary: oldBinary, newBinary: newBinary}
	r.oldVersion, r.newVersion = r.readVersions(oldBinary), r.readVersions(newBinary)
	r.recordedCluster = startRecordedCluster(t, localcluster.Options{Binary: oldBinary, ShardCount: 3})
	r.traffic = startWorldTraffic(t, world, r.Directory(), t.TempDir(), oldBinary)
	defer r.traffic.stopCallers()
	continuousBackup, mixedBackup, newBackup := filepath.Join(t.TempDir(), "continuous"), t.TempDir(), t.TempDir()
	stopBackup := r.startContinuousBackup(continuousBackup)

	r.runMixedVersions(mixedBackup)
	r.restartNodes(r.Nodes()[2:], newBinary)
	r.restartNodes(r.Nodes(), oldBinary)
	oldVersionTime := time.Now()
	r.restartNodes(r.Nodes(), newBinary)
	if r.hasNewVersion() {
		r.refuseSwitchWithoutNode()
		r.switchDuringFaults()
		r.refuseOldBinary()
	}
	r.requireOutput(newBinary, "backup", newBackup)
	requireNoError(t, r.restartAllNodes())
	r.waitForProgress()
	r.requireEntryVersion(r.newVersion)
	r.traffic.finish(t)
	stopBackup()
	requireNoError(t, r.CheckProcesses())
	requireNoViolation(t, r.traffic.verify(t, true))
	requireNoError(t, r.Stop())

	if r.hasNewVersion() {
		r.requireRefusal("use a newer binary", oldBinary, r.listRestoreArguments(newBackup)...)
		r.requireRefusal("use a newer binary", oldBinary, r.listRestoreArguments(continuousBackup)...)
	}
	r.restoreAndAudit(oldBinary, mixedBackup)
	r.restoreAndAudit(oldBinary, continuousBackup, "--until", backup.FormatTime(oldVersionTime.UnixNano()))
	r.restoreAndAudit(newBinary, continuousBackup)
}

func (r *upgradeRun) hasNewVersion() bool { return r.newVersion.cluster > r.oldVersion.cluster }

// runMixedVersions leaves two nodes on each binary. Both kinds lead shards, split one, and send and receive snapshots.
func (r *upgradeRun) runMixedVersions(backupDirectory string) {
	r.restartNodes(r.Nodes()[:2], r.newBinary)
	r.SetBinary(r.oldBinary)
	_, err := r.AddNode("rack1")
	requireNoError(r.t, err)
	requireNoError(r.t, r.splitShard(r.t))
	r.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		return len(status.Nodes) == 4 && status.Settled && !slices.ContainsFunc(status.Nodes, func(node *meridianv1.NodeStatus) bool { return node.LeaderCount == 0 })
	})
	r.waitForProgress()
	if r.hasNewVersion() {
		r.requireRefusal("nodes [3 4] do not support", r.newBinary, "finalize-upgrade")
		r.requireStatus(fmt.Sprintf(`at cluster version %d\.(?s:.*)\n2 .* ms +%d .*\n3 .* ms +%[1]d (?s:.*)nodes \[3 4\] do not support`, r.oldVersion.cluster, r.newVersion.cluster))
	}
	r.requireEntryVersion(r.oldVersion)
	r.requireOutput(r.newBinary, "backup", backupDirectory)
}

func (r *upgradeRun) refuseSwitchWithoutNode() {
	r.requireStatus("all nodes support cluster version")
	last := r.Nodes()[3]
	requireNoError(r.t, last.Kill())
	r.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.Available && !status.Nodes[3].Live })
	r.requireRefusal("nodes [4] are down", r.newBinary, "finalize-upgrade")
	r.requireStatus(fmt.Sprintf(`\n4 +active, DOWN .* - +%d `, r.newVersion.cluster))
	r.restartNodes([]*localcluster.Node{last}, r.newBinary)
}

// switchDuringFaults has a node miss the first step and return with the old binary, and kills all nodes between the steps and
// right after the second.
func (r *upgradeRun) switchDuringFaults() {
	laggard := r.requireVersionWithPausedNode()
	requireNoError(r.t, laggard.Kill())
	requireFailedStart(r.t, r.Cluster, laggard, r.oldBinary, r.describeOutdatedBinary())
	r.SetBinary(r.newBinary)
	for _, node := range r.Nodes() {
		requireNoError(r.t, node.Kill())
	}
	for _, node := range r.Nodes() {
		if node != laggard {
			requireNoError(r.t, node.Restart())
		}
	}
	r.traffic.world.waitForAnswers(r.t, progressAnswerCount)
	r.requireStatus(fmt.Sprintf(`at cluster version %d\.(?s:.*)the switch to cluster version %d waits for nodes`, r.oldVersion.cluster, r.newVersion.cluster))
	r.requireEntryVersion(r.oldVersion)

	requireNoError(r.t, laggard.Restart())
	r.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.ActiveVersion == r.newVersion.cluster })
	requireNoError(r.t, r.restartAllNodes())
	r.waitForProgress()
	r.requireOutput(r.oldBinary, "finalize-upgrade")
	r.requireEntryVersion(r.newVersion)
}

// requireVersionWithPausedNode has the cluster require the new version, on the last report of a node that it returns paused.
func (r *upgradeRun) requireVersionWithPausedNode() *localcluster.Node {
	for {
		status := r.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.TopologyGroup.Leader != 0 })
		leader, paused := r.FindNode(status, status.TopologyGroup.Leader), r.Nodes()[status.TopologyGroup.Leader%4]
		admin := meridianv1.NewAdminClient(r.dialOperator(leader))
		requireNoError(r.t, paused.Pause())
		// The call never succeeds, and is refused if it arrives after the node counts as down.
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		_, err := admin.FinalizeUpgrade(ctx, &meridianv1.FinalizeUpgradeRequest{Version: r.newVersion.cluster})
		if cancel(); err == nil {
			r.t.Fatalf("the cluster switched while %s was paused", paused.Name)
		}
		if r.waitUntil(func(*meridianv1.ClusterStatus) bool { return true }).RequiredVersion == r.newVersion.cluster {
			return paused
		}
		requireNoError(r.t, paused.Resume())
		r.waitForProgress()
	}
}

func (r *upgradeRun) describeOutdatedBinary() string {
	return fmt.Sprintf("supports cluster versions up to %d, but the cluster requires version %d", r.oldVersion.cluster, r.newVersion.cluster)
}

// refuseOldBinary starts it on a node's disk, on that disk without its cached topology, and on an empty one.
func (r *upgradeRun) refuseOldBinary() {
	node := r.Nodes()[0]
	for _, testCase := range []struct {
		prepareDisk   func() error
		expectedError string
	}{
		{func() error { return nil }, r.describeOutdatedBinary()},
		{func() error { return os.Remove(filepath.Join(node.DataDirectory, "topology")) }, "unsupported data version"},
		{node.Wipe, r.describeOutdatedBinary()},
	} {
		requireNoError(r.t, node.Stop())
		requireNoError(r.t, testCase.prepareDisk())
		requireFailedStart(r.t, r.Cluster, node, r.oldBinary, testCase.expectedError)
		r.SetBinary(r.newBinary)
		requireNoError(r.t, node.Restart())
		r.waitForProgress()
	}
}
