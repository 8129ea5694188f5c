package placement

import (
	"fmt"
	"math"
	"slices"
)

// A shard uses one core, and a split comes too late for the first seconds of a burst. So a cluster that could get a burst is split
// ahead, into shards of equal width, until it has about replicasPerCore. Its nodes then saturate before its
// shards do. A small cluster stays as it is, because every shard costs CPU. journal/design/bursts.md has the measurements.
const (
	replicasPerCore = 1.5
	// minReplicaCount replaces the one replica of a sandbox.
	minReplicaCount = 3
	// maxAheadShardCount bounds the cost of the fences, which every shard sends to every other.
	maxAheadShardCount = 192
	// A cluster is large from minLargeRowBytes of rows, and from minRowBytesPerShard for each shard that it should have.
	minLargeRowBytes    = 256 << 20
	minRowBytesPerShard = 8 << 20
	// minBurstBusyFraction is the use of its core from which a shard counts toward a burst.
	minBurstBusyFraction = 0.6
	// While a cluster has 1/largeDivisor of that size, a merged shard has at most maxMergedWidth times the slots of one that was
	// split ahead. It would be split again from 1.5 times.
	largeDivisor   = 4
	maxMergedWidth = 1.2
)

// IsShardBusy reports whether a shard that executes commandRate commands a second in busyFraction of the time is near the limit of its
// core because of those commands.
func IsShardBusy(busyFraction, commandRate float64) bool {
	return min(busyFraction, commandRate*maxCommandSeconds) >= minBurstBusyFraction
}

func (g *group) countSlots() float64 { return float64(g.LastSlot - g.FirstSlot + 1) }

// shardTarget describes the shards that a cluster's cores can use.
type shardTarget struct {
	// slotCount is the width of each.
	coreCount, slotCount float64
	// rowBytes is the size of the cluster, which is large from minRowBytes.
	rowBytes, minRowBytes float64
}

// getShardTarget counts a silent node with the mean cores of the others, so a failure does not change the result.
func (p *planner) getShardTarget() (target shardTarget) {
	meanCoreCount, totalSlotCount := getMeanCoreCount(p.Nodes), 0.0
	for _, n := range p.nodes {
		if n.IsActive {
			target.coreCount += meanCoreCount
		}
	}
	for _, g := range p.groups {
		if !g.IsTopology {
			totalSlotCount, target.rowBytes = totalSlotCount+g.countSlots(), target.rowBytes+g.Load.RowBytes
		}
	}
	_, leaderCount := p.findMaxShardRate()
	shardCount := min(maxAheadShardCount, max(1, float64(leaderCount), replicasPerCore*target.coreCount/float64(max(minReplicaCount, p.ReplicaCount))))
	target.slotCount, target.minRowBytes = totalSlotCount/shardCount, max(minLargeRowBytes, minRowBytesPerShard*shardCount)
	return target
}

// countParts returns the number of shards that g should become.
func (t shardTarget) countParts(g *group) float64 { return math.Round(g.countSlots() / t.slotCount) }

// listWideShards returns the shards that should become several, if any split can start.
func (p *planner) listWideShards() (shards []*group, target shardTarget) {
	if !p.MaySplitAhead || p.startableSplitCount == 0 {
		return nil, target
	}
	target = p.getShardTarget()
	return slices.DeleteFunc(slices.Clone(p.groups), func(g *group) bool { return g.IsTopology || target.countParts(g) < 2 }), target
}

// planBurstSplits splits all wide shards if half of them are busy. The hash spreads a burst over all, and splitting only some would
// leave the nodes' counts uneven, for copies to repair.
func (p *planner) planBurstSplits() {
	shards, target := p.listWideShards()
	busyCount := 0
	for _, g := range shards {
		if _, isHot := g.Load.FindHotSlot(); len(g.Load.Slots) > 0 && !isHot && IsShardBusy(g.Load.RecentBusyFraction, g.Load.CommandRate) {
			busyCount++
		}
	}
	if busyCount > 0 && 2*busyCount >= len(shards) {
		p.splitWideShards(shards, target, fmt.Sprintf("the cluster has a burst on %d of its %d widest shards", busyCount, len(shards)))
	}
}

// planSizeSplits splits the wide shards of a large cluster while no replica is being copied. It reports whether there are any.
func (p *planner) planSizeSplits() (hasWideShard bool) {
	shards, target := p.listWideShards()
	shards = slices.DeleteFunc(shards, func(g *group) bool { return g.IsMergedByOperator })
	if len(shards) == 0 || target.rowBytes < target.minRowBytes {
		return false
	}
	if !(replicaRole{p}).isMoving() {
		p.splitWideShards(shards, target, fmt.Sprintf("the cluster has %.1f GiB of rows", target.rowBytes/(1<<30)))
	}
	return true
}

// areSlotsSpread reports whether each node that may get a replica has at least half the mean number of slots.
func (p *planner) areSlotsSpread() bool {
	minSlotCount, totalSlotCount := math.Inf(1), 0.0
	for _, n := range p.candidates {
		slotCount := 0.0
		for _, g := range n.shards {
			slotCount += g.countSlots()
		}
		minSlotCount, totalSlotCount = min(minSlotCount, slotCount), totalSlotCount+slotCount
	}
	return 2*minSlotCount*float64(len(p.candidates)) >= totalSlotCount
}

// splitWideShards divides each of shards between two of its equal parts. A saturated node has no core for another shard.
func (p *planner) splitWideShards(shards []*group, target shardTarget, reason string) {
	for _, g := range shards {
		if slices.ContainsFunc(g.replicas, func(r replica) bool { return r.node.isBusy(minSaturatedUtilization) }) {
			continue
		}
		partCount := target.countParts(g)
		firstSlot := g.FirstSlot + uint32(g.countSlots()*math.Ceil(partCount/2)/partCount)
		p.splitShard(g, firstSlot, fmt.Sprintf("%s, and its %.0f cores can use %.0f shards in place of this one", reason, target.coreCount, partCount))
	}
}

// getMaxMergedSlotCount returns the width above which planSizeSplits could soon undo a merge.
func (p *planner) getMaxMergedSlotCount() float64 {
	if target := p.getShardTarget(); p.MaySplitAhead && target.rowBytes >= target.minRowBytes/largeDivisor {
		return maxMergedWidth * target.slotCount
	}
	return math.Inf(1)
}
