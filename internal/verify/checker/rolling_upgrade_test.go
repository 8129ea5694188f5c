package checker_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/base/protocol"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

const upgradeStepTimeout = 2 * time.Minute

// upgradeRun is a cluster under the random traffic, with the binaries of protocol.Version and protocol.TestVersion.
type upgradeRun struct {
	*recordedCluster
	t                    *testing.T
	traffic              *trafficRun
	oldBinary, newBinary string
}

func TestRollingUpgradeKeepsEveryPromise(t *testing.T) {
	r := &upgradeRun{t: t, oldBinary: clustertest.GetBinary(t), newBinary: clustertest.GetNextBinary(t)}
	r.recordedCluster = startRecordedCluster(t, localcluster.Options{ShardCount: 3})
	r.traffic = startTraffic(t, r.Directory(), t.TempDir(), r.oldBinary)
	defer r.traffic.stopCallers()
	continuousBackup, mixedBackup, newBackup := filepath.Join(t.TempDir(), "continuous"), t.TempDir(), t.TempDir()
	stopBackup := r.startContinuousBackup(continuousBackup)

	r.runMixedVersions(mixedBackup)
	imageDirectory := r.rollBackAllNodes()
	switchTime := r.finalizeUpgrade()
	r.refuseOldBinary(imageDirectory)
	r.requireOutput(r.oldBinary, "backup", newBackup)
	requireNoError(t, r.restartAllNodes())
	r.waitForProgress()
	r.requireEntryVersion(protocol.TestVersion)
	r.traffic.finish(t)
	stopBackup()
	requireNoError(t, r.CheckProcesses())
	requireNoViolation(t, r.traffic.verify(t, true))
	requireNoError(t, r.Stop())

	r.requireRefusal(fmt.Sprintf("has protocol version %d", protocol.TestVersion), r.oldBinary, r.listRestoreArguments(newBackup)...)
	r.requireRefusal(fmt.Sprintf("has format version %d", protocol.TestVersion), r.oldBinary, r.listRestoreArguments(continuousBackup)...)
	r.restoreAndAudit(r.oldBinary, mixedBackup)
	r.restoreAndAudit(r.oldBinary, continuousBackup, "--until", backup.FormatTime(switchTime.UnixNano()))
	r.restoreAndAudit(r.newBinary, continuousBackup)
}

// runMixedVersions leaves two nodes on each binary. Both kinds lead shards, split one, and send and receive snapshots.
func (r *upgradeRun) runMixedVersions(backupDirectory string) {
	r.restartNode(r.Nodes()[0], r.newBinary)
	r.restartNode(r.Nodes()[1], r.newBinary)
	r.requireRefusal("nodes [3] do not support", r.newBinary, "finalize-upgrade")
	r.SetBinary(r.oldBinary)
	_, err := r.AddNode("rack1")
	requireNoError(r.t, err)
	requireNoError(r.t, r.splitShard(r.t))
	r.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		isEveryNodeLeading := len(status.Nodes) == 4
		for _, node := range status.Nodes {
			isEveryNodeLeading = isEveryNodeLeading && node.LeaderCount > 0
		}
		return isEveryNodeLeading && status.Settled
	})
	r.waitForProgress()
	r.requireStatus(fmt.Sprintf(`at protocol version %d\.(?s:.*)\n2 .* ms +%d .*\n3 .* ms +%d (?s:.*)nodes \[3 4\] do not support`,
		protocol.Version, protocol.TestVersion, protocol.Version))
	r.requireEntryVersion(protocol.Version)
	r.requireOutput(r.newBinary, "backup", backupDirectory)
}

// rollBackAllNodes upgrades every node and returns it to the old binary. It returns a copy of the first node's disk.
func (r *upgradeRun) rollBackAllNodes() (imageDirectory string) {
	for _, node := range r.Nodes()[2:] {
		r.restartNode(node, r.newBinary)
	}
	r.requireStatus("all nodes support protocol version")
	r.requireEntryVersion(protocol.Version)
	first, imageDirectory := r.Nodes()[0], filepath.Join(r.Directory(), "image")
	requireNoError(r.t, first.Stop())
	requireNoError(r.t, os.CopyFS(imageDirectory, os.DirFS(first.DataDirectory)))
	for _, node := range r.Nodes() {
		r.restartNode(node, r.oldBinary)
	}
	return imageDirectory
}

// finalizeUpgrade returns a time at which the cluster had the old version, and at least a second before the switch.
func (r *upgradeRun) finalizeUpgrade() time.Time {
	for _, node := range r.Nodes() {
		r.restartNode(node, r.newBinary)
	}
	last, oldVersionTime := r.Nodes()[3], time.Now()
	requireNoError(r.t, last.Kill())
	r.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.Available && !status.Nodes[3].Live })
	r.requireRefusal("nodes [4] are down", r.newBinary, "finalize-upgrade")
	r.requireStatus(fmt.Sprintf(`\n4 +active, DOWN .* - +%d `, protocol.TestVersion))
	r.restartNode(last, r.newBinary)
	r.requireEntryVersion(protocol.Version)
	for range 2 {
		r.requireOutput(r.oldBinary, "finalize-upgrade")
	}
	r.waitForProgress()
	r.requireStatus(fmt.Sprintf(`at protocol version %d\.`, protocol.TestVersion))
	return oldVersionTime
}

// refuseOldBinary starts it on a current disk, on the older one in imageDirectory, and on an empty one.
func (r *upgradeRun) refuseOldBinary(imageDirectory string) {
	node := r.Nodes()[0]
	for _, prepareDisk := range []func() error{
		func() error { return nil },
		func() error {
			requireNoError(r.t, node.Wipe())
			return os.Rename(imageDirectory, node.DataDirectory)
		},
		node.Wipe,
	} {
		requireNoError(r.t, node.Stop())
		requireNoError(r.t, prepareDisk())
		requireFailedStart(r.t, r.Cluster, node, r.oldBinary,
			fmt.Sprintf("this binary has protocol version %d, but the cluster requires version %d", protocol.Version, protocol.TestVersion))
		r.SetBinary(r.newBinary)
		requireNoError(r.t, node.Restart())
		r.waitForProgress()
	}
}

// requireRefusalOfMixedReleases starts this release on one node of a cluster that runs releasedBinary, and then returns that node to it.
func requireRefusalOfMixedReleases(t *testing.T, cluster *localcluster.Cluster, releasedBinary string) {
	t.Helper()
	node := cluster.Nodes()[1]
	requireNoError(t, node.Stop())
	requireFailedStart(t, cluster, node, clustertest.GetBinary(t), "runs the first release, which cannot run beside this one")
	cluster.SetBinary(releasedBinary)
	requireNoError(t, node.Restart())
	_, err := cluster.WaitUntilHealthy(t.Context())
	requireNoError(t, err)
}

func requireFailedStart(t *testing.T, cluster *localcluster.Cluster, node *localcluster.Node, binary, expectedError string) {
	t.Helper()
	requireNoError(t, os.Truncate(node.LogPath, 0))
	cluster.SetBinary(binary)
	requireNoError(t, node.Restart())
	ctx, cancel := context.WithTimeout(t.Context(), upgradeStepTimeout)
	defer cancel()
	_, err := cluster.WaitUntil(ctx, func(*meridianv1.ClusterStatus) bool { return false })
	if exitError := cluster.CheckProcesses(); exitError == nil || !strings.Contains(exitError.Error(), expectedError) {
		t.Fatalf("the start of %s ended with %v, expected an exit with %q", node.Name, err, expectedError)
	}
}

func (r *upgradeRun) restartNode(node *localcluster.Node, binary string) {
	r.t.Helper()
	requireNoError(r.t, node.Stop())
	r.SetBinary(binary)
	requireNoError(r.t, node.Restart())
	r.waitForProgress()
}

// waitForProgress waits until every node is up and caught up, and the traffic has then had more answers.
func (r *upgradeRun) waitForProgress() {
	r.t.Helper()
	r.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		isEveryNodeLive := len(status.Nodes) == len(r.Nodes())
		for _, node := range status.Nodes {
			isEveryNodeLive = isEveryNodeLive && node.Live
		}
		return isEveryNodeLive && status.Available && status.FailuresTolerated == 1 && status.TopologyGroup.FailuresTolerated == 1
	})
	r.traffic.world.waitForAnswers(r.t, 1000)
}

func (r *upgradeRun) waitUntil(condition func(*meridianv1.ClusterStatus) bool) *meridianv1.ClusterStatus {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), upgradeStepTimeout)
	defer cancel()
	status, err := r.WaitUntil(ctx, condition)
	requireNoError(r.t, err)
	return status
}

// requireEntryVersion checks the first byte of the latest entry of each shard.
func (r *upgradeRun) requireEntryVersion(expected byte) {
	r.t.Helper()
	credentials, err := r.LoadCredentials("operator")
	requireNoError(r.t, err)
	status := r.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.Available })
	for _, shard := range status.Shards {
		connection, err := credentials.DialGRPC(r.FindNode(status, shard.Leader).ClientAddress)
		requireNoError(r.t, err)
		defer connection.Close()
		// The range is long enough to have an entry that is not Raft's own, and ends with one that has been applied.
		request := &meridianv1.ReadLogRequest{Shard: shard.Id, AfterIndex: shard.CommitIndex - 10, LastIndex: shard.CommitIndex}
		var log *meridianv1.ShardLog
		r.waitUntil(func(*meridianv1.ClusterStatus) bool {
			log, err = meridianv1.NewBackupsClient(connection).ReadLog(r.t.Context(), request)
			return err == nil
		})
		if version := log.Entries[len(log.Entries)-1].Data[0]; version != expected {
			r.t.Fatalf("shard %d logs entries of version %d, expected %d", shard.Id, version, expected)
		}
	}
}

// startContinuousBackup runs the old binary, and returns once it has a base.
func (r *upgradeRun) startContinuousBackup(directory string) (stop func()) {
	var output strings.Builder
	command := exec.CommandContext(r.t.Context(), r.oldBinary, "backup", "--follow", directory, "--cluster-dir", r.Directory())
	command.Stdout, command.Stderr = &output, &output
	requireNoError(r.t, command.Start())
	r.waitUntil(func(*meridianv1.ClusterStatus) bool {
		_, err := backup.FindRestorePoint(r.t.Context(), directory, backup.LatestTime)
		return err == nil
	})
	return func() {
		requireNoError(r.t, command.Process.Signal(os.Interrupt))
		if err := command.Wait(); err != nil {
			r.t.Fatalf("the continuous backup ended with %v: %s", err, &output)
		}
	}
}

func (r *upgradeRun) listRestoreArguments(location string) []string {
	return []string{"restore", location, "--old-cluster-dead", "--cluster-dir", r.t.TempDir()}
}

func (r *upgradeRun) restoreAndAudit(binary string, arguments ...string) {
	r.t.Helper()
	restored := clustertest.Start(r.t, localcluster.Options{Binary: binary, RestoreArguments: append(arguments, "--old-cluster-dead")})
	r.requireOutput(binary, "audit", "--cluster-dir", restored.Directory())
	requireNoError(r.t, restored.Stop())
}

func (r *upgradeRun) runBinary(binary string, arguments []string) (string, error) {
	command := exec.CommandContext(r.t.Context(), binary, arguments...)
	command.Env = append(command.Environ(), "MERIDIAN_CLUSTER_DIR="+r.Directory())
	output, err := command.CombinedOutput()
	return string(output), err
}

func (r *upgradeRun) requireOutput(binary string, arguments ...string) string {
	r.t.Helper()
	output, err := r.runBinary(binary, arguments)
	if err != nil {
		r.t.Fatalf("meridian %v: %v: %s", arguments, err, output)
	}
	return output
}

func (r *upgradeRun) requireRefusal(expectedError, binary string, arguments ...string) {
	r.t.Helper()
	if output, err := r.runBinary(binary, arguments); err == nil || !strings.Contains(output, expectedError) {
		r.t.Fatalf("meridian %v ended with %v and printed %q, expected an error with %q", arguments, err, output, expectedError)
	}
}

func (r *upgradeRun) requireStatus(pattern string) {
	r.t.Helper()
	if output := r.requireOutput(r.oldBinary, "status"); !regexp.MustCompile(pattern).MatchString(output) {
		r.t.Fatalf("the status does not match %q:\n%s", pattern, output)
	}
}
