package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const largeRowBytes = 64 << 30

// newAheadModel returns a model with three racks whose planner may split ahead and concurrently, and merge.
func newAheadModel(t *testing.T, nodeCount, coreCount, shardCount int) *model {
	m := newModel(t, listRacks(nodeCount, 3), coreCount, shardCount, 3)
	m.MaySplitAhead, m.ExtraSplitCount, m.MayMerge = true, 63, true
	return m
}

func TestLargeClusterIsSplitIntoEqualShardsForItsCoresWithoutACopy(t *testing.T) {
	for _, test := range []struct {
		nodeCount, coreCount, shardCount int
		rowBytes                         float64
		expectedCount                    int
	}{
		{12, 8, 12, largeRowBytes, 48}, {12, 6, 12, largeRowBytes, 36}, {3, 10, 12, largeRowBytes, 12}, {3, 2, 3, largeRowBytes, 3},
		{12, 1, 12, largeRowBytes, 12}, {3, 32, 3, minLargeRowBytes / 2, 3}, {48, 64, 48, largeRowBytes, maxAheadShardCount},
	} {
		m := newAheadModel(t, test.nodeCount, test.coreCount, test.shardCount)
		m.rowBytes = test.rowBytes
		if m.settle(4 * mergeDelayStepCount); len(m.shards) != test.expectedCount || m.replicaMoveCount > 0 || m.mergeCount > 0 {
			t.Errorf("%+v: %d shards after %d replica moves and %d merges", test, len(m.shards), m.replicaMoveCount, m.mergeCount)
		}
		for _, s := range m.shards {
			if difference := int(s.lastSlot-s.firstSlot+1) - slotCount/len(m.shards); difference < -2 || difference > 2 {
				t.Errorf("%+v: a shard has the slots %d to %d", test, s.firstSlot, s.lastSlot)
			}
		}
	}
}

func TestGrownClusterSpreadsItsReplicasBeforeItSplitsAhead(t *testing.T) {
	m := newAheadModel(t, 3, 8, 12)
	m.rowBytes = largeRowBytes
	for _, rack := range listRacks(9, 3) {
		m.addNode(rack, 8)
	}
	if m.run(1); m.splitCount > 0 || m.replicaMoveCount == 0 {
		t.Fatalf("%d splits and %d replica moves after the join, expected only moves", m.splitCount, m.replicaMoveCount)
	}
	if m.settle(200); len(m.shards) != 48 {
		t.Fatalf("%d shards, expected 48", len(m.shards))
	}
}

func TestBurstSplitsAllWideShardsInOnePlanAndMovesNothing(t *testing.T) {
	m := newAheadModel(t, 12, 8, 12)
	m.uniformRate = 800_000
	if m.run(1); m.splitCount != 12 || m.leaderMoveCount+m.replicaMoveCount > 0 {
		t.Fatalf("%d splits and %d moves, expected 12 splits", m.splitCount, m.leaderMoveCount+m.replicaMoveCount)
	}
	if m.settle(50); m.replicaMoveCount > 0 {
		t.Fatalf("%d replica moves after the splits, expected none", m.replicaMoveCount)
	}
}

func TestNoShardIsSplitAheadWithoutItsReason(t *testing.T) {
	for name, configure := range map[string]func(*model){
		"one shard is busy":         func(m *model) { m.hotRates[700], m.hotRates[800], m.hotRates[900] = 22_000, 22_000, 22_000 },
		"each shard has a hot slot": func(m *model) { m.hotRates[700], m.hotRates[7000], m.hotRates[14000] = 70_000, 70_000, 70_000 },
		"an earlier version":        func(m *model) { m.rowBytes, m.MaySplitAhead = largeRowBytes, false },
		"splits are paused":         func(m *model) { m.rowBytes, m.MaySplit = largeRowBytes, false },
	} {
		m := newAheadModel(t, 3, 8, 3)
		if configure(m); m.run(50) > 0 && m.splitCount > 0 {
			t.Errorf("%s: %d splits, expected none", name, m.splitCount)
		}
	}
}

func TestShardOfAnOperatorsMergeIsNotSplitForTheClustersSize(t *testing.T) {
	m := newAheadModel(t, 3, 8, 3)
	m.rowBytes = largeRowBytes
	m.describeCluster()
	m.Groups[1].IsMergedByOperator = true
	if decisions := Plan(m.Cluster); len(decisions) != 2 || slices.ContainsFunc(decisions, func(decision Decision) bool { return decision.Group == 2 }) {
		t.Fatalf("decisions %+v, expected splits of the shards 1 and 3", decisions)
	}
}

func TestMergesAndSplitsAheadDoNotUndoEachOther(t *testing.T) {
	totalCount := 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newAheadModel(t, 3*(1+random.IntN(3)), 1+random.IntN(8), 1+random.IntN(12))
		m.rowBytes, m.SplitRate, m.uniformRate = largeRowBytes, 1000, 5000*float64(len(m.Nodes)*m.Nodes[0].CoreCount)
		m.run(200)
		m.SplitRate, m.uniformRate = 0, 0
		if m.run(20 * mergeDelayStepCount); m.splitCount > 0 {
			t.Errorf("seed %d: %d splits after %d merges without a load", seed, m.splitCount, m.mergeCount)
		}
		totalCount += m.mergeCount
	}
	if totalCount == 0 {
		t.Fatal("no cluster has merged")
	}
}

func TestShardsThatNeedASecondCoreSplitTogetherWhileCoresAreIdle(t *testing.T) {
	for coreCount, expectedCount := range map[int]int{16: 4, 8: 2} {
		m := newModel(t, listRacks(3, 3), coreCount, 4, 3)
		m.ExtraSplitCount, m.uniformRate, m.step = 63, 330_000, coolDownStepCount
		m.shards[3].nodes = []uint32{1, 2, 3}
		m.describeCluster()
		m.Nodes[0].BusyCores = 5.5
		if decisions := Plan(m.Cluster); len(decisions) != expectedCount || decisions[expectedCount-1].Action != Split {
			t.Errorf("decisions %+v with %d cores, expected %d splits", decisions, coreCount, expectedCount)
		}
	}
}

// Node 1 has two replicas more than node 4, which is in its rack.
func TestNoCopyEvensTheCountsDuringASplitOrOnANodeWithoutIdleCores(t *testing.T) {
	for name, configure := range map[string]func(*Cluster){
		"":                                   func(*Cluster) {},
		"a shard of the source splits":       func(c *Cluster) { c.Groups[0].IsSplitting = true },
		"a shard of the target splits":       func(c *Cluster) { c.Groups[3].IsSplitting = true },
		"the kernel and steal use the cores": func(c *Cluster) { c.Nodes[3].UnavailableCores = 2.5 },
		"a burst has just begun":             func(c *Cluster) { c.Nodes[3].RecentUsedCores = 6 },
	} {
		cluster := Cluster{ReplicaCount: 3}
		for index, rack := range []string{"a", "b", "c", "a"} {
			cluster.Nodes = append(cluster.Nodes, Node{ID: uint32(index + 1), Rack: rack, IsActive: true, IsHealthy: true, CanTakeReplicas: true, CoreCount: 8, BusyCores: 3})
		}
		for index, nodes := range [][]uint32{{1, 2, 3}, {2, 1, 3}, {3, 2, 1}, {4, 2, 3}} {
			g := Group{ID: uint32(index + 1), Leader: nodes[0], IsMovable: true, IsInPlace: true, Load: Load{CommandRate: 20_000, SustainedRate: 20_000}}
			for _, id := range nodes {
				g.Replicas = append(g.Replicas, Replica{Node: id, IsCurrent: true})
			}
			cluster.Groups = append(cluster.Groups, g)
		}
		if configure(&cluster); (len(Plan(cluster)) > 0) != (name == "") {
			t.Errorf("case %q: decisions %+v", name, Plan(cluster))
		}
	}
}
