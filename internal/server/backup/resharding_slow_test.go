//go:build slow

package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

var (
	firstReshardingSeed = flag.Uint64("resharding-first-seed", 1, "first seed of TestLaggingFollowerRestoresRandomSplitsAndMerges")
	reshardingSeedCount = flag.Uint64("resharding-seeds", 2, "number of its seeds")
)

// The seed fixes the sequence of changes and of the follower's faults. The timing is that of real processes.
func TestLaggingFollowerRestoresRandomSplitsAndMerges(t *testing.T) {
	for seed := *firstReshardingSeed; seed < *firstReshardingSeed+*reshardingSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRandomResharding(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// changeShards splits or merges a random shard, and returns the new number of shards.
func (c *testCluster) changeShards(random *rand.Rand) int {
	const maxShardCount = 5
	status, err := c.WaitUntil(c.ctx, func(status *meridianv1.ClusterStatus) bool { return status.Settled })
	requireNoError(c.t, err)
	count, name, change := len(status.Shards), "split", 1
	if count == maxShardCount || count > 1 && random.IntN(2) == 0 {
		name, change = "merge", -1
	}
	shard := status.Shards[random.IntN(min(count, count+change))].Id
	c.t.Logf("%s shard %d", name, shard)
	c.run(name, "--shard", fmt.Sprint(shard))
	_, err = c.WaitUntil(c.ctx, func(status *meridianv1.ClusterStatus) bool { return len(status.Shards) == count+change })
	requireNoError(c.t, err)
	return count + change
}

// shardCountSample is the number of shards at a time between two changes.
type shardCountSample struct {
	time  int64
	count int
}

func checkRandomResharding(t *testing.T, random *rand.Rand) {
	const roundCount = 4
	old, location := startCluster(t, localcluster.Options{ShardCount: 1 + random.IntN(3)}), t.TempDir()
	stopLoad := old.startLoad()
	// Further bases would let a restore skip the changes, so only some seeds take them.
	arguments := [][]string{nil, {"--base-interval=3s"}}[random.IntN(2)]
	follower := old.startFollower(location, arguments...)
	firstTime := old.waitUntilRestorable(location)
	var samples []shardCountSample
	for range roundCount {
		fault := []string{"kill", "pause", "none"}[random.IntN(3)]
		t.Logf("fault of the follower: %s", fault)
		switch fault {
		case "kill":
			follower.kill()
		case "pause":
			requireNoError(t, follower.Process.Signal(syscall.SIGSTOP))
		}
		for range 1 + random.IntN(3) {
			count := old.changeShards(random)
			samples = append(samples, shardCountSample{time.Now().UnixNano(), count})
			if random.IntN(3) == 0 {
				// Its checkpoints would release the logs.
				old.run("audit")
			}
		}
		switch fault {
		case "kill":
			follower = old.startFollower(location, arguments...)
		case "pause":
			requireNoError(t, follower.Process.Signal(syscall.SIGCONT))
		}
		// Otherwise the next fault meets a follower that is still behind.
		if random.IntN(2) == 0 {
			old.waitUntilRestorable(location)
		}
	}
	lastTime := old.waitUntilRestorable(location)
	follower.stop()
	actions := stopLoad()
	requireNoError(t, old.Stop())

	for _, sample := range samples {
		if count := countShardsAt(t, location, sample.time); count != sample.count {
			t.Errorf("the restore to %s has %d shards, expected %d", backup.FormatTime(sample.time), count, sample.count)
		}
	}
	for _, untilTime := range []int64{firstTime + random.Int64N(lastTime-firstTime), lastTime} {
		restored, manifest := restoreContinuous(t, location, "--old-cluster-dead", formatUntil(untilTime))
		if beforeCount, _ := restored.compareWithCut(manifest, actions); beforeCount == 0 || manifest.CompleteTime != untilTime {
			t.Errorf("the restore has %d actions up to %d, expected some up to %d", beforeCount, manifest.CompleteTime, untilTime)
		}
		restored.assertRetriesGetTheirResults(manifest, actions)
		requireNoError(t, restored.Stop())
	}
}
