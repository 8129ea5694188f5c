package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// addHotBooks gives the middle slot of each shard that node 1 leads a rate.
func (m *model) addHotBooks(rate float64) (slots []uint32) {
	for _, s := range m.shards {
		if slot := (s.firstSlot + s.lastSlot) / 2; s.nodes[0] == 1 {
			m.hotRates[slot], slots = rate, append(slots, slot)
		}
	}
	return slots
}

func TestLeadersOfHotBooksLeaveABusyNodeBeforeAnyReplicaMoves(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 2, 9, 3)
	m.uniformRate = 3000
	slots := m.addHotBooks(35_000)
	m.settle(10)
	leaders := map[uint32]bool{}
	for _, slot := range slots {
		leaders[m.findShard(slot).nodes[0]] = true
	}
	if len(slots) != 3 || len(leaders) != 3 || m.replicaMoveCount+m.splitCount > 0 {
		t.Fatalf("%d hot books have the leaders %v after %d replica moves and %d splits, expected one on each node and none", len(slots), leaders, m.replicaMoveCount, m.splitCount)
	}
}

func TestImbalanceOfNodesWithIdleCoresMovesNothing(t *testing.T) {
	m := newModel(t, listRacks(6, 3), 32, 18, 3)
	if m.addHotBooks(35_000); m.run(50) > 0 {
		t.Fatalf("%d leader moves, %d replica moves and %d splits, expected none", m.leaderMoveCount, m.replicaMoveCount, m.splitCount)
	}
}

func TestNodesThatAreBusyUnderALightLoadMoveNothing(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 1, 9, 3)
	m.step = coolDownStepCount
	m.addHotBooks(1000)
	m.describeCluster()
	m.Nodes[0].BusyCores = 1
	if decisions := Plan(m.Cluster); len(decisions) > 0 {
		t.Fatalf("decisions %+v, expected none", decisions)
	}
}

func TestCountsBecomeEvenOnlyWhenTheTargetsHaveSpareCores(t *testing.T) {
	m := newModel(t, listRacks(6, 3), 8, 12, 3)
	// Three splits leave the nodes of the first shard with three more replicas and leaders, but with no more load.
	for range 3 {
		first := m.shards[0]
		m.applyDecision(Decision{Action: Split, Group: 1, FirstSlot: (first.firstSlot + first.lastSlot) / 2, Description: "split"})
	}
	m.uniformRate, m.MaySplit = 780_000, false
	if m.run(20) > 0 {
		t.Fatalf("%d leader moves and %d replica moves at the demands %.2f, expected none", m.leaderMoveCount, m.replicaMoveCount, m.computeDemands())
	}
	if m.uniformRate = 0; m.run(20) == 0 {
		t.Fatal("the counts of an idle cluster stayed uneven")
	}
}

func TestReplicasOfHotBooksMoveToIdleNodes(t *testing.T) {
	m := newModel(t, listRacks(9, 3), 1, 36, 3)
	m.addHotBooks(30_000)
	if m.settle(40); slices.Max(m.computeDemands()) > 0.95 || m.splitCount > 0 {
		t.Fatalf("demands %.2f after %d splits, expected no saturated node and no split", m.computeDemands(), m.splitCount)
	}
}

func TestNodesGetLoadInProportionToTheirCores(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 4, 24, 3)
	for _, location := range listRacks(3, 3) {
		m.addNode(location, 12)
	}
	m.uniformRate = 1_000_000
	if m.settle(100); slices.Max(m.computeDemands()) > 1.2*slices.Min(m.computeDemands()) {
		t.Fatalf("demands %.2f, expected them within 20%%", m.computeDemands())
	}
}

func TestTwiceTheNodesCarryNearlyTwiceTheLoadWhateverTheShardCount(t *testing.T) {
	for _, shardCount := range []int{1, 2, 3, 5, 12} {
		m := newModel(t, listRacks(3, 3), 2, shardCount, 3)
		m.uniformRate = 280_000
		m.settle(50)
		demand := slices.Max(m.computeDemands())
		for _, location := range listRacks(3, 3) {
			m.addNode(location, 2)
		}
		if m.settle(100); demand/slices.Max(m.computeDemands()) < 1.7 || len(m.shards) > 12 {
			t.Errorf("%d shards became %d, and the highest demand of %.2f became %.2f", shardCount, len(m.shards), demand, m.computeDemands())
		}
	}
}

func TestSaturatedClusterSplitsOnlyUntilEachNodeLeads(t *testing.T) {
	m := newModel(t, listRacks(6, 3), 1, 3, 3)
	m.uniformRate = 1_000_000
	if m.settle(50); len(m.shards) != 6 || slices.Max(m.computeDemands()) > 1.01*slices.Min(m.computeDemands()) {
		t.Fatalf("%d shards and the demands %.2f, expected 6 and equal ones", len(m.shards), m.computeDemands())
	}
}

func TestSaturatedNodesThatCountAsSlowStillGiveUpHalfAShard(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 1, 1, 3)
	m.uniformRate = 150_000
	for index, location := range listRacks(3, 3) {
		m.addNode(location, 1)
		m.Nodes[index].IsHealthy = false
	}
	if m.settle(30); len(m.shards) != 6 || slices.Min(m.computeDemands()) == 0 {
		t.Fatalf("%d shards and the demands %.2f, expected one shard for each of the 6 nodes and no idle node", len(m.shards), m.computeDemands())
	}
}

func TestBusyShardIsSplitAtItsMedianUntilNoPartIsBusy(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 16, 1, 3)
	m.uniformRate = 400_000
	if m.settle(50); len(m.shards) != 8 || m.findShard(0).lastSlot != slotCount/8-1 {
		t.Fatalf("%d shards, of which the first ends at slot %d; expected 8 equal ones", len(m.shards), m.findShard(0).lastSlot)
	}
}

func TestShardAboveTheOperatorsRateIsSplitAlthoughItIsNotBusy(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 16, 1, 3)
	m.uniformRate, m.SplitRate = 3000, 1000
	if m.settle(50); len(m.shards) != 4 {
		t.Fatalf("%d shards, expected 4", len(m.shards))
	}
}

func TestHotSlotGetsAShardOfItsOwn(t *testing.T) {
	for _, slot := range []uint32{0, 700, slotCount - 1} {
		m := newModel(t, listRacks(3, 3), 16, 3, 3)
		m.uniformRate, m.hotRates[slot] = 60_000, 90_000
		m.settle(30)
		if s := m.findShard(slot); s.firstSlot != s.lastSlot || m.splitCount > 2 {
			t.Errorf("slot %d is in the shard of the slots %d to %d after %d splits, expected it alone after at most 2", slot, s.firstSlot, s.lastSlot, m.splitCount)
		}
	}
}

func TestNoShardIsSplitWhereThatCannotHelp(t *testing.T) {
	for name, configure := range map[string]func(*model){
		"every node is saturated":   func(m *model) { m.uniformRate = 2_000_000 },
		"one slot has all the load": func(m *model) { m.hotRates[700] = 90_000 },
		"a hot slot has time left":  func(m *model) { m.hotRates[700], m.uniformRate = 55_000, 60_000 },
		"splits are paused":         func(m *model) { m.hotRates[700], m.uniformRate, m.MaySplit = 90_000, 60_000, false },
		"a replica's node is down": func(m *model) {
			m.hotRates[700], m.uniformRate, m.Nodes[m.shards[0].nodes[1]-1].CanTakeReplicas = 90_000, 60_000, false
		},
		"the shards are rather idle": func(m *model) { m.uniformRate = 200_000 },
	} {
		m := newModel(t, listRacks(6, 3), 4, 6, 3)
		if configure(m); m.run(50) > 0 && m.splitCount > 0 {
			t.Errorf("%s: %d splits, expected none", name, m.splitCount)
		}
	}
}

func TestShardThatWaitsForACPUOrADiskIsNotSplit(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 16, 3, 3)
	m.uniformRate, m.step = 9000, coolDownStepCount
	m.describeCluster()
	m.Groups[0].Load.BusyFraction = 1
	if decisions := Plan(m.Cluster); len(decisions) > 0 {
		t.Fatalf("decisions %+v, expected none", decisions)
	}
}

func TestHotSlotsThatKeepMovingDoNotSplitTheClusterWithoutLimit(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 8, 3, 3)
	m.uniformRate = 100_000
	for range 100 {
		m.hotRates = map[uint32]float64{m.random.Uint32N(slotCount): 90_000}
		m.run(10)
	}
	if len(m.shards) != maxReplicasPerCore*8 {
		t.Fatalf("%d shards, expected %d", len(m.shards), maxReplicasPerCore*8)
	}
}

func TestPauseStopsBalanceButNotRepairs(t *testing.T) {
	m := newModel(t, listRacks(4, 4), 1, 16, 3)
	m.addHotBooks(35_000)
	m.addNode("rack0", 1)
	if m.IsPaused = true; m.run(20) > 0 {
		t.Fatal("a paused cluster was balanced")
	}
	m.Nodes[1].IsHealthy, m.Nodes[1].CanTakeReplicas, m.Nodes[1].IsDead = false, false, true
	if m.settle(40); slices.ContainsFunc(m.shards, func(s *modelShard) bool { return slices.Contains(s.nodes, 2) }) {
		t.Fatal("a dead node kept a replica")
	}
	if m.IsPaused = false; m.run(20) == 0 {
		t.Fatal("a resumed cluster was not balanced")
	}
}

func TestLeadersStayInTheFirstHealthySiteAndReturnToIt(t *testing.T) {
	m := newModel(t, []string{"a/1", "a/2", "b/3", "b/4", "c/5", "c/6", "d/7", "d/8"}, 1, 16, 3)
	m.expectToSurviveAnySite()
	m.LeaderSites, m.uniformRate = []string{"c", "a", "b"}, 100_000
	m.settle(60)
	m.expectLeadersIn("c")
	m.expectToSurviveAnySite()
	m.setSiteDown("c", true)
	m.run(1)
	m.expectLeadersIn("a")
	m.setSiteDown("c", false)
	m.run(1)
	m.expectLeadersIn("c")
}

func TestReplicasOfADeadSiteAreRebuiltAndReturnToIt(t *testing.T) {
	m := newModel(t, []string{"a/1", "a/2", "b/3", "b/4", "c/5", "c/6"}, 1, 8, 3)
	m.setSiteDown("c", true)
	m.Nodes[4].IsDead, m.Nodes[5].IsDead = true, true
	if m.settle(30); m.replicaMoveCount != 8 {
		t.Fatalf("%d replicas were rebuilt, expected 8", m.replicaMoveCount)
	}
	m.setSiteDown("c", false)
	m.settle(40)
	m.expectToSurviveAnySite()
}

func TestLeadersStayInTheirSiteWhileItsReplicasMove(t *testing.T) {
	m := newModel(t, []string{"a/1", "b/2", "c/3"}, 1, 8, 3)
	m.LeaderSites = []string{"a"}
	m.run(1)
	m.addNode("a/4", 1)
	for step := range 60 {
		m.Nodes[0].IsActive = step < 20
		m.run(1)
		m.expectLeadersIn("a")
	}
	if slices.ContainsFunc(m.shards, func(s *modelShard) bool { return s.nodes[0] != 4 }) {
		t.Fatal("the drained node still leads")
	}
}

func TestSitesMoveNothingUntilEveryNodeHasOne(t *testing.T) {
	m := newModel(t, listRacks(6, 6), 1, 12, 3)
	for index, site := range []string{"a", "a", "b", "b", "c", "c"} {
		if m.run(10) > 0 {
			t.Fatalf("replicas moved when %d of 6 nodes had a site", index)
		}
		m.Nodes[index].Site = site
	}
	m.settle(60)
	m.expectToSurviveAnySite()
}

func TestReplicaCountChangesAndKeepsTheSiteTolerance(t *testing.T) {
	m := newModel(t, []string{"a/1", "a/2", "a/3", "b/4", "b/5", "b/6", "c/7", "c/8", "c/9"}, 1, 12, 3)
	m.LeaderSites = []string{"b"}
	for _, count := range []int{5, 3} {
		m.ReplicaCount = count
		m.settle(60)
		m.expectToSurviveAnySite()
		m.expectLeadersIn("b")
	}
}

func TestFewerReplicasKeepOnlyCurrentOnes(t *testing.T) {
	for downCount := range 4 {
		m := newModel(t, listRacks(5, 5), 1, 5, 5)
		for index := range downCount {
			m.Nodes[index].IsHealthy, m.Nodes[index].CanTakeReplicas = false, false
		}
		m.ReplicaCount = 3
		m.run(5)
		for _, s := range m.shards {
			if isCut := len(s.nodes) == 3; isCut != (downCount <= 2) || isCut && slices.Min(s.nodes) <= uint32(downCount) {
				t.Fatalf("nodes 1 to %d are down, and a shard has the nodes %v", downCount, s.nodes)
			}
		}
	}
}

func TestRandomClustersSettleUnderASteadyLoad(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			replicaCount := 3 + 2*random.IntN(2)
			rackCount := replicaCount + random.IntN(3)
			m := newModel(t, listRacks(rackCount+random.IntN(8), rackCount), 1+random.IntN(4), 1+random.IntN(24), replicaCount)
			for range random.IntN(4) {
				m.addNode(fmt.Sprint("rack", random.IntN(rackCount+1)), 1+random.IntN(8))
			}
			for range random.IntN(5) {
				m.hotRates[random.Uint32N(slotCount)] = 80_000 * random.Float64()
			}
			m.uniformRate, m.random = 500_000*random.Float64(), random
			m.settle(300)
		})
	}
}

func newLargeModel(t testing.TB) *model {
	m := newModel(t, listRacks(900, 10), 1, 2000, 3)
	for _, location := range listRacks(100, 3) {
		m.addNode(location, 1)
	}
	m.uniformRate = 18_000_000
	for range 20 {
		m.hotRates[m.random.Uint32N(slotCount)] = 30_000
	}
	return m
}

func TestThousandNodesSettleAtALowerPeakWithFewCopies(t *testing.T) {
	m := newLargeModel(t)
	initialDemand := slices.Max(m.computeDemands())
	m.settle(240)
	if demand := slices.Max(m.computeDemands()); demand > 0.8*initialDemand || m.replicaMoveCount > 900 {
		t.Fatalf("the highest demand of %.2f is %.2f after %d moves of 6,000 replicas", initialDemand, demand, m.replicaMoveCount)
	}
}

func TestPlanIsAPureFunction(t *testing.T) {
	m := newLargeModel(t)
	m.step = coolDownStepCount
	m.describeCluster()
	before := fmt.Sprint(m.Cluster)
	if first := Plan(m.Cluster); len(first) == 0 || !reflect.DeepEqual(first, Plan(m.Cluster)) || fmt.Sprint(m.Cluster) != before {
		t.Fatal("two plans of one cluster differ, are empty, or have changed it")
	}
}

// BenchmarkPlanUnderLoad measures one plan for 1,000 busy nodes that have settled.
func BenchmarkPlanUnderLoad(b *testing.B) {
	m := newLargeModel(b)
	m.run(60)
	for b.Loop() {
		Plan(m.Cluster)
	}
}

func TestLightLoadLeavesEvenLeaderCounts(t *testing.T) {
	for _, rate := range []float64{1000, 5000} {
		cluster := Cluster{ReplicaCount: 3}
		for index, rack := range []string{"a", "b", "c", "a"} {
			cluster.Nodes = append(cluster.Nodes, Node{ID: uint32(index + 1), Rack: rack, IsActive: true, IsHealthy: true, CanTakeReplicas: true, CoreCount: 32, BusyCores: 1})
		}
		// Node 2 follows every shard and leads none. Node 1 leads both of its shards.
		for index, nodes := range [][]uint32{{1, 2, 3}, {1, 2, 3}, {3, 2, 4}, {4, 2, 3}} {
			g := Group{ID: uint32(index + 1), Leader: nodes[0], IsMovable: true, IsInPlace: true, Load: Load{CommandRate: rate, SustainedRate: rate}}
			for _, id := range nodes {
				g.Replicas = append(g.Replicas, Replica{Node: id, IsCurrent: true})
			}
			cluster.Groups = append(cluster.Groups, g)
		}
		if decisions := Plan(cluster); len(decisions) != 1 || decisions[0].Nodes[0] != 2 {
			t.Errorf("decisions %+v at %v commands a second, expected that node 2 gets a leader", decisions, rate)
		}
	}
}

func TestSplitsUnderAModerateLoadCauseNoCopy(t *testing.T) {
	m := newModel(t, listRacks(12, 3), 8, 24, 3)
	m.uniformRate, m.MaySplit = 600_000, false
	for range 3 {
		first := m.shards[0]
		m.applyDecision(Decision{Action: Split, Group: 1, FirstSlot: (first.firstSlot + first.lastSlot) / 2, Description: "split"})
	}
	if m.run(50); m.replicaMoveCount > 0 {
		t.Fatalf("%d replica moves at the demands %.2f, expected none", m.replicaMoveCount, m.computeDemands())
	}
}

func TestNodesWhoseOtherCoresAreUnavailableGetNoSplitAndNoCopy(t *testing.T) {
	for _, unavailableCores := range []float64{0, 2} {
		m := newModel(t, listRacks(3, 3), 8, 4, 3)
		m.uniformRate = 320_000
		m.Nodes[2].UnavailableCores = 2 * unavailableCores
		if m.run(20); (m.splitCount == 0) != (unavailableCores > 0) {
			t.Errorf("%d splits with %.0f unavailable cores on a follower", m.splitCount, 2*unavailableCores)
		}
		m = newModel(t, listRacks(6, 3), 4, 12, 3)
		m.MaySplit = false
		for _, s := range m.shards {
			if slices.Contains(s.nodes, 1) {
				m.hotRates[s.firstSlot] = 40_000
			}
		}
		for index := range m.Nodes[3:] {
			m.Nodes[3+index].UnavailableCores = 2 * unavailableCores
		}
		if m.run(20); (m.replicaMoveCount == 0) != (unavailableCores > 0) {
			t.Errorf("%d replica moves with %.0f unavailable cores on each idle node", m.replicaMoveCount, 2*unavailableCores)
		}
	}
}

func TestLeaderThatSendsASnapshotMovesOnlyForAFailure(t *testing.T) {
	m := newModel(t, listRacks(3, 3), 2, 9, 3)
	m.step, m.uniformRate = coolDownStepCount, 3000
	m.addHotBooks(35_000)
	m.describeCluster()
	if len(Plan(m.Cluster)) == 0 {
		t.Fatal("no leader leaves the busy node")
	}
	for _, g := range m.Groups {
		g.Replicas[2].IsIncoming, g.Replicas[2].IsCurrent = true, false
	}
	if decisions := Plan(m.Cluster); len(decisions) > 0 {
		t.Fatalf("decisions %+v during the copies, expected none", decisions)
	}
	if m.Nodes[0].IsHealthy = false; len(Plan(m.Cluster)) == 0 {
		t.Fatal("no leader leaves the slow node")
	}
}
