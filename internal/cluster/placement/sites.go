package placement

import "slices"

// leadingSiteCount is the number of Cluster.LeaderSites in which every shard has a replica: one to lead, and one to take over.
const leadingSiteCount = 2

// surplusPenalty is that of each replica too many in one site.
const surplusPenalty = 1 << leadingSiteCount

// siteTable rates how well a placement is spread over the sites.
type siteTable struct {
	// candidateSites holds the sites with a node that may get a replica.
	candidateSites []int
	leadingSites   []int
}

// newSiteTable also sets the site and the siteRank of the nodes of p. While an active node has no site, all count as in one:
// the labels of a running cluster arrive one node at a time, and must not move replicas until they are complete.
func newSiteTable(p *planner) siteTable {
	var t siteTable
	if slices.ContainsFunc(p.nodes, func(n *node) bool { return n.IsActive && n.Site == "" }) {
		return t
	}
	numbers := map[string]int{}
	for _, name := range p.LeaderSites[:min(len(p.LeaderSites), leadingSiteCount)] {
		t.leadingSites = append(t.leadingSites, internName(numbers, name))
	}
	for _, n := range p.nodes {
		if n.site, n.siteRank = internName(numbers, n.Site), slices.Index(p.LeaderSites, n.Site); n.siteRank < 0 {
			n.siteRank = len(p.LeaderSites)
		}
	}
	for _, n := range p.candidates {
		if !slices.Contains(t.candidateSites, n.site) {
			t.candidateSites = append(t.candidateSites, n.site)
		}
	}
	return t
}

// getPenalty rates replicas with one more in site. It is 0 if they survive the loss of any site, and have a replica in each
// leading site. A replica too many in one site weighs more than all missing ones.
func (t *siteTable) getPenalty(replicas []replica, site int) (penalty int) {
	if len(t.candidateSites) == 0 {
		return 0
	}
	sites := make([]int, 0, 8)
	for _, r := range replicas {
		sites = append(sites, r.node.site)
	}
	sites = append(sites, site)
	slices.Sort(sites)
	// The limit is that of these replicas, since a group can move while it waits for another replica count.
	maxSiteReplicaCount := max(1, (len(sites)-1)/2)
	for index := maxSiteReplicaCount; index < len(sites); index++ {
		if sites[index] == sites[index-maxSiteReplicaCount] {
			penalty += surplusPenalty
		}
	}
	for rank, leading := range t.leadingSites {
		if !slices.Contains(sites, leading) {
			penalty += 1 << (leadingSiteCount - 1 - rank)
		}
	}
	return penalty
}

func (t *siteTable) getPlacementPenalty(replicas []replica) int {
	return t.getPenalty(replicas[1:], replicas[0].node.site)
}

// countSurplus returns how many of replicas would have to leave their site before the others survive its loss.
func (t *siteTable) countSurplus(replicas []replica) int {
	return t.getPlacementPenalty(replicas) / surplusPenalty
}

// awaitsNodeInBetterSite reports whether a replica on target beside others would be one too many in its site only because a node
// is down. That node will soon be back, or dead.
func (p *planner) awaitsNodeInBetterSite(others []replica, target *node) bool {
	return p.sites.getPenalty(others, target.site) >= surplusPenalty && slices.ContainsFunc(p.nodes, func(n *node) bool {
		isDown := !n.IsHealthy && !n.CanTakeReplicas && !n.HasUnwritableDisk
		return n.IsActive && isDown && !n.IsDead && !sharesRack(n, others) && p.sites.getPenalty(others, n.site) < surplusPenalty
	})
}

// SpreadOverSites returns only those decisions of Plan that the sites require, also if cluster.IsPaused. A new cluster waits for these
// moves, which copy almost nothing, so they do not wait for a target that is down to become dead.
func SpreadOverSites(cluster Cluster) []Decision {
	p := newPlanner(cluster)
	for _, g := range p.groups {
		p.replaceUnavailableTarget(g)
	}
	p.spreadOverSites()
	return p.decisions
}

// replaceUnavailableTarget replaces a node of g that cannot take the replica, if one in an equally good site can. During a move it replaces only the target.
func (p *planner) replaceUnavailableTarget(g *group) {
	isMoving := len(g.FormerVoters) > 0 || slices.ContainsFunc(g.replicas, func(r replica) bool { return r.IsIncoming })
	index := slices.IndexFunc(g.replicas, func(r replica) bool { return (r.IsIncoming || !isMoving) && !r.node.CanTakeReplicas })
	if index < 0 || !g.IsMovable {
		return
	}
	source := g.replicas[index].node
	others := g.listOtherReplicas(source)
	target := p.findTarget(others, func(n *node) bool { return n.IsHealthy })
	if target != nil && p.sites.getPenalty(others, target.site) <= p.sites.getPenalty(others, source.site) {
		p.moveReplica(g, source, target, "the node is down or lacks space, and the shards start after this move")
	}
}

// spreadOverSites moves a replica of each group that the loss of one site would stop, or that has none in a leading site.
func (p *planner) spreadOverSites() {
	for _, g := range p.groups {
		// A merge that has not started waits for these moves.
		if !g.isStable() || g.isMerging && p.sites.countSurplus(g.replicas) == 0 {
			continue
		}
		penalty := p.sites.getPlacementPenalty(g.replicas)
		if penalty == 0 {
			continue
		}
		var source, target *node
		// Among equal moves, the leader's is the last choice.
		for _, r := range slices.Backward(g.replicas) {
			others := g.listOtherReplicas(r.node)
			if !slices.ContainsFunc(p.sites.candidateSites, func(site int) bool { return p.sites.getPenalty(others, site) < penalty }) {
				continue
			}
			if n := p.findTarget(others, func(n *node) bool { return n.IsHealthy }); n != nil && p.sites.getPenalty(others, n.site) < penalty {
				source, target, penalty = r.node, n, p.sites.getPenalty(others, n.site)
			}
		}
		if target != nil {
			p.moveReplica(g, source, target, "to have a replica in site "+target.Site)
		}
	}
}
