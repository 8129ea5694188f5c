package placement

import (
	"cmp"
	"slices"
)

func (r replica) canBecomeLeader() bool { return r.node.canLead() && r.IsCurrent }

// canKeepLeadership is canBecomeLeader for a transfer that no failure requires.
func (r replica) canKeepLeadership() bool { return r.canBecomeLeader() && !r.HasSlowerDisk }

// findBestLeader returns the node of a replica that isEligible accepts, or nil. In the best site it keeps the actual
// leader, which saves a transfer, and otherwise takes the least loaded.
func (g *group) findBestLeader(isEligible func(replica) bool) (best *node) {
	for _, r := range g.replicas {
		if n := r.node; isEligible(r) && (best == nil || cmp.Or(n.siteRank-best.siteRank,
			compareBools(n.ID != g.Leader, best.ID != g.Leader), cmp.Compare(n.getLeaderLoad(), best.getLeaderLoad())) < 0) {
			best = n
		}
	}
	return best
}

func (g *group) preferLeader(n *node) {
	replicas, index := g.listOtherReplicas(nil), g.findReplica(n)
	replicas[0], replicas[index] = replicas[index], replicas[0]
	g.setReplicas(replicas)
}

func (p *planner) moveLeader(g *group, target *node, reason string) {
	source := g.replicas[0].node
	g.preferLeader(target)
	g.hasNewLeader = true
	p.recordPlacement(g, "leader from node %d to node %d: %s", source.ID, target.ID, reason)
}

// repairLeaders prefers another node wherever the preferred leader is down, draining or slow, or in a worse site than it could be.
func (p *planner) repairLeaders() {
	for _, g := range p.groups {
		if g.IsTopology || len(g.replicas) == 0 {
			continue
		}
		preferred := g.replicas[0].node
		switch best := g.findBestLeader(replica.canBecomeLeader); {
		case best == nil:
		case !preferred.IsHealthy:
			p.moveLeader(g, best, "the node is down or slow, or has just been")
		case !preferred.IsActive && best.siteRank <= preferred.siteRank:
			p.moveLeader(g, best, "the node is drained")
		case !p.IsPaused:
			if best = g.findBestLeader(replica.canKeepLeadership); best != nil && best.siteRank < preferred.siteRank {
				p.moveLeader(g, best, "site "+best.Site+" leads")
			}
		}
		p.keepFasterLeader(g)
	}
}

// keepFasterLeader prefers the actual leader if the preferred one has a slower disk. The two would otherwise transfer the
// leadership back and forth.
func (p *planner) keepFasterLeader(g *group) {
	index := slices.IndexFunc(g.replicas, func(r replica) bool { return r.Node == g.Leader })
	if index <= 0 || !g.replicas[0].HasSlowerDisk {
		return
	}
	// A preferred leader that cannot lead remains only if no replica is healthy, as when all disks count as slow.
	leader := g.replicas[index]
	if leader.canBecomeLeader() || !g.replicas[0].node.canLead() && leader.node.IsActive && !leader.node.HasUnwritableDisk {
		p.moveLeader(g, leader.node, "its disk is faster")
	}
}

// chooseFirstLeader sorts the replicas of a new shard by how well they would lead it.
func (p *planner) chooseFirstLeader(g *group) {
	replicas := g.listOtherReplicas(nil)
	g.setReplicas(nil)
	slices.SortStableFunc(replicas, func(a, b replica) int {
		return cmp.Or(a.node.siteRank-b.node.siteRank, a.node.leaderCount-b.node.leaderCount)
	})
	g.setReplicas(replicas)
	p.sortCandidates()
}

// spreadLeadersOverRacks moves the leaderships of new shards to racks that have at least two fewer, where that leaves the nodes
// as even as before. If each node has one replica, the balance of the nodes allows all leaders in one rack.
func (p *planner) spreadLeadersOverRacks() {
	rackCounts := map[int]int{}
	for _, n := range p.nodes {
		rackCounts[n.rack] += n.leaderCount
	}
	for _, g := range p.groups {
		if g.IsTopology {
			continue
		}
		leader, chosen := g.replicas[0].node, g.replicas[0].node
		rackCounts[leader.rack]--
		for _, r := range g.replicas {
			if n := r.node; n.leaderCount < leader.leaderCount && n.siteRank == leader.siteRank && rackCounts[n.rack] < rackCounts[chosen.rack] {
				chosen = n
			}
		}
		rackCounts[chosen.rack]++
		g.preferLeader(chosen)
	}
}
