package placement

import (
	"slices"
	"testing"
)

// newBusyModel returns 12 nodes in rackCount racks, which lead two shards each and use 70% of their cores.
func newBusyModel(t *testing.T, rackCount int) *model {
	m := newModel(t, listRacks(12, rackCount), 4, 24, 3)
	m.uniformRate, m.MaySplit = 840_000, false
	m.settle(30)
	return m
}

func (m *model) listLeaderCounts() []int {
	counts := make([]int, len(m.Nodes))
	for _, s := range m.shards {
		counts[s.nodes[0]-1]++
	}
	return counts
}

// Direct moves alone leave node 3 with four leaders.
func TestChainSpreadsLeadersOfSlowNodesOverBusyNodes(t *testing.T) {
	m := newBusyModel(t, 12)
	m.Nodes[0].IsHealthy, m.Nodes[5].IsHealthy = false, false
	m.run(2)
	if counts := m.listLeaderCounts(); slices.Max(counts) > 3 {
		t.Errorf("the leader counts are %v, expected at most 3", counts)
	}
	m.settle(10)
}

// Two nodes of three are avoided at once if one becomes slow just before the other's probation ends.
func TestNodeThatReturnsRelievesItsBusyPeerAtOnce(t *testing.T) {
	m := newBusyModel(t, 3)
	m.uniformRate *= 1.2
	m.Nodes[0].IsHealthy, m.Nodes[1].IsHealthy = false, false
	m.run(1)
	m.Nodes[0].IsHealthy = true
	for range 3 {
		for _, s := range m.shards {
			s.changeStep = m.step
		}
		m.run(1)
	}
	if counts := m.listLeaderCounts(); !slices.Equal(counts[:3], []int{3, 0, 3}) {
		t.Errorf("the leader counts are %v while the shards cool down, expected 3, 0 and 3 on the first nodes", counts)
	}
}

func TestDrainGivesASlowNodeAReplicaOnlyIfNoOtherCanTakeIt(t *testing.T) {
	for nodeCount, expectedTarget := range map[int]uint32{4: 4, 5: 5} {
		cluster := Cluster{ReplicaCount: 3, Groups: []Group{{ID: 1, Leader: 1, IsMovable: true}}}
		for index, rack := range listRacks(nodeCount, nodeCount) {
			id := uint32(index + 1)
			cluster.Nodes = append(cluster.Nodes, Node{ID: id, Rack: rack, IsActive: id != 3, IsHealthy: id != 4, IsSlow: id == 4, CanTakeReplicas: true})
			if id <= 3 {
				cluster.Groups[0].Replicas = append(cluster.Groups[0].Replicas, Replica{Node: id, IsCurrent: true})
			}
		}
		if decisions := Plan(cluster); len(decisions) != 1 || decisions[0].Nodes[2] != expectedTarget {
			t.Errorf("with %d nodes the decisions are %+v, expected a move to node %d", nodeCount, decisions, expectedTarget)
		}
	}
}
