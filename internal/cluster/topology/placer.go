package topology

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxIncomingReplicaCount bounds the replicas that are being copied to one node.
const maxIncomingReplicaCount = 2

// placer chooses the nodes of replicas. It never puts two replicas of a group in one rack.
type placer struct {
	*planner
	// candidates holds the nodes that may get a replica, the least loaded first.
	candidates []uint32
	// The counts are by node. Only incomingCounts includes the topology group.
	replicaCounts, leaderCounts, incomingCounts map[uint32]int
}

func newPlacer(planner *planner) *placer {
	p := &placer{planner: planner, replicaCounts: map[uint32]int{}, leaderCounts: planner.countLeaders(), incomingCounts: map[uint32]int{}}
	for _, group := range p.Groups {
		for _, node := range group.Placement {
			if group.Id != topologyGroupID {
				p.replicaCounts[node]++
			}
			// A leader is damaged for long only if all replicas are, and it sends no snapshot.
			if p.isIncoming(group, node) && !p.leaders[group.Id].Damaged {
				p.incomingCounts[node]++
			}
		}
	}
	for _, node := range p.Nodes {
		report := p.observer.getReport(node.Id)
		if p.isActive(node.Id) && node.Location != nil && canTakeReplicas(report) {
			p.candidates = append(p.candidates, node.Id)
		}
	}
	p.sortCandidates()
	return p
}

// isIncoming reports whether the group's leader has not yet made node a voter.
func (p *placer) isIncoming(group *meridianv1.GroupRecord, node uint32) bool {
	leader := p.leaders[group.Id]
	return leader != nil && !slices.ContainsFunc(leader.Members, func(member *meridianv1.MemberReport) bool {
		return getReplicaNode(member.ReplicaId) == node && !member.Learner
	})
}

func (p *placer) sortCandidates() {
	type load struct {
		node                      uint32
		replicaCount, leaderCount int
	}
	loads := make([]load, len(p.candidates))
	for index, node := range p.candidates {
		loads[index] = load{node, p.replicaCounts[node], p.leaderCounts[node]}
	}
	slices.SortFunc(loads, func(a, b load) int {
		return cmp.Or(a.replicaCount-b.replicaCount, a.leaderCount-b.leaderCount, cmp.Compare(a.node, b.node))
	})
	for index := range loads {
		p.candidates[index] = loads[index].node
	}
}

// completePlacement adds the least loaded nodes to nodes, and returns nil if there are too few racks.
// Nodes with equal loads are taken in order of ID, so the same sets of nodes recur. That keeps the
// peers with which a node exchanges heartbeats few, and a double failure less likely to hit any shard.
func (p *placer) completePlacement(nodes []uint32) []uint32 {
	nodes = slices.Clone(nodes)
	for _, candidate := range p.candidates {
		if !p.sharesRack(candidate, nodes) {
			if nodes = append(nodes, candidate); len(nodes) == int(p.Settings.ReplicaCount) {
				return nodes
			}
		}
	}
	return nil
}

// growTopologyGroup completes a group that one of the first three releases created with one voter, in one step, once there are enough racks.
func (p *placer) growTopologyGroup() {
	if group := p.FindGroup(topologyGroupID); len(group.Placement) < int(p.Settings.ReplicaCount) {
		if placement := p.completePlacement(group.Placement); placement != nil {
			p.editGroup(topologyGroupID).Placement = placement
		}
	}
}

// isTopologyGroupComplete reports whether the topology group has all its voters, and so survives the loss of any rack.
func (p *placer) isTopologyGroupComplete() bool {
	leader := p.leaders[topologyGroupID]
	voters := slices.DeleteFunc(slices.Clone(leader.GetMembers()), (*meridianv1.MemberReport).GetLearner)
	return len(voters) == int(p.Settings.ReplicaCount) && !leader.ChangingMembers
}

// placeInitialShards places all shards once the number of nodes given to `meridian init` has joined. No data is
// accepted before the topology group has all its voters.
func (p *placer) placeInitialShards() {
	if len(p.Groups[0].Placement) > 0 || !p.isTopologyGroupComplete() || len(p.candidates) < int(p.Settings.InitialNodeCount) || p.completePlacement(nil) == nil {
		return
	}
	for _, shard := range p.Shards() {
		placement := p.completePlacement(nil)
		slices.SortStableFunc(placement, func(a, b uint32) int { return p.leaderCounts[a] - p.leaderCounts[b] })
		p.editGroup(shard.Id).Placement = placement
		p.leaderCounts[placement[0]]++
		for _, node := range placement {
			p.replicaCounts[node]++
		}
		p.sortCandidates()
	}
	for p.balanceLeaders(func(*meridianv1.GroupRecord, uint32) bool { return true }) {
	}
	p.spreadLeadersOverRacks()
	for _, shard := range p.Shards() {
		for _, node := range shard.Placement {
			shard.InitialVoters = append(shard.InitialVoters, &meridianv1.InitialVoter{Node: node, Incarnation: p.observer.getReport(node).Incarnation})
		}
	}
	p.logger.Info("placed the initial shards", "shard_count", len(p.Shards()), "node_count", len(p.candidates))
}

// replaceReplicas moves replicas off the nodes that are dead, lack the space for them or are not active, one for each group at a time.
func (p *placer) replaceReplicas() {
	for _, group := range p.Groups {
		if !p.canMoveReplicas(group) {
			continue
		}
		// A replica that never arrived is replaced first, since the others wait for it.
		sources := slices.DeleteFunc(slices.Clone(group.Placement), func(node uint32) bool { return !p.isIncoming(group, node) })
		if len(sources) == 0 {
			sources = group.Placement
		}
		lacksSpace := func(node uint32) bool { return p.lacksSpace(group, node) }
		switch {
		case p.moveFirstReplica(group, sources, p.observer.isDead, "dead node"):
		case group.Child == nil && p.moveFirstReplica(group, sources, lacksSpace, "lack of space, or a hung disk"):
		case group.Child == nil && p.moveFirstReplica(group, sources, func(node uint32) bool { return !p.isActive(node) }, "drain"):
		default:
			isStalled := func(node uint32) bool {
				return p.isIncoming(group, node) && (p.observer.isDead(node) || lacksSpace(node))
			}
			switch index := slices.IndexFunc(sources, isStalled); {
			case index < 0:
			case p.hasVoterOutsidePlacement(group):
				p.cancelBlockingMove(group, sources[index])
			default:
				// The stalled replica replaces a lost one on its own node, so there is no move to cancel or to wait for.
				p.moveFirstReplica(group, group.Placement, p.observer.isDead, "dead node")
			}
		}
	}
}

// lacksSpace reports whether node cannot complete its replica of group. With a full or hung disk, a node accepts no invitation, snapshot or entry.
func (p *placer) lacksSpace(group *meridianv1.GroupRecord, node uint32) bool {
	report := p.observer.getReport(node)
	local := findReplicaReport(report, group.Id)
	return local.GetLacksSpace() || isDiskUnwritable(report) && (local == nil || p.isIncoming(group, node))
}

func (p *placer) hasVoterOutsidePlacement(group *meridianv1.GroupRecord) bool {
	return slices.ContainsFunc(p.leaders[group.Id].Members, func(member *meridianv1.MemberReport) bool {
		return !member.Learner && !slices.Contains(group.Placement, getReplicaNode(member.ReplicaId))
	})
}

// cancelBlockingMove returns the replica that cannot arrive on incoming to the voter that still has it, if the replica
// of another dead node could then move.
func (p *placer) cancelBlockingMove(group *meridianv1.GroupRecord, incoming uint32) {
	others := slices.DeleteFunc(slices.Clone(group.Placement), func(node uint32) bool { return node == incoming })
	if !slices.ContainsFunc(others, func(node uint32) bool {
		return p.observer.isDead(node) && p.findTarget(group, node, MaxShardCount) != 0
	}) {
		return
	}
	for _, member := range p.leaders[group.Id].Members {
		if node := getReplicaNode(member.ReplicaId); !member.Learner && !p.sharesRack(node, others) {
			p.moveReplica(group, incoming, node, "cancelled move")
			return
		}
	}
}

// moveFirstReplica moves the replica of the first of sources that must leave and has a target, if any.
func (p *placer) moveFirstReplica(group *meridianv1.GroupRecord, sources []uint32, mustLeave func(uint32) bool, reason string) (moved bool) {
	for _, source := range sources {
		if !mustLeave(source) {
			continue
		}
		if target := p.findTarget(group, source, MaxShardCount); target != 0 {
			p.moveReplica(group, source, target, reason)
			return true
		}
	}
	return false
}

// balanceReplicas moves a replica of a healthy shard to a node that has at least two fewer.
func (p *placer) balanceReplicas() {
	for _, shard := range p.Shards() {
		if !p.canBalance(shard) {
			continue
		}
		sources := slices.Clone(shard.Placement)
		// Among equally loaded nodes, the leader moves last.
		slices.Reverse(sources)
		slices.SortStableFunc(sources, func(a, b uint32) int { return p.replicaCounts[b] - p.replicaCounts[a] })
		for _, source := range sources {
			if target := p.findTarget(shard, source, p.replicaCounts[source]-2); target != 0 && p.observer.isHealthy(target) {
				p.moveReplica(shard, source, target, "balance")
				break
			}
		}
	}
}

func (p *placer) canBalance(shard *meridianv1.GroupRecord) bool {
	return p.canMoveReplicas(shard) && isInPlace(shard, p.leaders[shard.Id]) && shard.Version != p.Version && shard.Child == nil
}

func (p *placer) canMoveReplicas(group *meridianv1.GroupRecord) bool {
	return p.leaders[group.Id] != nil && len(group.InitialVoters) == 0
}

// findTarget returns the least loaded node that could take the replica of source and has at most
// maxReplicaCount replicas. It returns 0 if there is none, or if all such nodes are busy.
func (p *placer) findTarget(group *meridianv1.GroupRecord, source uint32, maxReplicaCount int) uint32 {
	others := slices.DeleteFunc(slices.Clone(group.Placement), func(node uint32) bool { return node == source })
	for _, candidate := range p.candidates {
		if p.replicaCounts[candidate] > maxReplicaCount {
			break
		}
		if candidate == source || p.sharesRack(candidate, others) {
			continue
		}
		if p.incomingCounts[candidate] < maxIncomingReplicaCount {
			return candidate
		}
		// Waiting for a busy node is better than choosing a more loaded one and moving the replica again.
		maxReplicaCount = p.replicaCounts[candidate]
	}
	return 0
}

func (p *placer) moveReplica(group *meridianv1.GroupRecord, source, target uint32, reason string) {
	edited := p.editGroup(group.Id)
	edited.Placement = append(slices.DeleteFunc(edited.Placement, func(node uint32) bool { return node == source }), target)
	p.incomingCounts[target]++
	if group.Id != topologyGroupID {
		p.replicaCounts[source]--
		p.replicaCounts[target]++
		p.sortCandidates()
	}
	p.logger.Info("moving a replica", "group", group.Id, "from_node", source, "to_node", target, "reason", reason)
}
