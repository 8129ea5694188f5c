package checker_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

func TestIncrementalBackupUnderFaultsKeepsEveryPromise(t *testing.T) {
	location := t.TempDir()
	checkIncrementalBackup(t, location, location)
}

// checkIncrementalBackup gives location to the commands and the nodes, and lists it at reliableLocation. The restored cluster has
// fetched little of its history when the checker starts to read it.
func checkIncrementalBackup(t *testing.T, location, reliableLocation string) {
	cluster := startRecordedCluster(t, localcluster.Options{ShardCount: 2, NodeArguments: []string{"--history-segment-size=32KiB"}})
	traffic := startTraffic(t, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer traffic.stopCallers()
	output, err := os.Create(filepath.Join(t.TempDir(), "backup.log"))
	requireNoError(t, err)
	t.Cleanup(func() {
		if log, _ := os.ReadFile(output.Name()); t.Failed() {
			t.Logf("output of the backups:\n%s", log)
		}
		output.Close()
	})
	startBackup := func() *exec.Cmd {
		command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "backup", "--follow", clustertest.AllowBackupLocation(t, location),
			"--base-interval=1s", "--retain=2s", "--cluster-dir", cluster.Directory())
		command.Stdout, command.Stderr = output, output
		requireNoError(t, command.Start())
		return command
	}
	store, err := archive.OpenStore(t.Context(), reliableLocation)
	requireNoError(t, err)
	getNewestBase := func() (name string) {
		objects, err := store.ListObjects("bases", "")
		if requireNoError(t, err); len(objects) > 0 {
			name = objects[len(objects)-1].Name
		}
		return name
	}
	waitForBase := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		earlier := getNewestBase()
		_, err := cluster.WaitUntil(ctx, func(*meridianv1.ClusterStatus) bool { return getNewestBase() > earlier })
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
		} else if round == 1 {
			requireNoError(t, cluster.runCommand(t, "merge", "--to", "2"))
		}
	}
	waitForBase()
	traffic.finish(t)
	requireNoError(t, errors.Join(command.Process.Signal(os.Interrupt), command.Wait(), cluster.Stop()))
	restored := clustertest.Start(t, localcluster.Options{RestoreArguments: []string{location, "--old-cluster-dead", "--download-history=1"}})
	traffic.clusterDirectory = restored.Directory()
	requireNoViolation(t, traffic.verify(t, true))
	requireNoError(t, restored.RunCommand(t.Context(), "audit"))
}
