package backup_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// followerProcess is a run of `meridian backup --follow`.
type followerProcess struct {
	*exec.Cmd
	t      *testing.T
	output bytes.Buffer
}

func (c *testCluster) startFollower(location string, arguments ...string) *followerProcess {
	arguments = append([]string{"backup", "--follow", clustertest.AllowBackupLocation(c.t, location), "--cluster-dir", c.Directory()}, arguments...)
	process := &followerProcess{Cmd: exec.CommandContext(c.ctx, clustertest.GetBinary(c.t), arguments...), t: c.t}
	process.Stdout, process.Stderr = &process.output, &process.output
	requireNoError(c.t, process.Start())
	c.t.Cleanup(func() {
		if process.kill(); c.t.Failed() {
			c.t.Logf("output of the follower:\n%s", &process.output)
		}
	})
	return process
}

// kill may be called after the process has ended.
func (p *followerProcess) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}

func (p *followerProcess) stop() {
	requireNoError(p.t, p.Process.Signal(syscall.SIGTERM))
	requireNoError(p.t, p.Wait())
}

func (c *testCluster) waitUntil(condition func() error) {
	c.t.Helper()
	for err := condition(); err != nil; err = condition() {
		if time.Sleep(50 * time.Millisecond); c.ctx.Err() != nil {
			c.t.Fatalf("timeout: %v", err)
		}
	}
}

// waitUntilRestorable returns a present time once the backup at location can be restored to it.
func (c *testCluster) waitUntilRestorable(location string) (restorableTime int64) {
	c.t.Helper()
	c.waitUntil(func() error {
		_, err := backup.FindRestorePoint(c.ctx, location, backup.LatestTime)
		return err
	})
	restorableTime = time.Now().UnixNano()
	c.waitUntil(func() error {
		_, err := backup.FindRestorePoint(c.ctx, location, restorableTime)
		if err != nil && strings.Contains(err.Error(), "gap") {
			restorableTime = time.Now().UnixNano()
		}
		return err
	})
	return restorableTime
}

func (c *testCluster) listObjects(location, directory string) []archive.Object {
	store, err := archive.OpenStore(c.ctx, location)
	requireNoError(c.t, err)
	objects, err := store.ListObjects(directory, "")
	requireNoError(c.t, err)
	return objects
}

// restoreContinuous starts a cluster from the continuous backup at location, and audits it.
func restoreContinuous(t *testing.T, location string, arguments ...string) (*testCluster, *meridianv1.BackupManifest) {
	restored := startCluster(t, localcluster.Options{RestoreArguments: append([]string{location}, arguments...)})
	replayed, err := backup.Open(filepath.Join(restored.Directory(), "backup"))
	requireNoError(t, err)
	restored.run("audit")
	return restored, replayed.Manifest
}

func formatUntil(untilTime int64) string {
	return "--until=" + time.Unix(0, untilTime).Format(time.RFC3339Nano)
}

func TestContinuousBackupSurvivesLossOfCluster(t *testing.T) {
	checkLossOfCluster(t, filepath.Join(t.TempDir(), "continuous"))
}

func checkLossOfCluster(t *testing.T, location string) {
	old := startCluster(t, localcluster.Options{ShardCount: 3})
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	old.run("split", "--shard", "1")
	untilTime := old.waitUntilRestorable(location)

	// The follower misses a split, the checkpoints of an audit and an election.
	follower.kill()
	old.run("split", "--shard", "4")
	old.run("audit")
	requireNoError(t, old.Nodes()[0].Kill())
	follower = old.startFollower(location)
	old.waitUntilRestorable(location)
	requireNoError(t, old.Nodes()[0].Restart())
	_, err := old.WaitUntilHealthy(old.ctx)
	requireNoError(t, err)
	requireNoError(t, old.Nodes()[1].Pause())
	old.waitUntilRestorable(location)
	requireNoError(t, old.Nodes()[1].Resume())
	old.restartNodes()
	restorableTime := old.waitUntilRestorable(location)

	killTime := time.Now()
	for _, node := range old.Nodes() {
		requireNoError(t, node.Kill())
	}
	follower.kill()
	old.ledger.Close()
	actions := stopLoad()
	if bases := old.listObjects(location, "bases"); len(bases) != 1 {
		t.Fatalf("the bases are %v, expected only the first", bases)
	}

	assertCommandFails(t, "may still commit", "restore", location, "--cluster-dir", t.TempDir())
	restored, manifest := restoreContinuous(t, location, "--old-cluster-dead")
	beforeCount, afterCount := restored.compareWithCut(manifest, actions)
	t.Logf("restored %d actions and lost %d, those of the last %v", beforeCount, afterCount, killTime.Sub(time.Unix(0, manifest.CompleteTime)))
	if manifest.CompleteTime < restorableTime || len(manifest.Shards) != 5 || beforeCount == 0 {
		t.Fatalf("the cut has %d shards and %d actions at %d, expected 5 shards and actions at %d or later",
			len(manifest.Shards), beforeCount, manifest.CompleteTime, restorableTime)
	}
	restored.assertRetriesGetTheirResults(manifest, actions)
	highest := slices.MaxFunc(actions, func(left, right action) int { return int(left.result.TransactionId) - int(right.result.TransactionId) })
	restored.assignIdentifiers(map[string]uint64{"transaction ID": highest.result.TransactionId})
	assertCommandFails(t, "its own location", "backup", "--follow", location, "--cluster-dir", restored.Directory())
	requireNoError(t, restored.Stop())

	restored, manifest = restoreContinuous(t, location, "--old-cluster-dead", formatUntil(untilTime))
	if manifest.CompleteTime != untilTime || manifest.EndTime != untilTime || len(manifest.Shards) != 4 {
		t.Fatalf("the cut has %d shards from %d to %d, expected 4 at %d", len(manifest.Shards), manifest.CompleteTime, manifest.EndTime, untilTime)
	}
	restored.assertCut(manifest, actions)
}

// assertRetriesGetTheirResults repeats the last actions before the cut of manifest, which may have been undecided on a shard.
func (c *testCluster) assertRetriesGetTheirResults(manifest *meridianv1.BackupManifest, actions []action) {
	actions = slices.DeleteFunc(slices.Clone(actions), func(sent action) bool { return sent.acknowledgeTime >= manifest.CompleteTime })
	slices.SortFunc(actions, func(left, right action) int { return int(right.acknowledgeTime - left.acknowledgeTime) })
	for _, sent := range actions[:min(len(actions), 100)] {
		if response, err := c.ledger.Call(c.ctx, sent.request); err != nil || !response.Action.EqualVT(sent.result) {
			c.t.Fatalf("the retry of a restored action returned %v and error %v, expected %v", response, err, sent.result)
		}
	}
}

func TestRestoreCompletesASkewedCut(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 3}), t.TempDir()
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	old.run("split", "--shard", "1")
	dependencyTime := old.waitUntilRestorable(location)
	old.waitUntilRestorable(location)
	follower.stop()
	actions := stopLoad()
	requireNoError(t, old.Stop())

	requireNoError(t, backup.SkewCuts(t.Context(), location, 2))
	restored, manifest := restoreContinuous(t, location, "--old-cluster-dead")
	// Shard 2 has had messages from all others since then.
	manifest.CompleteTime = dependencyTime
	if beforeCount, _ := restored.compareWithCut(manifest, actions); beforeCount == 0 || len(manifest.Shards) != 4 {
		t.Fatalf("the cut has %d actions and %d shards, expected actions and 4 shards", beforeCount, len(manifest.Shards))
	}
}

func TestRestoreToAnyTimeOfASplit(t *testing.T) {
	// The round trip keeps transactions undecided, so the parent drains for several entries.
	old, location := startCluster(t, localcluster.Options{ShardCount: 2, RoundTrip: 10 * time.Millisecond}), t.TempDir()
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	firstTime := old.waitUntilRestorable(location)
	old.run("split", "--shard", "1")
	lastTime := old.waitUntilRestorable(location)
	follower.stop()
	actions := stopLoad()
	requireNoError(t, old.Stop())

	// A binary search finds the last instant at which the parent drains, and the first at which the new shard exists.
	for lastTime-firstTime > 1 {
		untilTime := firstTime + (lastTime-firstTime)/2
		point, err := backup.FindRestorePoint(t.Context(), location, untilTime)
		requireNoError(t, err)
		replayed, err := point.Replay(t.Context(), backup.ReplayOptions{Directory: t.TempDir(), ResidentBytes: 1 << 16})
		if requireNoError(t, err); len(replayed.Manifest.Shards) == 2 {
			firstTime = untilTime
		} else {
			lastTime = untilTime
		}
	}
	for expectedCount, untilTime := range map[int]int64{2: firstTime, 3: lastTime} {
		restored, manifest := restoreContinuous(t, location, "--old-cluster-dead", formatUntil(untilTime))
		restored.assertCut(manifest, actions)
		stopLoad = restored.startLoad()
		restored.run("split", "--shard", "2")
		restored.run("audit")
		stopLoad()
		if status, err := restored.GetStatus(restored.ctx); err != nil || len(status.Shards) != expectedCount+1 {
			t.Fatalf("the status is %v with error %v, expected %d shards", status, err, expectedCount+1)
		}
		requireNoError(t, restored.Stop())
	}
}

func TestTwoFollowersAndASealLoseNothing(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 2}), t.TempDir()
	stopLoad := old.startLoad()
	first := old.startFollower(location)
	beforeSealTime := old.waitUntilRestorable(location)
	second := old.startFollower(location)
	for range 3 {
		old.waitUntilRestorable(location)
	}
	first.kill()
	actions := stopLoad()
	status, err := old.GetStatus(old.ctx)
	requireNoError(t, err)
	old.run("seal", "--cluster-id", status.ClusterId)
	second.stop()
	requireNoError(t, old.Stop())

	assertCommandFails(t, "may still commit", "restore", location, formatUntil(beforeSealTime), "--cluster-dir", t.TempDir())
	restored, manifest := restoreContinuous(t, location)
	if beforeCount, _ := restored.compareWithCut(manifest, actions); beforeCount != len(actions) {
		t.Fatalf("%d actions were restored, expected all %d", beforeCount, len(actions))
	}
}

func TestFollowerStartsANewChainAfterAGap(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	beforeGapTime := old.waitUntilRestorable(location)
	follower.stop()
	// A rebuilt replica has no entry from before its snapshot.
	var gapTime int64
	for _, node := range old.Nodes() {
		requireNoError(t, node.Kill())
		requireNoError(t, node.Wipe())
		requireNoError(t, node.Restart())
		_, err := old.WaitUntilHealthy(old.ctx)
		requireNoError(t, err)
		gapTime = time.Now().UnixNano()
	}
	follower = old.startFollower(location)
	old.waitUntilRestorable(location)
	if follower.stop(); !strings.Contains(follower.output.String(), "has a gap") {
		t.Fatal("the follower did not report the gap")
	}
	actions := stopLoad()
	requireNoError(t, old.Stop())

	assertCommandFails(t, "has a gap", "restore", location, formatUntil(gapTime), "--old-cluster-dead", "--cluster-dir", t.TempDir())
	restored, manifest := restoreContinuous(t, location, "--old-cluster-dead")
	if beforeCount, _ := restored.compareWithCut(manifest, actions); beforeCount == 0 || manifest.CompleteTime < gapTime {
		t.Fatalf("the cut has %d actions at %d, expected some, after the gap at %d", beforeCount, manifest.CompleteTime, gapTime)
	}
	requireNoError(t, restored.Stop())
	restored, manifest = restoreContinuous(t, location, "--old-cluster-dead", formatUntil(beforeGapTime))
	restored.assertCut(manifest, actions)
}

func TestRetentionDeletesOnlyOldObjects(t *testing.T) { checkRetention(t, t.TempDir()) }

// checkUnusedPartsAreDeleted returns an error unless some of parts are deleted, and the newest base lists all others. A file
// that never changes keeps its part in every later base. On success it sets parts to those that remain.
func (c *testCluster) checkUnusedPartsAreDeleted(location string, parts *[]archive.Object) error {
	store, err := archive.OpenStore(c.ctx, location)
	requireNoError(c.t, err)
	bases := c.listObjects(location, "bases")
	var manifest bytes.Buffer
	if err := store.ReadObject(bases[len(bases)-1].Name, 0, bases[len(bases)-1].SizeBytes, &manifest); err != nil {
		return err
	}
	remaining := slices.DeleteFunc(c.listObjects(location, "base-parts"), func(part archive.Object) bool { return !slices.Contains(*parts, part) })
	if len(remaining) == len(*parts) {
		return fmt.Errorf("all %d parts exist", len(remaining))
	}
	for _, part := range remaining {
		if !bytes.Contains(manifest.Bytes(), []byte(part.Name)) {
			return fmt.Errorf("%s exists, although the newest base does not list it", part.Name)
		}
	}
	c.t.Logf("the newest base still lists %d of %d earlier parts", len(remaining), len(*parts))
	*parts = remaining
	return nil
}

func checkRetention(t *testing.T, location string) {
	const retention = 3 * time.Second
	old := startCluster(t, localcluster.Options{ShardCount: 2})
	stopLoad := old.startLoad()
	follower := old.startFollower(location, "--base-interval=2s", "--retain="+retention.String())
	firstTime := old.waitUntilRestorable(location)
	firstParts := old.listObjects(location, "base-parts")
	for _, directory := range []string{"bases", "increments"} {
		first := old.listObjects(location, directory)[0]
		old.waitUntil(func() error {
			if slices.Contains(old.listObjects(location, directory), first) {
				return fmt.Errorf("%s exists", first.Name)
			}
			return nil
		})
	}
	// One small file never changes, and has the same content in both shards.
	for len(firstParts) > 1 {
		old.waitUntil(func() error { return old.checkUnusedPartsAreDeleted(location, &firstParts) })
	}
	old.waitUntil(func() error {
		if _, err := backup.FindRestorePoint(old.ctx, location, firstTime); err == nil || !strings.Contains(err.Error(), "the earliest time") {
			return fmt.Errorf("the first time is restorable, or has error: %w", err)
		}
		return nil
	})
	follower.stop()
	oldestTime := time.Now().Add(-retention).UnixNano()
	actions := stopLoad()
	requireNoError(t, old.Stop())
	if _, err := backup.FindRestorePoint(t.Context(), location, oldestTime); err != nil && !strings.Contains(err.Error(), "the latest time") {
		t.Fatalf("the start of the retention period has error %v", err)
	}
	restored, manifest := restoreContinuous(t, location, "--old-cluster-dead")
	if beforeCount, _ := restored.compareWithCut(manifest, actions); beforeCount == 0 {
		t.Fatal("no action was restored")
	}
}

func TestRestoreNamesDamagedAndMissingObjects(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	follower := old.startFollower(location)
	earlyTime := old.waitUntilRestorable(location)
	for range 3 {
		old.waitUntilRestorable(location)
	}
	follower.stop()
	restore := func(arguments ...string) []string {
		return append([]string{"restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir()}, arguments...)
	}
	assertCommandFails(t, "the earliest time", restore("--until=2020-01-01T00:00:00+02:00")...)
	assertCommandFails(t, "the latest time", restore("--until=2200-01-01")...)
	assertCommandFails(t, "expected a time", restore("--until=yesterday")...)
	assertCommandFails(t, "has a single cut", "restore", old.takeBackup(), formatUntil(earlyTime))
	assertCommandFails(t, "is not empty", "backup", "--follow", old.takeBackup(), "--cluster-dir", old.Directory())
	assertCommandFails(t, "need --follow", "backup", t.TempDir(), "--retain=1h")

	increments := old.listObjects(location, "increments")
	last, previous := increments[len(increments)-1].Name, increments[len(increments)-2].Name
	requireNoError(t, os.Truncate(filepath.Join(location, previous), 40))
	assertCommandFails(t, previous+": the object is damaged", restore()...)
	requireNoError(t, os.Remove(filepath.Join(location, previous)))
	assertCommandFails(t, previous+" is missing", restore()...)
	requireNoError(t, os.Truncate(filepath.Join(location, last), 10))
	assertCommandFails(t, last+": the object is damaged", restore()...)
	if output, err := runCommand(t, restore(formatUntil(earlyTime))...); err != nil {
		t.Fatalf("a restore to before the damage failed: %v: %s", err, output)
	}
	part := old.listObjects(location, "base-parts")[0]
	requireNoError(t, os.WriteFile(filepath.Join(location, part.Name), make([]byte, part.SizeBytes), 0o600))
	assertCommandFails(t, "is damaged: it has", restore(formatUntil(earlyTime))...)
}
