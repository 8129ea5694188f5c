package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// replicaMove is the step by which a search reached a node: it would take the replica of shard from source.
type replicaMove struct {
	shard  *meridianv1.GroupRecord
	source uint32
}

// chainSearch finds a sequence of moves in which each node but the first and the last takes one replica and gives another.
type chainSearch struct {
	*placer
	// movableShards holds the shards of each node that may be balanced.
	movableShards map[uint32][]*meridianv1.GroupRecord
	// unvisitedRacks holds the healthy nodes that no move has reached, by rack.
	unvisitedRacks [][]uint32
	// moves has an element for each visited node. That of an origin has no shard.
	moves map[uint32]replicaMove
}

// balanceReplicasByChain starts one chain of moves from a node to another that has at least two fewer replicas. The racks
// may forbid every direct move between them. A chain copies more data, so it waits until no replica is being copied.
func (p *placer) balanceReplicasByChain() {
	nodes := slices.DeleteFunc(slices.Clone(p.candidates), func(node uint32) bool { return !p.observer.isHealthy(node) })
	if len(nodes) == 0 || p.replicaCounts[nodes[len(nodes)-1]]-p.replicaCounts[nodes[0]] < 2 ||
		slices.ContainsFunc(nodes, func(node uint32) bool { return p.incomingCounts[node] > 0 }) {
		return
	}
	search := newChainSearch(p, nodes)
	for _, origin := range slices.Backward(nodes) {
		if target := search.findChainEnd(origin); target != 0 {
			for ; target != origin; target = search.moves[target].source {
				p.moveReplica(search.moves[target].shard, search.moves[target].source, target, "balance")
			}
			return
		}
	}
}

func newChainSearch(p *placer, nodes []uint32) *chainSearch {
	s := &chainSearch{placer: p, movableShards: map[uint32][]*meridianv1.GroupRecord{}, moves: map[uint32]replicaMove{}}
	for _, shard := range p.Shards() {
		if p.canBalance(shard) {
			for _, node := range shard.Placement {
				s.movableShards[node] = append(s.movableShards[node], shard)
			}
		}
	}
	rackIndexes := map[string]int{}
	for _, node := range nodes {
		rack := p.FindNode(node).Location.GetRack()
		if _, isKnown := rackIndexes[rack]; !isKnown {
			rackIndexes[rack], s.unvisitedRacks = len(s.unvisitedRacks), append(s.unvisitedRacks, nil)
		}
		s.unvisitedRacks[rackIndexes[rack]] = append(s.unvisitedRacks[rackIndexes[rack]], node)
	}
	return s
}

// findChainEnd searches breadth first from origin, and returns a node with at least two fewer replicas, or 0. It skips the
// nodes that it has visited from a more loaded origin.
func (s *chainSearch) findChainEnd(origin uint32) uint32 {
	if _, isVisited := s.moves[origin]; isVisited {
		return 0
	}
	s.moves[origin] = replicaMove{}
	for queue := []uint32{origin}; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		if s.replicaCounts[node] <= s.replicaCounts[origin]-2 {
			return node
		}
		for _, shard := range s.movableShards[node] {
			if !s.isInChain(shard, node) {
				queue = append(queue, s.visitTargets(shard, node)...)
			}
		}
	}
	return 0
}

// isInChain reports whether the chain that ends at node already moves a replica of shard.
func (s *chainSearch) isInChain(shard *meridianv1.GroupRecord, node uint32) bool {
	for move := s.moves[node]; move.shard != nil; move = s.moves[move.source] {
		if move.shard == shard {
			return true
		}
	}
	return false
}

// visitTargets visits and returns the unvisited nodes that could take the replica of shard from source.
func (s *chainSearch) visitTargets(shard *meridianv1.GroupRecord, source uint32) (targets []uint32) {
	others := slices.DeleteFunc(slices.Clone(shard.Placement), func(node uint32) bool { return node == source })
	s.unvisitedRacks = slices.DeleteFunc(s.unvisitedRacks, func(nodes []uint32) bool {
		if s.sharesRack(nodes[0], others) {
			return false
		}
		for _, node := range nodes {
			if _, isVisited := s.moves[node]; !isVisited {
				s.moves[node], targets = replicaMove{shard, source}, append(targets, node)
			}
		}
		return true
	})
	return targets
}
