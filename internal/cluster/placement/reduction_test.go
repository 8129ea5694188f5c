package placement

import (
	"slices"
	"testing"
)

// newReducedCluster has one shard on the nodes 1 to 5, which are in the sites x, x, y, y and z, and a replica count of 3.
func newReducedCluster() Cluster {
	cluster := Cluster{ReplicaCount: 3, IsPaused: true, Groups: []Group{{ID: 1, Leader: 1, IsMovable: true}}}
	for index, site := range []string{"x", "x", "y", "y", "z"} {
		id := uint32(index + 1)
		cluster.Nodes = append(cluster.Nodes, Node{ID: id, Rack: string(rune('a' + index)), Site: site, IsActive: true, IsHealthy: true, CanTakeReplicas: true})
		cluster.Groups[0].Replicas = append(cluster.Groups[0].Replicas, Replica{Node: id, IsCurrent: true})
	}
	return cluster
}

func markDead(cluster *Cluster, index int) {
	cluster.Nodes[index].IsDead, cluster.Nodes[index].IsHealthy, cluster.Nodes[index].CanTakeReplicas = true, false, false
	cluster.Groups[0].Replicas[index].IsCurrent = false
}

func TestReductionChoosesItsReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(*Cluster, []Replica)
		expectedNodes []uint32
	}{
		"it waits for a site's only replica": {func(_ *Cluster, replicas []Replica) { replicas[4].IsCurrent = false }, nil},
		"it keeps a site's current replica":  {func(_ *Cluster, replicas []Replica) { replicas[2].IsCurrent = false }, []uint32{1, 4, 5}},
		"it keeps a site's drained replica": {func(cluster *Cluster, replicas []Replica) {
			cluster.Nodes[4].IsActive, replicas[2].IsCurrent = false, false
		}, []uint32{1, 4, 5}},
		"it does without a dead site": {func(cluster *Cluster, replicas []Replica) {
			markDead(cluster, 4)
			replicas[2].IsCurrent = false
		}, []uint32{1, 2, 4}},
		"it ends a growth in which a voter and a learner have died": {func(cluster *Cluster, replicas []Replica) {
			replicas[1], replicas[3] = Replica{Node: 2, IsIncoming: true}, Replica{Node: 4, IsIncoming: true}
			markDead(cluster, 1)
			markDead(cluster, 2)
		}, []uint32{1, 4, 5}},
		"it undoes a growth although a learner is in a further site": {func(cluster *Cluster, replicas []Replica) {
			replicas[3], replicas[4] = Replica{Node: 4, IsIncoming: true}, Replica{Node: 5, IsIncoming: true}
			markDead(cluster, 3)
		}, []uint32{1, 2, 3}},
		"it keeps the source of a stalled move, which is its site's only voter": {func(cluster *Cluster, replicas []Replica) {
			cluster.Nodes = append(cluster.Nodes, Node{ID: 6, Rack: "f", Site: "z", IsActive: true, IsHealthy: true, CanTakeReplicas: true})
			cluster.Groups[0].FormerVoters, replicas[4].IsIncoming, replicas[2].IsCurrent = []uint32{6}, true, false
			markDead(cluster, 4)
		}, []uint32{1, 4, 6}},
		"it ends a move whose target has died": {func(cluster *Cluster, replicas []Replica) {
			cluster.Nodes = append(cluster.Nodes, Node{ID: 6, Rack: "f", Site: "y", IsActive: true, IsDead: true})
			cluster.Groups[0].FormerVoters, replicas[2].IsIncoming = []uint32{6}, true
			markDead(cluster, 2)
		}, []uint32{1, 4, 5}},
	} {
		cluster := newReducedCluster()
		test.modify(&cluster, cluster.Groups[0].Replicas)
		var nodes []uint32
		if decisions := Plan(cluster); len(decisions) > 0 {
			nodes = decisions[0].Nodes
		}
		if !slices.Equal(nodes, test.expectedNodes) {
			t.Errorf("%s: the placement is %v, expected %v", name, nodes, test.expectedNodes)
		}
	}
}

func TestMergeMovesNoSecondReplicaIntoASite(t *testing.T) {
	for name, upperNodes := range map[string][]uint32{"another replica count": {1, 2, 3, 4, 5}, "an upper shard that depends on a site": {1, 2, 3}} {
		cluster := newReducedCluster()
		cluster.Groups, cluster.Merge = nil, PlannedMerge{Lower: 1, Upper: 2}
		for index, nodes := range [][]uint32{{1, 3, 5}, upperNodes} {
			group := Group{ID: uint32(index + 1), Leader: 1, IsMovable: index == 0, IsInPlace: true}
			for _, id := range nodes {
				group.Replicas = append(group.Replicas, Replica{Node: id, IsCurrent: true})
			}
			cluster.Groups = append(cluster.Groups, group)
		}
		if len(upperNodes) == 5 {
			// The upper shard has a replica outside the lower's sites in place of that in z.
			cluster.Nodes = append(cluster.Nodes, Node{ID: 6, Rack: "f", Site: "w", IsActive: true})
			cluster.Groups[1].Replicas[4].Node = 6
		}
		if decisions := Plan(cluster); len(decisions) > 0 {
			t.Errorf("%s: the decisions are %+v, expected none", name, decisions)
		}
		if cluster.IsPaused, cluster.Groups[1].IsMovable = false, true; len(upperNodes) == 3 {
			if decisions := Plan(cluster); len(decisions) == 0 || decisions[0].Group != 2 || !slices.Contains(decisions[0].Nodes, 5) {
				t.Errorf("%s: the decisions are %+v, expected first a move of shard 2 to node 5", name, decisions)
			}
		}
	}
}
