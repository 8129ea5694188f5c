package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// planner holds a Cluster with the decisions so far applied to it.
type planner struct {
	Cluster
	nodes  []*node
	groups []*group
	// candidates holds the nodes that may get a replica, the least loaded first.
	candidates []*node
	sites      siteTable
	// minLoadFactor is the least of any node.
	minLoadFactor float64
	// startableSplitCount is the number of splits that the plan may still have.
	startableSplitCount int
	decisions           []Decision
}

// node is a Node with the totals of the shards that are placed on it.
type node struct {
	Node
	// rack and site are equal for equal names. siteRank is the site's index in Cluster.LeaderSites, or the length of that.
	rack, site, siteRank int
	// loadFactor is the mean core count divided by the node's, or 0 while the cluster has a light load.
	loadFactor                float64
	shards                    []*group
	leaderCount               int
	sustainedRate, leaderRate float64
	// incomingCount includes the topology group.
	incomingCount int
	// splitCount is the number of its shards that are being split. Each will add a replica, and changes the loads.
	splitCount int
}

type group struct {
	Group
	replicas []replica
	// hasMoved is set once this plan has changed its set of nodes, and hasNewLeader once it has changed its preferred leader.
	hasMoved, hasNewLeader bool
	isMerging              bool
}

type replica struct {
	Replica
	node *node
}

func newPlanner(cluster Cluster) *planner {
	p := &planner{Cluster: cluster, nodes: make([]*node, len(cluster.Nodes)), groups: make([]*group, len(cluster.Groups)), minLoadFactor: 1}
	racks, meanCoreCount := map[string]int{}, getMeanCoreCount(cluster.Nodes)
	isLight := hasLightLoad(cluster)
	for index, input := range cluster.Nodes {
		n := &node{Node: input, rack: internName(racks, input.Rack), loadFactor: 1}
		if isLight {
			n.loadFactor = 0
		} else if n.CoreCount > 0 {
			n.loadFactor = meanCoreCount / float64(n.CoreCount)
		}
		p.minLoadFactor = min(p.minLoadFactor, n.loadFactor)
		if p.nodes[index] = n; n.IsActive && n.CanTakeReplicas {
			p.candidates = append(p.candidates, n)
		}
	}
	p.sites = newSiteTable(p)
	for index, input := range cluster.Groups {
		g := &group{Group: input, replicas: make([]replica, len(input.Replicas))}
		for position, r := range input.Replicas {
			g.replicas[position] = replica{r, p.findNode(r.Node)}
			// A leader is damaged for long only if all replicas are, and it sends no snapshot.
			if r.IsIncoming && !g.IsDamaged {
				g.replicas[position].node.incomingCount++
			}
		}
		if g.IsSplitting {
			g.markSplitting()
		}
		if g.isMerging = p.Merge.Upper != 0 && (g.ID == p.Merge.Lower || g.ID == p.Merge.Upper); g.isMerging && p.Merge.HasStarted {
			g.IsSplitting = true
		}
		p.groups[index] = g
		g.addLoad(1)
	}
	if p.MaySplit {
		p.startableSplitCount = 1 + p.ExtraSplitCount
	}
	p.sortCandidates()
	return p
}

// hasLightLoad reports whether no node would be busy even with all the work of the cluster. Only the counts matter then, and no
// move for them can cause one for load.
func hasLightLoad(cluster Cluster) bool {
	totalRate, busyCores, minCoreCount := 0.0, 0.0, math.Inf(1)
	for _, g := range cluster.Groups {
		totalRate += max(g.Load.CommandRate, g.Load.SustainedRate) + g.Load.getLeaderRate()
	}
	for _, n := range cluster.Nodes {
		if busyCores += n.BusyCores; n.CoreCount > 0 {
			minCoreCount = min(minCoreCount, float64(n.CoreCount))
		}
	}
	return totalRate < minBusyRate || busyCores > 0 && busyCores < maxLightUtilization*minCoreCount
}

func getMeanCoreCount(nodes []Node) float64 {
	coreCount, nodeCount := 0, 0
	for _, n := range nodes {
		if n.CoreCount > 0 {
			coreCount, nodeCount = coreCount+n.CoreCount, nodeCount+1
		}
	}
	return float64(coreCount) / float64(max(1, nodeCount))
}

func internName(numbers map[string]int, name string) int {
	if _, isKnown := numbers[name]; !isKnown {
		numbers[name] = len(numbers)
	}
	return numbers[name]
}

func (p *planner) findNode(id uint32) *node {
	index, _ := slices.BinarySearchFunc(p.nodes, id, func(n *node, id uint32) int { return cmp.Compare(n.ID, id) })
	return p.nodes[index]
}

// sortCandidates orders equal loads by ID, so the same sets of nodes recur. That keeps the peers with which a node
// exchanges heartbeats few, and a double failure less likely to hit any shard.
func (p *planner) sortCandidates() {
	slices.SortFunc(p.candidates, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.getReplicaLoad(), b.getReplicaLoad()), a.leaderCount-b.leaderCount, cmp.Compare(a.ID, b.ID))
	})
}

// recordPlacement adds the decision that gives g its present replicas.
func (p *planner) recordPlacement(g *group, format string, arguments ...any) {
	p.decisions = append(p.decisions, Decision{Action: SetPlacement, Group: g.ID, Nodes: g.listNodeIDs(), Description: fmt.Sprintf(format, arguments...)})
}

// getReplicaLoad does not depend on the leaders, so moving those never causes a copy.
func (n *node) getReplicaLoad() float64 {
	return shardLoad*float64(len(n.shards)) + n.sustainedRate*n.loadFactor
}

// getLeaderLoad includes the node's work as a follower.
func (n *node) getLeaderLoad() float64 {
	return shardLoad*float64(n.leaderCount) + n.leaderRate*n.loadFactor
}

func (n *node) getUtilization() float64 { return n.BusyCores / float64(max(1, n.CoreCount)) }

// isBusy reports whether the node's shards make it use at least minUtilization of its cores.
func (n *node) isBusy(minUtilization float64) bool {
	return n.getUtilization() >= minUtilization && n.leaderRate >= minBusyRate
}

// getUsedCores returns the cores that are not idle. It follows a rise at once, and a fall slowly.
func (n *node) getUsedCores() float64 { return max(n.BusyCores+n.UnavailableCores, n.RecentUsedCores) }

// isLoaded is isBusy for the cores that are not idle. Those include the kernel's work for the node's packets, and steal time.
func (n *node) isLoaded(minUtilization float64) bool {
	return n.getUsedCores() >= minUtilization*float64(max(1, n.CoreCount)) && n.leaderRate >= minBusyRate
}

// hasIdleCores reports whether the node could run taskCount more tasks, such as a copy or the half of a split, without delaying
// its calls. Each takes up to a core. It is true if the node's cores are unknown.
func (n *node) hasIdleCores(taskCount int) bool {
	coreCount := float64(n.CoreCount)
	return coreCount-n.getUsedCores() >= max(minIdleFraction*coreCount, float64(taskCount)*min(1, minIdleFraction*coreCount))
}

func (n *node) canLead() bool { return n.IsActive && n.IsHealthy }

// getLeaderRate returns what leading the shard adds to following it.
func (l *Load) getLeaderRate() float64 { return l.CommandRate + readLoad*l.ReadRate }

// addLoad adds the group to the totals of its nodes, or with a sign of -1 removes it.
func (g *group) addLoad(sign int) {
	if g.IsTopology {
		return
	}
	for index, r := range g.replicas {
		n := r.node
		if sign > 0 {
			n.shards = append(n.shards, g)
		} else {
			n.shards = slices.DeleteFunc(n.shards, func(other *group) bool { return other == g })
		}
		n.sustainedRate += float64(sign) * g.Load.SustainedRate
		n.leaderRate += float64(sign) * g.Load.CommandRate
		if index == 0 {
			n.leaderCount += sign
			n.leaderRate += float64(sign) * g.Load.getLeaderRate()
		}
	}
}

// setReplicas replaces the placement. The caller sorts the candidates afterwards.
func (g *group) setReplicas(replicas []replica) {
	g.addLoad(-1)
	g.replicas = replicas
	g.addLoad(1)
}

func (g *group) findReplica(n *node) int {
	return slices.IndexFunc(g.replicas, func(r replica) bool { return r.node == n })
}

// listOtherReplicas returns a copy of the placement without excluded, which may be nil.
func (g *group) listOtherReplicas(excluded *node) []replica {
	return slices.DeleteFunc(slices.Clone(g.replicas), func(r replica) bool { return r.node == excluded })
}

func (g *group) listNodeIDs() []uint32 {
	ids := make([]uint32, len(g.replicas))
	for index, r := range g.replicas {
		ids[index] = r.Node
	}
	return ids
}

// canMoveFreely reports whether the group may get a move that no failure requires.
func (g *group) canMoveFreely() bool { return g.isStable() && !g.isMerging }

func (g *group) isStable() bool { return g.IsMovable && g.IsInPlace && !g.IsSplitting && !g.hasMoved }

func sharesRack(n *node, replicas []replica) bool {
	return slices.ContainsFunc(replicas, func(r replica) bool { return r.node.rack == n.rack })
}
