package backup_test

import (
	"maps"
	"os"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

// replayToIndexes returns the last index of each shard after a replay of location.
func replayToIndexes(t *testing.T, location string, untilTime int64, maxPendingBytes int) map[uint32]uint64 {
	point, err := backup.FindRestorePoint(t.Context(), location, untilTime)
	requireNoError(t, err)
	options := backup.ReplayOptions{Directory: t.TempDir(), ResidentBytes: 256 << 20}
	options.SetMaxPendingBytes(maxPendingBytes)
	replayed, err := point.Replay(t.Context(), options)
	requireNoError(t, err)
	indexes := map[uint32]uint64{}
	for _, shard := range replayed.Manifest.Shards {
		indexes[shard.Cut.Shard] = shard.Cut.Index
	}
	return indexes
}

func TestReplayOfSkewedLogsLosesNothingAtItsMemoryLimit(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 3}), t.TempDir()
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	skewTime := old.waitUntilRestorable(location)
	old.run("split", "--shard", "1")
	old.waitUntilRestorable(location)
	middleTime := old.waitUntilRestorable(location)
	old.waitUntilRestorable(location)
	follower.stop()
	stopLoad()
	requireNoError(t, old.Stop())

	for _, untilTime := range []int64{backup.LatestTime, middleTime} {
		skewed := t.TempDir()
		requireNoError(t, os.CopyFS(skewed, os.DirFS(location)))
		requireNoError(t, backup.SortLogsByShard(t.Context(), skewed, skewTime, untilTime != backup.LatestTime))
		actual, expected := replayToIndexes(t, skewed, untilTime, 1), replayToIndexes(t, skewed, untilTime, 0)
		if !maps.Equal(actual, expected) {
			t.Errorf("until %d: the shards end at %v with a limit of 1 byte, expected %v", untilTime, actual, expected)
		}
		for shard, index := range replayToIndexes(t, location, untilTime, 0) {
			if actual[shard] < index {
				t.Errorf("until %d: shard %d ends at index %d, expected at least %d", untilTime, shard, actual[shard], index)
			}
		}
	}
}
