package placement

import (
	"cmp"
	"fmt"
	"slices"
)

// IsCold reports whether two shards with this load, on a node that uses busyCores of its coreCount, would together be far from
// every reason for a split. splitRate is Cluster.SplitRate.
func (l *Load) IsCold(splitRate, busyCores, coreCount float64) bool {
	busyFraction := l.getBusyFraction()
	return busyFraction <= minSplitBusyFraction/coldDivisor && (splitRate == 0 || l.SustainedRate <= splitRate/coldDivisor) &&
		(busyCores < minLeaderMoveUtilization*coreCount || busyFraction <= maxColdNodeShare*busyCores || l.SustainedRate < shardLoad)
}

// planMerge undoes the split of the two cold neighbours that need the fewest copies. It leaves a shard for each node that could
// lead, and those of planSizeSplits. A merge copies data and gains little, so it needs nodes with spare cores.
func (p *planner) planMerge() {
	coldByLastSlot, shardCount := map[uint32]*group{}, 0
	for _, g := range p.groups {
		if !g.IsTopology {
			shardCount++
		}
		if g.IsCold && g.canMoveFreely() && !slices.ContainsFunc(g.replicas, func(r replica) bool { return !r.node.canLead() || r.node.isBusy(maxCountMoveUtilization) }) {
			coldByLastSlot[g.LastSlot] = g
		}
	}
	if _, leaderCount := p.findMaxShardRate(); shardCount <= leaderCount || (replicaRole{p}).isMoving() {
		return
	}
	var lower, upper *group
	maxSlotCount := p.getMaxMergedSlotCount()
	for _, g := range p.groups {
		if neighbour := coldByLastSlot[g.FirstSlot-1]; g.HasAutomaticBoundary && neighbour != nil && coldByLastSlot[g.LastSlot] == g &&
			neighbour.countSlots()+g.countSlots() <= maxSlotCount &&
			(upper == nil || len(neighbour.listReplicasOutside(g)) < len(lower.listReplicasOutside(upper))) {
			lower, upper = neighbour, g
		}
	}
	if upper != nil {
		p.decisions = append(p.decisions, Decision{Action: Merge, Group: upper.ID, Lower: lower.ID, Description: fmt.Sprintf(
			"both have been cold, and together have %.0f commands a second", lower.Load.SustainedRate+upper.Load.SustainedRate)})
	}
}

// listReplicasOutside returns the replicas of g whose nodes have none of other.
func (g *group) listReplicasOutside(other *group) []replica {
	return slices.DeleteFunc(g.listOtherReplicas(nil), func(r replica) bool { return other.findReplica(r.node) >= 0 })
}

func (p *planner) findGroup(id uint32) *group {
	return p.groups[slices.IndexFunc(p.groups, func(g *group) bool { return g.ID == id })]
}

// colocateMerge moves one replica of the lower shard of the merge in progress to a node of the upper. The upper stays, because
// its voters become those of the new shard.
func (p *planner) colocateMerge() {
	if p.Merge.Upper == 0 {
		return
	}
	lower, upper := p.findGroup(p.Merge.Lower), p.findGroup(p.Merge.Upper)
	sources := lower.listReplicasOutside(upper)
	// While only one of the two has a new replica count, the upper's nodes may be too many in one site for the lower.
	if len(sources) == 0 || len(lower.replicas) != len(upper.replicas) || !lower.IsMovable || !lower.IsInPlace || lower.hasMoved {
		return
	}
	for _, missing := range upper.listReplicasOutside(lower) {
		target := missing.node
		if !target.canLead() || !target.CanTakeReplicas || target.incomingCount >= MaxIncomingReplicaCount {
			continue
		}
		// A replica in the target's rack must be the one that leaves. One in its site keeps the tolerance of a site's loss.
		source := slices.MaxFunc(sources, func(a, b replica) int {
			return cmp.Or(compareBools(a.node.rack == target.rack, b.node.rack == target.rack), compareBools(a.node.site == target.site, b.node.site == target.site))
		})
		others := lower.listOtherReplicas(source.node)
		losesTolerance := p.sites.countSurplus(lower.replicas) == 0 && p.sites.getPenalty(others, target.site) >= surplusPenalty
		if !sharesRack(target, others) && !losesTolerance {
			p.moveReplica(lower, source.node, target, fmt.Sprintf("to merge with shard %d", upper.ID))
			return
		}
	}
}
