package checker_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

const (
	upgradeStepTimeout  = 2 * time.Minute
	progressAnswerCount = 500
)

// upgradeRun is a cluster under the random traffic, and the two binaries that its nodes may run.
type upgradeRun struct {
	*recordedCluster
	t                      *testing.T
	traffic                *trafficRun
	oldBinary, newBinary   string
	oldVersion, newVersion binaryVersions
}

// binaryVersions is the latest cluster version of a binary, and the version of its log entries.
type binaryVersions struct {
	cluster uint32
	entry   byte
}

func (r *upgradeRun) readVersions(binary string) (versions binaryVersions) {
	output, err := exec.CommandContext(r.t.Context(), binary, "--version").Output()
	requireNoError(r.t, err)
	_, numbers, _ := strings.Cut(string(output), "log entry version ")
	_, err = fmt.Sscanf(numbers, "%d, cluster version %d", &versions.entry, &versions.cluster)
	requireNoError(r.t, err)
	return versions
}

// requireFailedStart starts node with binary, and waits for its exit with expectedError.
func requireFailedStart(t *testing.T, cluster *localcluster.Cluster, node *localcluster.Node, binary, expectedError string) {
	t.Helper()
	requireNoError(t, os.Truncate(node.LogPath, 0))
	cluster.SetBinary(binary)
	requireNoError(t, node.Restart())
	ctx, cancel := context.WithTimeout(t.Context(), upgradeStepTimeout)
	defer cancel()
	if err := node.WaitUntilReady(ctx); err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Fatalf("the start of %s ended with %v, expected an exit with %q", node.Name, err, expectedError)
	}
	node.AcknowledgeExit()
}

// restartNodes restarts one node after another with binary, as an orchestrator would.
func (r *upgradeRun) restartNodes(nodes []*localcluster.Node, binary string) {
	r.t.Helper()
	r.SetBinary(binary)
	for _, node := range nodes {
		requireNoError(r.t, node.Stop())
		requireNoError(r.t, node.Restart())
		r.waitForProgress()
	}
}

// waitForProgress waits until every node is ready, and the traffic has then had more answers.
func (r *upgradeRun) waitForProgress() {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), upgradeStepTimeout)
	defer cancel()
	for _, node := range r.Nodes() {
		requireNoError(r.t, node.WaitUntilReady(ctx))
	}
	r.traffic.world.waitForAnswers(r.t, progressAnswerCount)
}

func (r *upgradeRun) waitUntil(condition func(*meridianv1.ClusterStatus) bool) *meridianv1.ClusterStatus {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), upgradeStepTimeout)
	defer cancel()
	status, err := r.WaitUntil(ctx, condition)
	requireNoError(r.t, err)
	return status
}

func (r *upgradeRun) dialOperator(node *localcluster.Node) *grpc.ClientConn {
	credentials, err := r.LoadCredentials("operator")
	requireNoError(r.t, err)
	connection, err := credentials.DialGRPC(node.ClientAddress)
	requireNoError(r.t, err)
	r.t.Cleanup(func() { connection.Close() })
	return connection
}

// requireEntryVersion checks the first byte of the latest entry of each shard.
func (r *upgradeRun) requireEntryVersion(expected binaryVersions) {
	r.t.Helper()
	r.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		for _, shard := range status.Shards {
			if shard.Leader == 0 {
				return false
			}
			// The range is long enough to have an entry that is not Raft's own.
			request := &meridianv1.ReadLogRequest{Shard: shard.Id, AfterIndex: shard.CommitIndex - 10, LastIndex: shard.CommitIndex}
			log, err := meridianv1.NewBackupsClient(r.dialOperator(r.FindNode(status, shard.Leader))).ReadLog(r.t.Context(), request)
			if err != nil || len(log.Entries) == 0 {
				return false
			}
			if version := log.Entries[len(log.Entries)-1].Data[0]; version != expected.entry {
				r.t.Fatalf("shard %d logs entries of version %d, expected %d", shard.Id, version, expected.entry)
			}
		}
		return true
	})
}

// startContinuousBackup runs the old binary, and returns once it has a base.
func (r *upgradeRun) startContinuousBackup(directory string) (stop func()) {
	var output strings.Builder
	command := exec.CommandContext(r.t.Context(), r.oldBinary, "backup", "--follow", clustertest.AllowBackupLocation(r.t, directory), "--cluster-dir", r.Directory())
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
