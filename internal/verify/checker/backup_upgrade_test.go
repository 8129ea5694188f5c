//go:build slow

package checker_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestFifthReleaseStillUsesALocationWithIncrementalBases(t *testing.T) {
	r, location := &upgradeRun{t: t, newBinary: clustertest.GetBinary(t)}, clustertest.AllowBackupLocation(t, t.TempDir())
	world := newRandomWorld()
	r.oldBinary, world.supportedFields = buildRelease(t, "1093685")
	r.recordedCluster = startRecordedCluster(t, localcluster.Options{Binary: r.oldBinary, ShardCount: 2, NodeArguments: []string{"--history-segment-size=32KiB"}})
	r.traffic = startWorldTraffic(t, world, r.Directory(), t.TempDir(), r.oldBinary)
	defer r.traffic.stopCallers()
	listObjects := func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(location, pattern))
		return paths
	}
	takeBases := func(binary string, count int, arguments ...string) {
		var output strings.Builder
		command := exec.CommandContext(t.Context(), binary, append([]string{"backup", "--follow", location, "--cluster-dir", r.Directory(), "--base-interval=1s"}, arguments...)...)
		command.Stdout, command.Stderr = &output, &output
		requireNoError(t, command.Start())
		for range count {
			earlier := append([]string{""}, listObjects("bases/*.json")...)
			r.waitUntil(func(*meridianv1.ClusterStatus) bool {
				paths := listObjects("bases/*.json")
				return len(paths) > 0 && paths[len(paths)-1] > earlier[len(earlier)-1]
			})
		}
		if err := errors.Join(command.Process.Signal(os.Interrupt), command.Wait()); err != nil {
			t.Fatalf("%v: %s", err, &output)
		}
	}
	r.restartNodes(r.Nodes(), r.newBinary)
	takeBases(r.newBinary, 1)
	oldVersionTime := time.Now()
	if takeBases(r.newBinary, 1); len(listObjects("base-parts/shared-*")) > 0 {
		t.Fatal("a base is incremental before the switch")
	}
	r.requireOutput(r.newBinary, "finalize-upgrade")
	r.waitForProgress()
	takeBases(r.newBinary, 3)
	sharedCount := len(listObjects("base-parts/shared-*"))
	r.restoreAndAudit(r.oldBinary, location, "--until", backup.FormatTime(oldVersionTime.UnixNano()))

	// The old binary takes full bases, and its retention deletes the manifests of the others.
	takeBases(r.oldBinary, 4, "--retain=1ms")
	if actualCount := len(listObjects("base-parts/shared-*")); sharedCount == 0 || actualCount != sharedCount {
		t.Errorf("%d of %d shared parts remain, expected all and at least one", actualCount, sharedCount)
	}
	takeBases(r.newBinary, 2)
	r.requireOutput(r.newBinary, "backup", "verify", location)
}
