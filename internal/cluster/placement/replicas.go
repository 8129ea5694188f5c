package placement

import (
	"cmp"
	"math"
	"slices"
)

// findTarget returns the best node that isEligible accepts for one more replica beside others: in the best site, and there the
// least loaded that is not slow. It returns nil if there is none, or if that node is busy with other copies.
func (p *planner) findTarget(others []replica, isEligible func(*node) bool) *node {
	return p.findTargetBelow(others, math.Inf(1), true, isEligible)
}

// findTargetBelow is findTarget among the nodes whose replica load is below maxLoad. Without isCopied, none is busy.
func (p *planner) findTargetBelow(others []replica, maxLoad float64, isCopied bool, isEligible func(*node) bool) *node {
	var best *node
	bestPenalty, minPenalty := math.MaxInt, math.MaxInt
	if len(p.sites.candidateSites) == 0 {
		minPenalty = 0
	}
	for _, site := range p.sites.candidateSites {
		minPenalty = min(minPenalty, 2*p.sites.getPenalty(others, site))
	}
	isBusy := func(n *node) bool { return isCopied && n.incomingCount >= MaxIncomingReplicaCount }
	for _, n := range p.candidates {
		if n.getReplicaLoad() >= maxLoad || best != nil && bestPenalty <= minPenalty && !isBusy(best) {
			break
		}
		if sharesRack(n, others) || !isEligible(n) {
			continue
		}
		// A slow node weighs less than any difference between sites.
		penalty := 2 * p.sites.getPenalty(others, n.site)
		if n.IsSlow {
			penalty++
		}
		// Waiting for a busy node is better than choosing a more loaded one and moving the replica again.
		if penalty < bestPenalty || penalty == bestPenalty && isBusy(best) && !isBusy(n) && n.getReplicaLoad() < best.getReplicaLoad()+shardLoad/2 {
			best, bestPenalty = n, penalty
		}
	}
	if best == nil || isBusy(best) {
		return nil
	}
	return best
}

// findReplacement takes a worse site at once only for a voter that is lost, without which the group depends on its sites anyway.
func (p *planner) findReplacement(g *group, source *node) *node {
	others, replaced := g.listOtherReplicas(source), g.replicas[g.findReplica(source)]
	target := p.findTarget(others, func(n *node) bool { return n != source })
	if isUrgent := replaced.isLost() && !replaced.IsIncoming; target != nil && !isUrgent && p.awaitsNodeInBetterSite(others, target) {
		return nil
	}
	return target
}

// isLost reports whether r will not catch up on its node.
func (r replica) isLost() bool { return r.node.IsDead || r.LacksSpace }

// moveReplica replaces the replica on source with one on target.
func (p *planner) moveReplica(g *group, source, target *node, reason string) {
	wasPreferred := g.replicas[0].node == source
	g.setReplicas(append(g.listOtherReplicas(source), replica{Replica{Node: target.ID, IsIncoming: true}, target}))
	if wasPreferred && !g.IsTopology {
		// A leader in a better site than the remaining replicas keeps leading until its successor there has the data.
		if next := g.findBestLeader(replica.canBecomeLeader); next != nil && (next.siteRank <= target.siteRank || !source.IsHealthy) {
			g.preferLeader(next)
		} else if next != nil {
			g.preferLeader(target)
		}
	}
	target.incomingCount++
	g.hasMoved = true
	p.sortCandidates()
	p.recordPlacement(g, "replica from node %d to node %d: %s", source.ID, target.ID, reason)
}

// addReplicas completes the placement of g in one step, and reports false if it cannot. Without isCopied, g has no data.
func (p *planner) addReplicas(g *group, isCopied bool) bool {
	replicas := g.listOtherReplicas(nil)
	for len(replicas) < p.ReplicaCount {
		target := p.findTargetBelow(replicas, math.Inf(1), isCopied, func(*node) bool { return true })
		if target == nil || isCopied && len(replicas)+1 == p.ReplicaCount && p.awaitsNodeInBetterSite(replicas, target) {
			return false
		}
		replicas = append(replicas, replica{Replica{Node: target.ID, IsIncoming: isCopied, IsCurrent: !isCopied}, target})
	}
	for _, added := range replicas[len(g.replicas):] {
		if isCopied {
			added.node.incomingCount++
		}
	}
	g.setReplicas(replicas)
	p.sortCandidates()
	return true
}

// removeReplicas cuts the placement of g to the replica count in one step, and reports false if one that would remain is not current.
// If the voters that are not lost allow a placement that survives the loss of any site, it waits for those.
func (p *planner) removeReplicas(g *group) bool {
	candidates := p.listReductionCandidates(g)
	kept := p.chooseKeptReplicas(candidates, true)
	if p.sites.countSurplus(kept) > 0 {
		kept = p.chooseKeptReplicas(candidates, false)
	}
	if slices.ContainsFunc(kept, func(r replica) bool { return !r.isReadyToStay() }) {
		return false
	}
	g.setReplicas(kept)
	p.sortCandidates()
	return true
}

func (r replica) isReadyToStay() bool {
	return r.IsCurrent || r.IsIncoming && r.node.IsHealthy && !r.isLost()
}

// listReductionCandidates returns the voters of g, so a reduction undoes an unfinished growth or move. Only if too few of them are
// left, it returns the placement, whose incoming replicas then take over from lost voters as in a move.
func (p *planner) listReductionCandidates(g *group) []replica {
	voters := slices.DeleteFunc(g.listOtherReplicas(nil), func(r replica) bool { return r.IsIncoming || r.isLost() })
	for _, id := range g.FormerVoters {
		if n := p.findNode(id); !n.IsDead && !n.HasUnwritableDisk && !sharesRack(n, voters) {
			voters = append(voters, replica{Replica{Node: id, IsCurrent: n.IsHealthy}, n})
		}
	}
	if len(voters) < p.ReplicaCount {
		return g.listOtherReplicas(nil)
	}
	return voters
}

// chooseKeptReplicas returns the best of kept. IsCurrent is one sample, and often false for a healthy follower under load, so
// ranksSitesFirst puts the sites before it.
func (p *planner) chooseKeptReplicas(kept []replica, ranksSitesFirst bool) []replica {
	listWithout := func(removed replica) []replica {
		return slices.DeleteFunc(slices.Clone(kept), func(r replica) bool { return r == removed })
	}
	for len(kept) > p.ReplicaCount {
		kept = listWithout(slices.MinFunc(kept, func(a, b replica) int {
			withoutA, withoutB, surplusOrder := listWithout(a), listWithout(b), 0
			if ranksSitesFirst {
				surplusOrder = p.sites.countSurplus(withoutA) - p.sites.countSurplus(withoutB)
			}
			return cmp.Or(compareBools(!a.isLost(), !b.isLost()), surplusOrder, compareBools(!a.IsIncoming, !b.IsIncoming),
				compareBools(a.IsCurrent, b.IsCurrent), compareBools(a.node.IsActive, b.node.IsActive),
				p.sites.getPlacementPenalty(withoutA)-p.sites.getPlacementPenalty(withoutB),
				compareBools(a == kept[0], b == kept[0]), cmp.Compare(b.node.getReplicaLoad(), a.node.getReplicaLoad()))
		}))
	}
	return kept
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}

// repairReplicas gives each group its replica count, and moves replicas off the nodes that are dead, lack the space for them or
// are not active. It makes one change to a group at a time.
func (p *planner) repairReplicas() {
	for _, g := range p.groups {
		if g.IsMovable && !p.resizeGroup(g) {
			p.replaceReplica(g)
		}
	}
}

func (p *planner) resizeGroup(g *group) (isResized bool) {
	previousCount := len(g.replicas)
	isMoveStalled := slices.ContainsFunc(g.replicas, func(r replica) bool { return r.IsIncoming && r.isLost() })
	switch {
	case previousCount == p.ReplicaCount || g.IsSplitting || len(g.FormerVoters) > 0 && !isMoveStalled:
	case previousCount > p.ReplicaCount:
		isResized = p.removeReplicas(g)
	case !slices.ContainsFunc(g.replicas, func(r replica) bool { return r.IsIncoming }):
		isResized = p.addReplicas(g, true)
	}
	if isResized {
		g.hasMoved = true
		p.recordPlacement(g, "from %d to %d replicas: the replica count has changed", previousCount, p.ReplicaCount)
	}
	return isResized
}

func (p *planner) replaceReplica(g *group) {
	if !slices.ContainsFunc(g.replicas, func(r replica) bool { return r.isLost() || !r.node.IsActive }) {
		return
	}
	// A replica that never arrived is replaced first, since the others wait for it.
	sources := slices.DeleteFunc(slices.Clone(g.replicas), func(r replica) bool { return !r.IsIncoming })
	if len(sources) == 0 {
		sources = g.replicas
	}
	const deadReason = "the node is dead"
	isDead := func(r replica) bool { return r.node.IsDead }
	mayMove := !g.IsSplitting || g.AwaitsStalledSplit
	switch {
	case p.moveFirstReplica(g, sources, isDead, deadReason):
	case mayMove && p.moveFirstReplica(g, sources, func(r replica) bool { return r.LacksSpace }, "the node lacks space, or its disk hangs"):
	case mayMove && p.moveFirstReplica(g, sources, func(r replica) bool { return !r.node.IsActive }, "the node is drained"):
	default:
		switch index := slices.IndexFunc(sources, func(r replica) bool { return r.IsIncoming && r.isLost() }); {
		case index < 0:
		case len(g.FormerVoters) > 0:
			p.cancelBlockingMove(g, sources[index].node)
		default:
			// The stalled replica replaces a lost one on its own node, so there is no move to cancel or to wait for.
			p.moveFirstReplica(g, g.replicas, isDead, deadReason)
		}
	}
}

// moveFirstReplica moves the first of sources that must leave and has a target, if any.
func (p *planner) moveFirstReplica(g *group, sources []replica, mustLeave func(replica) bool, reason string) (hasMoved bool) {
	for _, source := range sources {
		if !mustLeave(source) {
			continue
		}
		if target := p.findReplacement(g, source.node); target != nil {
			p.moveReplica(g, source.node, target, reason)
			return true
		}
	}
	return false
}

// cancelBlockingMove returns the replica that cannot arrive on incoming to the voter that still has it, if the replica
// of another dead node could then move.
func (p *planner) cancelBlockingMove(g *group, incoming *node) {
	others := g.listOtherReplicas(incoming)
	if !slices.ContainsFunc(others, func(r replica) bool { return r.node.IsDead && p.findReplacement(g, r.node) != nil }) {
		return
	}
	for _, id := range g.FormerVoters {
		if voter := p.findNode(id); !sharesRack(voter, others) {
			p.moveReplica(g, incoming, voter, "the move cannot finish, and delays the replacement of a dead node")
			return
		}
	}
}
