package topology

import (
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// countLeaders returns the number of shards of which each node is the preferred leader.
func (p *planner) countLeaders() map[uint32]int {
	counts := map[uint32]int{}
	for _, shard := range p.Shards() {
		if len(shard.Placement) > 0 {
			counts[shard.Placement[0]]++
		}
	}
	return counts
}

func (p *planner) canLead(node uint32) bool { return p.isActive(node) && p.observer.isHealthy(node) }

// canBecomeLeader reports whether node could take over shard without first replaying its log.
func (p *planner) canBecomeLeader(shard *meridianv1.GroupRecord, node uint32) bool {
	return p.canLead(node) && hasVoter(p.leaders[shard.Id], node) && findReplicaReport(p.observer.getReport(node), shard.Id).GetCurrent()
}

// canBalanceLeaderTo is canBecomeLeader for a transfer that only evens the load.
func (p *planner) canBalanceLeaderTo(shard *meridianv1.GroupRecord, node uint32) bool {
	return p.canBecomeLeader(shard, node) && !p.observer.hasSlowerDisk(node, getReplicaNode(p.leaders[shard.Id].ReplicaId))
}

// keepFasterLeaders prefers a shard's actual leader if the preferred one has a slower disk. The two would otherwise
// transfer the leadership back and forth.
func (p *planner) keepFasterLeaders() {
	for _, shard := range p.Shards() {
		leader := getReplicaNode(p.leaders[shard.Id].GetReplicaId())
		if !slices.Contains(shard.Placement, leader) || !p.observer.hasSlowerDisk(shard.Placement[0], leader) {
			continue
		}
		// A preferred leader that cannot lead remains only if replaceLeaders found no healthy replica, as when all disks count as slow.
		isFallback := !p.canLead(shard.Placement[0]) && p.isActive(leader) && !isDiskUnwritable(p.observer.getReport(leader))
		if isFallback || p.canBecomeLeader(shard, leader) {
			p.setPreferredLeader(shard.Id, leader)
		}
	}
}

func (p *planner) setPreferredLeader(shard, node uint32) {
	placement := p.editGroup(shard).Placement
	index := slices.Index(placement, node)
	placement[0], placement[index] = placement[index], placement[0]
}

// replaceLeaders prefers another node wherever the preferred leader is down, draining or slow. It keeps
// the shard's actual leader if it can, which saves a transfer.
func (p *planner) replaceLeaders() {
	counts := p.countLeaders()
	for _, shard := range p.Shards() {
		if len(shard.Placement) == 0 || p.canLead(shard.Placement[0]) {
			continue
		}
		choices := slices.DeleteFunc(slices.Clone(shard.Placement), func(node uint32) bool { return !p.canBecomeLeader(shard, node) })
		if len(choices) == 0 {
			continue
		}
		chosen := getReplicaNode(p.leaders[shard.Id].ReplicaId)
		if !slices.Contains(choices, chosen) {
			chosen = slices.MinFunc(choices, func(a, b uint32) int { return counts[a] - counts[b] })
		}
		counts[chosen]++
		p.setPreferredLeader(shard.Id, chosen)
	}
}

// spreadLeadersOverRacks moves leaderships to racks that have at least two fewer, where that leaves the nodes
// as even as before. If each node has one replica, balanceLeaders accepts all leaders in one rack.
func (p *planner) spreadLeadersOverRacks() {
	getRack := func(node uint32) string { return p.FindNode(node).Location.GetRack() }
	counts, rackCounts := p.countLeaders(), map[string]int{}
	for node, count := range counts {
		rackCounts[getRack(node)] += count
	}
	for _, shard := range p.Shards() {
		leader, chosen := shard.Placement[0], shard.Placement[0]
		counts[leader]--
		rackCounts[getRack(leader)]--
		for _, node := range shard.Placement {
			if counts[node] <= counts[leader] && rackCounts[getRack(node)] < rackCounts[getRack(chosen)] {
				chosen = node
			}
		}
		counts[chosen]++
		rackCounts[getRack(chosen)]++
		p.setPreferredLeader(shard.Id, chosen)
	}
}

// leaderMove is the step by which a search reached a node: it would take over shard from source.
type leaderMove struct{ shard, source uint32 }

// balanceLeaders moves leaderships from nodes to others that have at least two fewer, and reports whether
// it moved any. Two such nodes need not share a shard, so it searches breadth first for a chain of
// moves. It visits each node once, starting from the most loaded.
func (p *planner) balanceLeaders(canMove func(shard *meridianv1.GroupRecord, node uint32) bool) (moved bool) {
	counts, ledShards := p.countLeaders(), map[uint32][]*meridianv1.GroupRecord{}
	for _, shard := range p.Shards() {
		if len(shard.Placement) > 0 {
			ledShards[shard.Placement[0]] = append(ledShards[shard.Placement[0]], shard)
		}
	}
	origins := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(origins, func(a, b uint32) int { return counts[b] - counts[a] })
	moves := map[uint32]leaderMove{}
	for _, origin := range origins {
		if _, isVisited := moves[origin]; isVisited {
			continue
		}
		moves[origin] = leaderMove{}
		for queue := []uint32{origin}; len(queue) > 0; queue = queue[1:] {
			node := queue[0]
			if counts[node] <= counts[origin]-2 {
				for ; node != origin; node = moves[node].source {
					p.setPreferredLeader(moves[node].shard, node)
				}
				moved = true
				break
			}
			for _, shard := range ledShards[node] {
				for _, next := range shard.Placement {
					if _, isVisited := moves[next]; !isVisited && canMove(shard, next) {
						moves[next] = leaderMove{shard.Id, node}
						queue = append(queue, next)
					}
				}
			}
		}
	}
	return moved
}
