package placement

import "slices"

// role is what a node does for a shard, and can pass to another: lead it, or hold a replica.
type role interface {
	getName() string
	getTolerance() float64
	getCount(n *node) int
	getLoad(n *node) float64
	// getRate returns the measured part of the load that g has in this role.
	getRate(g *group) float64
	// listMovableShards returns the shards that source could give up.
	listMovableShards(source *node) []*group
	// isWorthMoving reports whether source is busy enough to give g up for its load.
	isWorthMoving(g *group, source *node) bool
	// canAffordMove reports whether the move itself would delay calls less than the imbalance does.
	canAffordMove(source, target *node) bool
	// canEvenCounts reports whether target may take a shard in a move or a chain that lowers the count of origin.
	canEvenCounts(origin, target *node) bool
	// canMove reports whether target could take g from source.
	canMove(g *group, source, target *node) bool
	// listTargets returns the nodes of g for a leader, and otherwise candidates.
	listTargets(g *group, candidates []*node) []*node
	// findTarget returns the best node with a load below maxLoad that isEligible accepts and could take g from source now, or nil.
	findTarget(g *group, source *node, maxLoad float64, isEligible func(*node) bool) *node
	move(g *group, source, target *node, reason string)
	// isMoving reports whether a move is in progress.
	isMoving() bool
}

type leaderRole struct{ *planner }

func (leaderRole) getName() string          { return "leaders" }
func (leaderRole) getCount(n *node) int     { return n.leaderCount }
func (leaderRole) getLoad(n *node) float64  { return n.getLeaderLoad() }
func (leaderRole) getRate(g *group) float64 { return g.Load.getLeaderRate() }
func (leaderRole) isMoving() bool           { return false }

// listMovableShards omits a shard whose copy is in progress, because a new leader starts the snapshot again. In
// either role, a node with a split in progress neither gives nor takes a shard: its counts and loads are about to change.
func (leaderRole) listMovableShards(source *node) []*group {
	return slices.DeleteFunc(slices.Clone(source.shards), func(g *group) bool {
		return g.replicas[0].node != source || g.hasMoved || g.hasNewLeader || source.splitCount > 0 ||
			!g.IsDamaged && slices.ContainsFunc(g.replicas, func(r replica) bool { return r.IsIncoming && r.node.IsHealthy && !r.LacksSpace })
	})
}

// isWorthMoving accepts an idle shard too: its calls wait for the busy node's cores.
func (leaderRole) isWorthMoving(_ *group, source *node) bool {
	return source.isBusy(minLeaderMoveUtilization)
}

func (leaderRole) canAffordMove(_, _ *node) bool { return true }

// canEvenCounts accepts a busy target for a busy origin, such as one that has taken over the leaders of slow peers.
func (leaderRole) canEvenCounts(origin, target *node) bool {
	return origin.isBusy(minLeaderMoveUtilization) || !target.isBusy(maxCountMoveUtilization)
}

func (leaderRole) canMove(g *group, source, target *node) bool {
	return target != source && target.splitCount == 0 && target.siteRank <= source.siteRank && g.replicas[g.findReplica(target)].canKeepLeadership()
}

func (leaderRole) listTargets(g *group, _ []*node) []*node {
	nodes := make([]*node, len(g.replicas))
	for index, r := range g.replicas {
		nodes[index] = r.node
	}
	return nodes
}

func (r leaderRole) findTarget(g *group, source *node, maxLoad float64, isEligible func(*node) bool) (best *node) {
	for _, candidate := range g.replicas {
		if n := candidate.node; n.getLeaderLoad() < maxLoad && r.canMove(g, source, n) && isEligible(n) {
			best, maxLoad = n, n.getLeaderLoad()
		}
	}
	return best
}

func (r leaderRole) move(g *group, _, target *node, reason string) { r.moveLeader(g, target, reason) }

type replicaRole struct{ *planner }

func (replicaRole) getName() string          { return "replicas" }
func (replicaRole) getCount(n *node) int     { return len(n.shards) }
func (replicaRole) getLoad(n *node) float64  { return n.getReplicaLoad() }
func (replicaRole) getRate(g *group) float64 { return g.Load.SustainedRate }

func (replicaRole) listTargets(_ *group, candidates []*node) []*node { return candidates }

func (r replicaRole) isMoving() bool {
	return slices.ContainsFunc(r.candidates, func(n *node) bool { return n.IsHealthy && n.incomingCount > 0 })
}

// listMovableShards puts the shards that source leads last, since their moves also need a transfer.
func (replicaRole) listMovableShards(source *node) []*group {
	shards := slices.DeleteFunc(slices.Clone(source.shards), func(g *group) bool { return !g.canMoveFreely() || source.splitCount > 0 })
	slices.SortStableFunc(shards, func(a, b *group) int { return compareBools(a.replicas[0].node == source, b.replicas[0].node == source) })
	return shards
}

// isWorthMoving refuses a shard with less than half the node's mean load: its copy would cost as much as any, and gain little.
func (replicaRole) isWorthMoving(g *group, source *node) bool {
	return source.isBusy(minReplicaMoveUtilization) && 2*g.Load.SustainedRate*float64(len(source.shards)) >= source.sustainedRate
}

// canAffordMove counts a core for each snapshot and the catch-up that follows it. The calls of a saturated source wait anyway.
func (replicaRole) canAffordMove(source, target *node) bool {
	return source.isBusy(minSaturatedUtilization) || target.hasIdleCores(target.incomingCount+1)
}

func (replicaRole) canEvenCounts(_, target *node) bool {
	return !target.isLoaded(maxCountMoveUtilization)
}

func (r replicaRole) canMove(g *group, source, target *node) bool {
	if !target.IsHealthy || target == source || target.splitCount > 0 || slices.ContainsFunc(g.replicas, func(other replica) bool { return other.node != source && other.node.rack == target.rack }) {
		return false
	}
	return target.site == source.site || r.sites.getPenalty(g.listOtherReplicas(source), target.site) <= r.sites.getPlacementPenalty(g.replicas)
}

func (r replicaRole) findTarget(g *group, source *node, maxLoad float64, isEligible func(*node) bool) *node {
	return r.findTargetBelow(g.listOtherReplicas(source), maxLoad, true, func(n *node) bool { return isEligible(n) && r.canMove(g, source, n) })
}

func (r replicaRole) move(g *group, source, target *node, reason string) {
	r.moveReplica(g, source, target, reason)
}
