package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/placement"
)

// minIndependentSiteCount is the fewest sites with which a group can survive the loss of any one.
const minIndependentSiteCount = 3

// planPlacement applies the decisions of package placement about the present reports.
func (p *planner) planPlacement() { p.applyDecisions(placement.Plan(p.describeCluster(p.Groups))) }

func (p *planner) applyDecisions(decisions []placement.Decision) {
	for _, decision := range decisions {
		switch decision.Action {
		case placement.SetPlacement:
			p.editGroup(decision.Group).Placement = decision.Nodes
			p.recordChange(decision.Group, decision.Description)
		case placement.Split:
			// The earlier decisions may have taken the space.
			if shard := p.FindGroup(decision.Group); p.newSplitSpace(p.leaders).checkShard(shard) == nil {
				p.addChild(shard, decision.FirstSlot, true, decision.Description)
			}
		case placement.Merge:
			p.planMerge(decision.Lower, decision.Group, true, decision.Description)
		}
	}
}

// recordChange explains a decision in the log and in the status.
func (p *planner) recordChange(group uint32, description string) {
	if p.hasPlacementFields() {
		p.editGroup(group).LastChange = &meridianv1.PlacementChange{Time: p.wallTime, Description: description}
	}
	p.loads.recordChange(group)
	p.logger.Info("changing a placement", "group", group, "change", description)
}

// placeNewGroups completes a topology group that one of the first three releases created with one voter, and places all shards once the
// number of nodes given to `meridian init` has joined. No data is accepted before the topology group has all its voters.
func (p *planner) placeNewGroups() {
	if len(p.Groups[0].Placement) > 0 {
		return
	}
	groups, readyCount := p.Groups[len(p.Groups)-1:], 0
	for _, node := range p.Nodes {
		if p.isActive(node.Id) && p.canTakeReplicas(node) {
			readyCount++
		}
	}
	if p.isTopologyGroupComplete() && readyCount >= int(p.Settings.InitialNodeCount) && !p.spreadTopologyGroup() {
		groups = p.Shards()
	}
	for _, decision := range placement.PlaceNewGroups(p.describeCluster(groups)) {
		group := p.editGroup(decision.Group)
		if group.Placement = decision.Nodes; group.Id == topologyGroupID {
			continue
		}
		for _, node := range group.Placement {
			group.InitialVoters = append(group.InitialVoters, &meridianv1.InitialVoter{Node: node, Incarnation: p.observer.getReport(node).Incarnation})
		}
	}
	if len(p.Groups[0].Placement) > 0 {
		p.logger.Info("placed the initial shards", "shard_count", len(p.Shards()), "node_count", readyCount)
	}
}

// spreadTopologyGroup reports whether the topology group has yet to move a voter to another site. Its first voters are the first nodes
// that joined, wherever those are.
func (p *planner) spreadTopologyGroup() (isPending bool) {
	if len(p.listActiveSites()) < minIndependentSiteCount {
		return false
	}
	cluster := p.describeCluster(p.Groups[len(p.Groups)-1:])
	for index := range cluster.Nodes {
		// A node that has just joined has not settled yet.
		cluster.Nodes[index].IsHealthy = cluster.Nodes[index].CanTakeReplicas
	}
	decisions := placement.SpreadOverSites(cluster)
	p.applyDecisions(decisions)
	return len(decisions) > 0 || !cluster.Groups[0].IsMovable || !cluster.Groups[0].IsInPlace
}

// isTopologyGroupComplete reports whether the topology group has all its voters, and so survives the loss of any rack.
func (p *planner) isTopologyGroupComplete() bool {
	leader := p.leaders[topologyGroupID]
	voters := slices.DeleteFunc(slices.Clone(leader.GetMembers()), (*meridianv1.MemberReport).GetLearner)
	return len(voters) == p.GetReplicaCount() && !leader.ChangingMembers
}

func (p *planner) canTakeReplicas(node *meridianv1.NodeRecord) bool {
	return node.Location != nil && canTakeReplicas(p.observer.getReport(node.Id))
}

func (p *planner) describeCluster(groups []*meridianv1.GroupRecord) placement.Cluster {
	startableSplitCount := p.countStartableSplits(p.leaders)
	cluster := placement.Cluster{
		Nodes: make([]placement.Node, len(p.Nodes)), Groups: make([]placement.Group, len(groups)),
		ReplicaCount: p.GetReplicaCount(), LeaderSites: p.Policy.GetLeaderSites(), IsPaused: p.Policy.GetPaused(),
		MaySplit:        !p.Policy.GetSplitsPaused() && startableSplitCount > 0 && !p.hasStartedMerge(),
		ExtraSplitCount: max(0, startableSplitCount-1), MaySplitAhead: p.supportsConcurrentSplits(),
		MayMerge:  !p.Policy.GetSplitsPaused() && !p.hasSplit() && p.findMergingShard() == nil && p.getNextShardID() <= maxMergedShardID,
		SplitRate: float64(p.Policy.GetSplitCommandRate()), IsSettled: p.loads.unsettledCount == 0,
	}
	for index, node := range p.Nodes {
		report, load := p.observer.getReport(node.Id), p.loads.getNodeLoad(node.Id)
		cluster.Nodes[index] = placement.Node{
			ID: node.Id, Rack: node.Location.GetRack(), Site: node.Location.GetSite(), IsActive: p.isActive(node.Id),
			IsDead: p.observer.isDead(node.Id), IsHealthy: p.observer.isHealthy(node.Id), CanTakeReplicas: p.canTakeReplicas(node),
			IsSlow: report.GetUsage().GetSlowness() != nil, HasUnwritableDisk: isDiskUnwritable(report), CoreCount: int(report.GetUsage().GetCoreCount()),
			BusyCores: load.busyCores, UnavailableCores: load.unavailableCores, RecentUsedCores: load.recentUsedCores,
		}
	}
	stalled := p.findStalledSplit(p.leaders)
	// A parent with a leader stalls too while it cannot decide a transaction with a shard that is down.
	if first := p.findPlannedParent(p.loads.firstChild); first != nil && p.loads.firstSplitTickCount >= p.loads.settledCount {
		stalled = first
	}
	space := p.newSplitSpace(p.leaders)
	for index, group := range groups {
		cluster.Groups[index] = p.describeGroup(group)
		cluster.Groups[index].LacksSplitSpace = space.checkShard(group) != nil
		cluster.Groups[index].AwaitsStalledSplit = stalled != nil && group.Child.GetId() > stalled.Child.Id
	}
	if upper := p.findMergingShard(); upper != nil {
		cluster.Merge = placement.PlannedMerge{Lower: upper.Merge.Lower, Upper: upper.Id, HasStarted: upper.Merge.Merged != nil}
	}
	return cluster
}

func (p *planner) describeGroup(record *meridianv1.GroupRecord) placement.Group {
	leader := p.leaders[record.Id]
	group := placement.Group{
		ID: record.Id, IsTopology: record.Id == topologyGroupID, Leader: getReplicaNode(leader.GetReplicaId()),
		IsMovable: leader != nil && len(record.InitialVoters) == 0, IsInPlace: isInPlace(record, leader) && record.Version != p.Version,
		IsSplitting: record.Child != nil, IsDamaged: leader.GetDamaged(), Replicas: make([]placement.Replica, len(record.Placement)),
	}
	group.FirstSlot, group.LastSlot, group.HasAutomaticBoundary, group.IsCold = record.FirstSlot, record.LastSlot, record.HasAutomaticBoundary, p.loads.isCold(record.Id, p.State)
	group.IsMergedByOperator = record.MergedByOperator
	group.Load, group.IsCoolingDown = p.loads.getShardLoad(record.Id)
	for index, node := range record.Placement {
		report := p.observer.getReport(node)
		local := findReplicaReport(report, record.Id)
		isIncoming := leader != nil && !slices.ContainsFunc(leader.Members, func(member *meridianv1.MemberReport) bool {
			return getReplicaNode(member.ReplicaId) == node && !member.Learner
		})
		group.Replicas[index] = placement.Replica{
			Node: node, IsIncoming: isIncoming, IsCurrent: hasVoter(leader, node) && local.GetCurrent(), HasSlowerDisk: p.observer.hasSlowerDisk(node, group.Leader),
			// With a full or hung disk, a node accepts no invitation, snapshot or entry.
			LacksSpace: local.GetLacksSpace() || isDiskUnwritable(report) && (local == nil || isIncoming),
		}
	}
	for _, member := range leader.GetMembers() {
		// The topology may be older than a leader's configuration.
		if node := getReplicaNode(member.ReplicaId); !member.Learner && !slices.Contains(record.Placement, node) && p.FindNode(node) != nil {
			group.FormerVoters = append(group.FormerVoters, node)
		}
	}
	return group
}
