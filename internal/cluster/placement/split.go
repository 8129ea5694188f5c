package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// splitPoint divides a shard's slots before firstSlot. share is the part of the load in the smaller half.
type splitPoint struct {
	firstSlot uint32
	share     float64
}

// findSplitPoint returns the boundary that is nearest to the median of the load. Beside a hot slot, that cuts off
// the side with more load, and a second split the other.
func (l *Load) findSplitPoint() (best splitPoint) {
	lowerShare := 0.0
	for _, slots := range l.Slots {
		if share := min(lowerShare, 1-lowerShare); share > best.share {
			best = splitPoint{slots.First, share}
		}
		lowerShare += slots.Share
	}
	return best
}

// FindHotSlot returns the slot that has at least hotSlotShare of the load, if there is one.
func (l *Load) FindHotSlot() (_ SlotLoad, isFound bool) {
	for _, slots := range l.Slots {
		if slots.First == slots.Last && slots.Share >= hotSlotShare {
			return slots, true
		}
	}
	return SlotLoad{}, false
}

// getBusyFraction returns the part of BusyFraction that the shard's commands explain.
func (l *Load) getBusyFraction() float64 {
	return min(l.BusyFraction, l.SustainedRate*maxCommandSeconds)
}

// listSplittableShards returns the shards that may be split at the median of their load, the most loaded first.
func (p *planner) listSplittableShards() []*group {
	if p.startableSplitCount == 0 {
		return nil
	}
	shards := slices.DeleteFunc(slices.Clone(p.groups), func(g *group) bool {
		return !g.canSplit() || g.IsCoolingDown || g.Load.findSplitPoint().share < minSplitShare
	})
	slices.SortStableFunc(shards, func(a, b *group) int { return cmp.Compare(b.Load.SustainedRate, a.Load.SustainedRate) })
	return shards
}

// planCoreSplits splits every shard that needs a second core, which no move gives it.
func (p *planner) planCoreSplits() {
	for _, g := range p.listSplittableShards() {
		if reason := g.findCoreShortage(); reason != "" {
			p.splitAtMedian(g, reason)
		}
	}
}

// planSingleSplit splits the shard with the most load that exceeds SplitRate, or of which a half could go to another node. A cluster that is
// saturated everywhere has none, once each node can lead a shard.
func (p *planner) planSingleSplit() {
	if slices.ContainsFunc(p.nodes, func(n *node) bool { return n.splitCount > 0 }) {
		return
	}
	mayBalance := !replicaRole{p}.isMoving()
	maxRate, leaderCount := p.findMaxShardRate()
	for _, g := range p.listSplittableShards() {
		point, reason := g.Load.findSplitPoint(), ""
		if p.SplitRate > 0 && g.Load.SustainedRate >= p.SplitRate {
			reason = fmt.Sprintf("it has %.0f commands a second, and the policy allows %.0f", g.Load.SustainedRate, p.SplitRate)
		}
		if _, isHot := g.Load.FindHotSlot(); reason == "" && g.Load.SustainedRate > maxRate && !isHot &&
			slices.ContainsFunc(g.replicas, func(r replica) bool { return r.node.isBusy(minReplicaMoveUtilization) }) {
			reason = fmt.Sprintf("its nodes are busy, and there are fewer shards than the %d nodes that could lead", leaderCount)
		}
		if reason == "" && mayBalance {
			reason = cmp.Or(findImbalance(leaderRole{p}, g, point, g.replicas[:1]), findImbalance(replicaRole{p}, g, point, g.replicas))
		}
		if reason != "" {
			p.splitAtMedian(g, reason)
			return
		}
	}
}

func (p *planner) splitAtMedian(g *group, reason string) {
	if hot, isFound := g.Load.FindHotSlot(); isFound {
		reason += fmt.Sprintf("; slot %d has %.0f%% of its load", hot.First, 100*hot.Share)
	}
	p.splitShard(g, g.Load.findSplitPoint().firstSlot, reason)
}

// splitShard adds the decision to split g before firstSlot, unless the earlier splits have reached a limit.
func (p *planner) splitShard(g *group, firstSlot uint32, reason string) {
	if p.startableSplitCount == 0 || !g.canSplit() {
		return
	}
	p.startableSplitCount--
	g.markSplitting()
	p.decisions = append(p.decisions, Decision{Action: Split, Group: g.ID, FirstSlot: firstSlot, Description: fmt.Sprintf("split at slot %d: %s", firstSlot, reason)})
}

func (g *group) markSplitting() {
	g.IsSplitting = true
	for _, r := range g.replicas {
		r.node.splitCount++
	}
}

// findMaxShardRate returns the number of nodes that should lead, and the rate above which a shard is too large for each to lead one.
// The rate is infinite once there are that many shards, which bounds these splits in a cluster that is saturated everywhere.
func (p *planner) findMaxShardRate() (maxRate float64, leaderCount int) {
	bestRank := math.MaxInt
	for _, n := range p.candidates {
		if n.siteRank < bestRank {
			bestRank, leaderCount = n.siteRank, 0
		}
		if n.siteRank == bestRank {
			leaderCount++
		}
	}
	shardCount, totalRate := 0, 0.0
	for _, g := range p.groups {
		if !g.IsTopology {
			shardCount, totalRate = shardCount+1, totalRate+g.Load.SustainedRate
		}
	}
	if shardCount >= leaderCount {
		return math.Inf(1), leaderCount
	}
	return maxLeaderShare * totalRate / float64(leaderCount), leaderCount
}

// canSplit accepts a node that is not healthy: a saturated one counts as slow beside idle ones, and needs the split most.
func (g *group) canSplit() bool {
	return !g.IsTopology && g.canMoveFreely() && !g.LacksSplitSpace &&
		!slices.ContainsFunc(g.replicas, func(r replica) bool {
			return !r.node.IsActive || !r.node.CanTakeReplicas || len(r.node.shards)+r.node.splitCount >= max(minReplicaLimit, maxReplicasPerCore*r.node.CoreCount)
		})
}

// findCoreShortage describes why g needs a second core, if it does and the node of each replica has one. Otherwise it returns "".
func (g *group) findCoreShortage() string {
	busyFraction, minBusyFraction := g.Load.getBusyFraction(), minSplitBusyFraction
	if _, isHot := g.Load.FindHotSlot(); isHot {
		minBusyFraction = minHotSplitBusyFraction
	}
	if busyFraction < minBusyFraction || g.replicas[0].node.CoreCount < 2 ||
		slices.ContainsFunc(g.replicas, func(r replica) bool { return !r.node.hasIdleCores(r.node.splitCount + 1) }) {
		return ""
	}
	return fmt.Sprintf("it uses %.0f%% of the one core that a shard can use", 100*busyFraction)
}

// findImbalance describes why a half of g should move from one of sources, if the whole is too large to. Otherwise it returns "".
func findImbalance(r role, g *group, point splitPoint, sources []replica) string {
	rate := point.share * r.getRate(g)
	for _, held := range sources {
		source := held.node
		// The loads of a node with a recent change are estimates, and another of its shards may move once they are measured.
		if !source.isBusy(minReplicaMoveUtilization) || rate < shardLoad || rate*source.loadFactor < tolerance*r.getLoad(source) ||
			slices.ContainsFunc(source.shards, func(other *group) bool { return other.IsCoolingDown || !other.IsInPlace }) {
			continue
		}
		limit := getLoadLimit(r, source)
		if target := r.findTarget(g, source, limit, func(n *node) bool {
			return r.getLoad(n)+getWeight(rate, n) < limit && n.getUtilization() <= source.getUtilization()-minUtilizationGap && n.hasIdleCores(1)
		}); target != nil {
			return fmt.Sprintf("node %d uses %.0f%% of its cores, and node %d can take a half of the shard but not the whole", source.ID, 100*source.getUtilization(), target.ID)
		}
	}
	return ""
}
