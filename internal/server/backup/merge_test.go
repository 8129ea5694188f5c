package backup_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

// countShardsAt replays the continuous backup at location up to untilTime.
func countShardsAt(t *testing.T, location string, untilTime int64) int {
	t.Helper()
	point, err := backup.FindRestorePoint(t.Context(), location, untilTime)
	requireNoError(t, err)
	replayed, err := point.Replay(t.Context(), backup.ReplayOptions{Directory: t.TempDir(), ResidentBytes: 1 << 16})
	requireNoError(t, err)
	return len(replayed.Manifest.Shards)
}

func TestRestoreToAnyTimeOfAMerge(t *testing.T) {
	// The round trip separates the steps of the merge.
	old, location := startCluster(t, localcluster.Options{ShardCount: 3, RoundTrip: 10 * time.Millisecond}), t.TempDir()
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	firstTime := old.waitUntilRestorable(location)
	old.run("merge", "--shard", "1")
	lastTime := old.waitUntilRestorable(location)
	follower.stop()
	actions := stopLoad()
	requireNoError(t, old.Stop())

	// A binary search finds the last instant at which only the lower parent is frozen, and the first at which the new shard exists.
	for lastTime-firstTime > int64(time.Millisecond) {
		if untilTime := firstTime + (lastTime-firstTime)/2; countShardsAt(t, location, untilTime) == 3 {
			firstTime = untilTime
		} else {
			lastTime = untilTime
		}
	}
	for expectedCount, untilTime := range map[int]int64{3: firstTime, 2: lastTime} {
		restored, manifest := restoreContinuous(t, location, "--old-cluster-dead", formatUntil(untilTime))
		if len(manifest.Shards) != expectedCount {
			t.Fatalf("the restore has %d shards, expected %d", len(manifest.Shards), expectedCount)
		}
		restored.assertCut(manifest, actions)
		stopLoad = restored.startLoad()
		restored.run("merge", "--to", "1")
		restored.run("audit")
		stopLoad()
		restored.assertRetriesGetTheirResults(manifest, actions)
		requireNoError(t, restored.Stop())
	}
}

func TestFollowerThatMissedMergesContinuesItsChain(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 3}), t.TempDir()
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	firstTime := old.waitUntilRestorable(location)
	follower.kill()
	// The shards 4 and 5 begin and end while it is down.
	old.run("merge", "--shard", "2")
	old.run("split", "--shard", "4")
	old.run("merge", "--shard", "1")
	old.run("merge", "--shard", "6")
	old.run("status", "--wait", "1m")
	follower = old.startFollower(location)
	lastTime := old.waitUntilRestorable(location)
	fullBackup := old.takeBackup()
	follower.stop()
	actions := stopLoad()
	requireNoError(t, old.Stop())
	if bases := old.listObjects(location, "bases"); len(bases) != 1 {
		t.Fatalf("the location has %d bases, expected one and no gap", len(bases))
	}

	const sampleCount = 12
	for index := range int64(sampleCount) {
		countShardsAt(t, location, firstTime+(lastTime-firstTime)*index/sampleCount)
	}
	restored, manifest := restoreContinuous(t, location, "--old-cluster-dead")
	restored.assertCut(manifest, actions)
	restored.run("audit")
	requireNoError(t, restored.Stop())

	opened, err := backup.Open(fullBackup)
	requireNoError(t, err)
	restored = restoreCluster(t, fullBackup)
	restored.assertCut(opened.Manifest, actions)
	restored.assertRetriesGetTheirResults(opened.Manifest, actions)
	restored.run("split", "--to", "2")
	restored.run("audit")
}
