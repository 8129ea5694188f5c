package placement

import (
	"math/rand/v2"
	"testing"
)

func TestShardsOfAHotSlotAreMergedAgainOnceItIsCold(t *testing.T) {
	m := newModel(t, listRacks(9, 3), 4, 12, 3)
	m.MayMerge, m.uniformRate = true, 30_000
	for _, slot := range []uint32{700, 5000, 9000, 15000} {
		m.hotRates[slot] = 90_000
		if m.settle(3 * mergeDelayStepCount); m.splitCount == 0 || m.mergeCount > 0 {
			t.Fatalf("%d splits and %d merges while slot %d is hot, expected only splits", m.splitCount, m.mergeCount, slot)
		}
		delete(m.hotRates, slot)
		if m.run(mergeDelayStepCount - 1); m.mergeCount > 0 {
			t.Fatal("a merge before the delay has passed")
		}
		// The idle shards that the cluster was created with stay.
		if m.settle(4 * mergeDelayStepCount); len(m.shards) != 12 {
			t.Fatalf("%d shards after slot %d was hot, expected 12", len(m.shards), slot)
		}
	}
}

func TestMergesLeaveAShardForEachNode(t *testing.T) {
	m := newModel(t, listRacks(6, 3), 8, 1, 3)
	m.MayMerge, m.uniformRate = true, 700_000
	m.settle(100)
	m.uniformRate = 0
	if m.settle(40 * mergeDelayStepCount); len(m.shards) != 6 || m.mergeCount == 0 {
		t.Fatalf("%d shards after %d merges, expected 6", len(m.shards), m.mergeCount)
	}
}

func TestNoMergeUnderASteadyLoadIsFollowedByASplit(t *testing.T) {
	totalCount := 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newModel(t, listRacks(3*(1+random.IntN(3)), 3), 1<<random.IntN(4), 1+random.IntN(12), 3)
		capacity := float64(len(m.Nodes)*m.Nodes[0].CoreCount) / commandSeconds / 4
		m.MayMerge, m.SplitRate, m.uniformRate = true, 2000+20_000*random.Float64(), 0.9*capacity
		m.run(100)
		m.uniformRate *= 0.3 * random.Float64()
		if m.run(30 * mergeDelayStepCount); m.splitCount > 0 {
			t.Errorf("seed %d: %d splits after %d merges under a lower load", seed, m.splitCount, m.mergeCount)
		}
		totalCount += m.mergeCount
	}
	if totalCount == 0 {
		t.Fatal("no cluster has merged")
	}
}

func TestMergeKeepsTheToleranceOfASitesLossWhileReplicasMove(t *testing.T) {
	m := newModel(t, []string{"a/1", "b/2", "c/3", "a/4", "b/5", "c/6"}, 4, 2, 3)
	m.shards[0].nodes, m.shards[1].nodes = []uint32{1, 2, 3}, []uint32{6, 4, 5}
	m.Merge, m.IsPaused = PlannedMerge{Lower: 1, Upper: 2}, true
	for range 4 * copyStepCount {
		m.run(1)
		m.expectToSurviveAnySite()
	}
	if len(m.shards) != 1 {
		t.Fatalf("the shards are on the nodes %v and %v, expected a merge", m.shards[0].nodes, m.shards[1].nodes)
	}
}
