package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// A shard moves from a source to a target only if the target then has less load than the source had, by a margin. That is half
// an idle shard, and the tolerance of the measured load, so a move under load has an expected gain.
//
//   - Either the target has at least two shards fewer, and spare cores unless it takes a leadership from a busy source.
//   - Or the source is busy, the target can afford the move, and the shard has not changed recently.
//
// Both kinds lower the same loads, so neither undoes the other unless a load changes by more than the tolerance.
const countMargin = shardLoad / 2

// getLoadLimit returns the load below which a target must stay to take a shard from source.
func getLoadLimit(r role, source *node) float64 {
	load := r.getLoad(source)
	return load - countMargin - r.getTolerance()*(load-shardLoad*float64(r.getCount(source)))
}

// getTolerance is higher in a settled cluster. Noise would otherwise take, sooner or later, every move that is near the threshold.
func (p *planner) getTolerance() float64 {
	if p.IsSettled {
		return settledTolerance
	}
	return tolerance
}

// getWeight returns what a shard with rate adds to the load of n.
func getWeight(rate float64, n *node) float64 { return shardLoad + rate*n.loadFactor }

// balance moves at most one shard from each node, the most loaded first, and reports whether it moved any. Without
// followsLoad it only evens the counts.
func (p *planner) balance(r role, followsLoad bool) (hasMoved bool) {
	minLoad, minCount := math.Inf(1), math.MaxInt
	for _, n := range p.nodes {
		if n.canLead() {
			minLoad, minCount = min(minLoad, r.getLoad(n)), min(minCount, r.getCount(n))
		}
	}
	sources := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool {
		isBusy := followsLoad && n.isBusy(minLeaderMoveUtilization)
		return r.getLoad(n)-countMargin <= minLoad+shardLoad || !isBusy && r.getCount(n)-2 < minCount
	})
	slices.SortStableFunc(sources, func(a, b *node) int { return cmp.Compare(r.getLoad(b), r.getLoad(a)) })
	for _, source := range sources {
		hasMoved = p.moveBestShard(r, source, followsLoad) || hasMoved
	}
	// A chain moves more shards, so it waits until nothing else moves.
	if hasMoved || r.isMoving() {
		return hasMoved
	}
	search := chainSearch{role: r, steps: map[*node]chainStep{}, unvisited: slices.Clone(p.candidates)}
	for _, origin := range sources {
		if r.getCount(origin)-2 >= minCount && search.moveChain(origin) {
			if hasMoved = true; r.isMoving() {
				break
			}
		}
	}
	return hasMoved
}

// moveBestShard makes the move from source that leaves the lowest load on the more loaded of its two nodes, if there is one.
func (p *planner) moveBestShard(r role, source *node, followsLoad bool) (hasMoved bool) {
	var bestShard *group
	var bestTarget *node
	sourceLoad, bestLoad := r.getLoad(source), math.Inf(1)
	for _, g := range r.listMovableShards(source) {
		rate, mayFollowLoad := r.getRate(g), followsLoad && !g.IsCoolingDown && r.isWorthMoving(g, source)
		target := r.findTarget(g, source, getLoadLimit(r, source)-shardLoad-rate*p.minLoadFactor, func(n *node) bool {
			return r.getLoad(n)+getWeight(rate, n) < getLoadLimit(r, source) &&
				(hasFewerShards(r, n, source) && r.canEvenCounts(source, n) || mayFollowLoad && r.canAffordMove(source, n))
		})
		if target == nil {
			continue
		}
		if load := max(sourceLoad-getWeight(rate, source), r.getLoad(target)+getWeight(rate, target)); load < bestLoad {
			bestShard, bestTarget, bestLoad = g, target, load
		}
	}
	if bestShard != nil {
		r.move(bestShard, source, bestTarget, describeImbalance(r, source, bestTarget))
	}
	return bestShard != nil
}

func hasFewerShards(r role, target, source *node) bool {
	return r.getCount(target) <= r.getCount(source)-2
}

func describeImbalance(r role, source, target *node) string {
	if hasFewerShards(r, target, source) {
		return fmt.Sprintf("node %d has %d %s, and node %d has %d", source.ID, r.getCount(source), r.getName(), target.ID, r.getCount(target))
	}
	return fmt.Sprintf("node %d uses %.0f%% of its cores, and node %d has %.0f%% of its load",
		source.ID, 100*source.getUtilization(), target.ID, 100*r.getLoad(target)/r.getLoad(source))
}

// chainStep is the move by which a search reached a node: it would take shard from source. That of an origin has no shard.
type chainStep struct {
	shard  *group
	source *node
}

// chainSearch finds moves from a node to another with at least two shards fewer, in which each node between them takes one shard
// and gives another. The two need not share a shard, and the racks may forbid every direct move.
type chainSearch struct {
	role
	// steps has an element for each visited node. A search skips those that one from a more loaded origin has visited.
	steps map[*node]chainStep
	// unvisited includes every candidate that a later step can reach.
	unvisited []*node
}

// moveChain searches breadth first, and reports whether it found and made a chain that leaves every node below the load of origin.
func (s *chainSearch) moveChain(origin *node) bool {
	if _, isVisited := s.steps[origin]; isVisited {
		return false
	}
	s.steps[origin] = chainStep{}
	maxLoad := getLoadLimit(s, origin)
	s.unvisited = slices.DeleteFunc(s.unvisited, func(n *node) bool {
		return !n.IsHealthy || !s.canEvenCounts(origin, n) || s.getLoad(n) >= maxLoad
	})
	for queue := []*node{origin}; len(queue) > 0; queue = queue[1:] {
		n, load := queue[0], s.getLoad(queue[0])
		if n != origin {
			load += getWeight(s.getRate(s.steps[n].shard), n)
		}
		if hasFewerShards(s, n, origin) && load < maxLoad {
			reason := describeImbalance(s, origin, n)
			for ; n != origin; n = s.steps[n].source {
				s.move(s.steps[n].shard, s.steps[n].source, n, reason)
			}
			return true
		}
		for _, g := range s.listMovableShards(n) {
			if load-getWeight(s.getRate(g), n) < maxLoad && !s.isInChain(g, n) {
				queue = append(queue, s.visitTargets(g, origin, n, maxLoad)...)
			}
		}
	}
	return false
}

// isInChain reports whether the chain that ends at n already moves g.
func (s *chainSearch) isInChain(g *group, n *node) bool {
	for step := s.steps[n]; step.shard != nil; step = s.steps[step.source] {
		if step.shard == g {
			return true
		}
	}
	return false
}

// visitTargets visits and returns the unvisited nodes with less than maxLoad that could take g from source, in a chain from origin.
func (s *chainSearch) visitTargets(g *group, origin, source *node, maxLoad float64) (targets []*node) {
	for _, n := range s.listTargets(g, s.unvisited) {
		if s.getLoad(n) >= maxLoad || !s.canEvenCounts(origin, n) || !s.canMove(g, source, n) {
			continue
		}
		if _, isVisited := s.steps[n]; !isVisited {
			s.steps[n], targets = chainStep{g, source}, append(targets, n)
		}
	}
	if len(targets) > 0 {
		s.unvisited = slices.DeleteFunc(s.unvisited, func(n *node) bool { return slices.Contains(targets, n) })
	}
	return targets
}
