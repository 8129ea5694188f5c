package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	slotCount = 16384
	// commandSeconds is what a command costs each replica of a model.
	commandSeconds = 10e-6
	// The counts are of a model's steps.
	copyStepCount       = 3
	coolDownStepCount   = 3
	settleStepCount     = 20
	mergeDelayStepCount = 30
	// noise is the largest error of a measured rate.
	noise = 0.03
)

// model is a cluster that carries out the decisions of Plan, and measures the load that results.
type model struct {
	Cluster
	t      testing.TB
	random *rand.Rand
	shards []*modelShard
	// uniformRate is spread over all slots, and hotRates is added to single ones.
	uniformRate float64
	hotRates    map[uint32]float64
	// rowBytes is spread over all slots.
	rowBytes float64

	step int
	// The counts are of the decisions since the last call of run.
	leaderMoveCount, replicaMoveCount, splitCount, mergeCount int
}

type modelShard struct {
	firstSlot, lastSlot uint32
	nodes               []uint32
	// arrivalSteps has the step from which each copied replica votes.
	arrivalSteps map[uint32]int
	changeStep   int
	// warmStep is the last step in which it was not cold.
	warmStep             int
	hasAutomaticBoundary bool
}

// newModel returns a new cluster with one node for each element of locations, which is a rack or "site/rack".
func newModel(t testing.TB, locations []string, coreCount, shardCount, replicaCount int) *model {
	m := &model{Cluster: Cluster{ReplicaCount: replicaCount, MaySplit: true}, t: t, random: rand.New(rand.NewPCG(1, 2)), hotRates: map[uint32]float64{}}
	for _, location := range locations {
		m.addNode(location, coreCount)
	}
	for index := range shardCount {
		m.Groups = append(m.Groups, Group{ID: uint32(index + 1)})
	}
	for index, decision := range PlaceNewGroups(m.Cluster) {
		m.shards = append(m.shards, &modelShard{
			firstSlot: uint32(index * slotCount / shardCount), lastSlot: uint32((index+1)*slotCount/shardCount - 1), nodes: decision.Nodes, arrivalSteps: map[uint32]int{},
		})
	}
	return m
}

// listRacks returns the locations of nodeCount nodes that take rackCount racks in turn.
func listRacks(nodeCount, rackCount int) (locations []string) {
	for index := range nodeCount {
		locations = append(locations, fmt.Sprint("rack", index%rackCount))
	}
	return locations
}

func (m *model) addNode(location string, coreCount int) {
	n := Node{ID: uint32(len(m.Nodes) + 1), Rack: location, IsActive: true, IsHealthy: true, CanTakeReplicas: true, CoreCount: coreCount}
	if index := slices.Index([]byte(location), '/'); index >= 0 {
		n.Site = location[:index]
	}
	m.Nodes = append(m.Nodes, n)
}

func (m *model) getRate(first, last uint32) float64 {
	rate := m.uniformRate * float64(last-first+1) / slotCount
	for slot, hotRate := range m.hotRates {
		if first <= slot && slot <= last {
			rate += hotRate
		}
	}
	return rate
}

// measureLoad reports each hot slot by itself, and the others in up to 8 ranges.
func (m *model) measureLoad(s *modelShard) Load {
	rate := m.getRate(s.firstSlot, s.lastSlot)
	measured := rate * (1 + noise*(2*m.random.Float64()-1))
	load := Load{CommandRate: measured, SustainedRate: measured, BusyFraction: min(1, measured*commandSeconds)}
	load.RecentBusyFraction, load.RowBytes = load.BusyFraction, m.rowBytes*float64(s.lastSlot-s.firstSlot+1)/slotCount
	starts := []uint32{s.lastSlot + 1}
	for index := range uint32(8) {
		starts = append(starts, s.firstSlot+index*(s.lastSlot-s.firstSlot+1)/8)
	}
	for slot := range m.hotRates {
		if s.firstSlot <= slot && slot <= s.lastSlot {
			starts = append(starts, slot, slot+1)
		}
	}
	starts = slices.Compact(slices.Sorted(slices.Values(starts)))
	for index := 1; index < len(starts) && rate > 0; index++ {
		load.Slots = append(load.Slots, SlotLoad{starts[index-1], starts[index] - 1, m.getRate(starts[index-1], starts[index]-1) / rate})
	}
	return load
}

// computeDemands returns the fraction of its cores that each node would need. It exceeds 1 on a saturated one.
func (m *model) computeDemands() []float64 {
	demands := make([]float64, len(m.Nodes))
	for _, s := range m.shards {
		for _, id := range append([]uint32{s.nodes[0]}, s.nodes...) {
			demands[id-1] += m.getRate(s.firstSlot, s.lastSlot) * commandSeconds / float64(m.Nodes[id-1].CoreCount)
		}
	}
	return demands
}

func (m *model) describeCluster() {
	for index, demand := range m.computeDemands() {
		m.Nodes[index].BusyCores = min(1, demand) * float64(m.Nodes[index].CoreCount)
	}
	m.Groups, m.IsSettled = nil, !slices.ContainsFunc(m.shards, func(s *modelShard) bool { return m.step < s.changeStep+settleStepCount })
	for index, s := range m.shards {
		g := Group{ID: uint32(index + 1), Leader: s.nodes[0], IsMovable: true, IsInPlace: true, IsCoolingDown: m.step < s.changeStep+coolDownStepCount, Load: m.measureLoad(s)}
		for _, id := range s.nodes {
			if n := m.Nodes[id-1]; !g.Load.IsCold(m.SplitRate, n.BusyCores, float64(n.CoreCount)) {
				s.warmStep = m.step
			}
			isIncoming := m.step < s.arrivalSteps[id]
			r := Replica{Node: id, IsIncoming: isIncoming, IsCurrent: !isIncoming && m.Nodes[id-1].CanTakeReplicas}
			g.Replicas, g.IsInPlace = append(g.Replicas, r), g.IsInPlace && r.IsCurrent
		}
		g.FirstSlot, g.LastSlot, g.HasAutomaticBoundary, g.IsCold = s.firstSlot, s.lastSlot, s.hasAutomaticBoundary, m.step >= s.warmStep+mergeDelayStepCount
		m.Groups = append(m.Groups, g)
	}
}

// run takes stepCount steps, and returns the number of decisions in them.
func (m *model) run(stepCount int) int {
	m.t.Helper()
	m.leaderMoveCount, m.replicaMoveCount, m.splitCount, m.mergeCount = 0, 0, 0, 0
	for range stepCount {
		m.step++
		m.finishMerge()
		m.describeCluster()
		for _, decision := range Plan(m.Cluster) {
			m.applyDecision(decision)
		}
		m.checkIncomingCounts()
	}
	return m.leaderMoveCount + m.replicaMoveCount + m.splitCount + m.mergeCount
}

func (m *model) applyDecision(decision Decision) {
	s := m.shards[decision.Group-1]
	if s.changeStep = m.step; decision.Description == "" {
		m.t.Fatalf("decision %+v has no description", decision)
	}
	if decision.Action == Merge {
		m.Merge, m.MayMerge = PlannedMerge{Lower: decision.Lower, Upper: decision.Group}, false
		return
	}
	if decision.Action == Split {
		if decision.FirstSlot <= s.firstSlot || decision.FirstSlot > s.lastSlot {
			m.t.Fatalf("decision %+v for the slots %d to %d", decision, s.firstSlot, s.lastSlot)
		}
		m.shards = append(m.shards, &modelShard{decision.FirstSlot, s.lastSlot, slices.Clone(s.nodes), map[uint32]int{}, m.step, m.step, true})
		s.lastSlot = decision.FirstSlot - 1
		m.splitCount++
		return
	}
	racks, isCopied := map[string]bool{}, false
	for _, id := range decision.Nodes {
		if racks[m.Nodes[id-1].Rack] = true; !slices.Contains(s.nodes, id) {
			s.arrivalSteps[id], isCopied = m.step+copyStepCount, true
		}
	}
	if len(racks) != len(decision.Nodes) || len(racks) != m.ReplicaCount && len(racks) != len(s.nodes) {
		m.t.Fatalf("decision %+v has replicas in %d racks", decision, len(racks))
	}
	if s.nodes = decision.Nodes; isCopied {
		m.replicaMoveCount++
	} else {
		m.leaderMoveCount++
	}
}

// finishMerge replaces the shards of m.Merge once they are on the same nodes. The later shards get lower IDs.
func (m *model) finishMerge() {
	if m.Merge.Upper == 0 {
		return
	}
	lower, upper := m.shards[m.Merge.Lower-1], m.shards[m.Merge.Upper-1]
	if upper.firstSlot != lower.lastSlot+1 {
		m.t.Fatalf("merge %+v of the slots up to %d and from %d", m.Merge, lower.lastSlot, upper.firstSlot)
	}
	if slices.ContainsFunc(upper.nodes, func(id uint32) bool { return !slices.Contains(lower.nodes, id) || m.step < lower.arrivalSteps[id] }) {
		return
	}
	lower.lastSlot, lower.changeStep, lower.warmStep = upper.lastSlot, m.step, m.step
	m.shards = slices.Delete(m.shards, int(m.Merge.Upper-1), int(m.Merge.Upper))
	m.Merge, m.MayMerge = PlannedMerge{}, true
	m.mergeCount++
}

func (m *model) checkIncomingCounts() {
	counts := map[uint32]int{}
	for _, s := range m.shards {
		for _, id := range s.nodes {
			if m.step < s.arrivalSteps[id] {
				if counts[id]++; counts[id] > MaxIncomingReplicaCount {
					m.t.Fatalf("step %d: %d replicas are being copied to node %d", m.step, counts[id], id)
				}
			}
		}
	}
}

// settle takes stepCount steps, and fails if the following ones change anything. The counts are those of the first.
func (m *model) settle(stepCount int) {
	m.t.Helper()
	m.run(stepCount)
	settled := *m
	if count := settled.run(50); count > 0 {
		m.t.Fatalf("%d decisions under a steady load after %d steps: %d leader moves, %d replica moves and %d splits",
			count, stepCount, settled.leaderMoveCount, settled.replicaMoveCount, settled.splitCount)
	}
	m.step = settled.step
}

func (m *model) findShard(slot uint32) *modelShard {
	return m.shards[slices.IndexFunc(m.shards, func(s *modelShard) bool { return s.firstSlot <= slot && slot <= s.lastSlot })]
}

// setSiteDown makes the nodes of site, which are not dead, stop or return.
func (m *model) setSiteDown(site string, isDown bool) {
	for index := range m.Nodes {
		if n := &m.Nodes[index]; n.Site == site {
			n.IsHealthy, n.CanTakeReplicas, n.IsDead = !isDown, !isDown, false
		}
	}
}

func (m *model) expectLeadersIn(site string) {
	m.t.Helper()
	for index, s := range m.shards {
		if actual := m.Nodes[s.nodes[0]-1].Site; actual != site {
			m.t.Fatalf("shard %d is led in site %s, expected %s", index+1, actual, site)
		}
	}
}

func (m *model) expectToSurviveAnySite() {
	m.t.Helper()
	for index, s := range m.shards {
		counts := map[string]int{}
		for _, id := range s.nodes {
			site := m.Nodes[id-1].Site
			if counts[site]++; len(s.nodes) != m.ReplicaCount || 2*counts[site] > len(s.nodes) {
				m.t.Fatalf("shard %d has the nodes %v, expected %d with a minority in site %s", index+1, s.nodes, m.ReplicaCount, site)
			}
		}
	}
}
