package checker_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// The restored cluster has fetched little of its history when the checker starts to read it.
func TestIncrementalBackupUnderFaultsKeepsEveryPromise(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{ShardCount: 2, NodeArguments: []string{"--history-segment-size=32KiB"}})
	traffic, location := startTraffic(t, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t)), t.TempDir()
	defer traffic.stopCallers()
	var output strings.Builder
	startBackup := func() *exec.Cmd {
		command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "backup", "--follow", location, "--base-interval=1s", "--retain=2s", "--cluster-dir", cluster.Directory())
		command.Stdout, command.Stderr = &output, &output
		requireNoError(t, command.Start())
		return command
	}
	listBases := func() []string {
		paths, _ := filepath.Glob(filepath.Join(location, "bases/*.json"))
		return append([]string{""}, paths...)
	}
	waitForBase := func() {
		earlier := listBases()
		_, err := cluster.WaitUntil(t.Context(), func(*meridianv1.ClusterStatus) bool {
			paths := listBases()
			return paths[len(paths)-1] > earlier[len(earlier)-1]
		})
		requireNoError(t, err)
	}
	command := startBackup()
	for round, node := range cluster.Nodes() {
		waitForBase()
		requireNoError(t, node.Kill())
		traffic.world.waitForAnswers(t, 500)
		requireNoError(t, errors.Join(command.Process.Kill(), node.Restart()))
		_ = command.Wait()
		command = startBackup()
		_, err := cluster.WaitUntilHealthy(t.Context())
		if requireNoError(t, err); round == 0 {
			requireNoError(t, cluster.splitShard(t))
		}
	}
	waitForBase()
	traffic.finish(t)
	if err := errors.Join(command.Process.Signal(os.Interrupt), command.Wait(), cluster.Stop()); err != nil {
		t.Fatalf("%v: %s", err, &output)
	}
	restored := clustertest.Start(t, localcluster.Options{RestoreArguments: []string{location, "--old-cluster-dead", "--download-history=1"}})
	traffic.clusterDirectory = restored.Directory()
	requireNoViolation(t, traffic.verify(t, true))
	requireNoError(t, restored.RunCommand(t.Context(), "audit"))
}
