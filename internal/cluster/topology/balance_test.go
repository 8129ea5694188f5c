package topology

import (
	"maps"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestReplicaCountsBecomeEvenWhereOnlyAChainOfMovesCanDoIt(t *testing.T) {
	// Each letter is the rack of a node, and the last node joins later. No rack has more than a third of the nodes.
	for _, racks := range []string{"abcabdc", "abcabde", "abcdabcd", "aabbccdd", "abcdeab"} {
		for shardCount := 4; shardCount <= 24; shardCount++ {
			initialCount := len(racks) - 1
			p := newTestPlanner(t, initialCount, 3, shardCount, 3)
			for index, rack := range racks {
				location := newLocation(index, 3)
				location.Rack = string(rack)
				if index == initialCount {
					p.advance()
					p.plan()
				}
				p.putNode(&meridianv1.NodeRecord{Id: uint32(index + 1), Location: location, State: meridianv1.NodeState_NODE_STATE_ACTIVE})
			}
			for round := 0; p.changed; round++ {
				if p.advance(); round > 100 {
					t.Fatalf("racks %s, %d shards: the replicas never stop moving", racks, shardCount)
				}
				p.plan()
				checkRacks(t, p.State, p.Shards())
			}
			replicaCounts := map[uint32]int{}
			for _, shard := range p.Shards() {
				for _, node := range shard.Placement {
					replicaCounts[node]++
				}
			}
			counts := slices.Collect(maps.Values(replicaCounts))
			if len(counts) != len(racks) || slices.Max(counts)-slices.Min(counts) > 1 {
				t.Errorf("racks %s, %d shards: replica counts %v, expected a difference of at most 1", racks, shardCount, counts)
			}
		}
	}
}
