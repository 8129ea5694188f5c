package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A poll waits longer in a larger cluster, where it may first have to open many connections.
const (
	pollTimeout        = 500 * time.Millisecond
	pollTimeoutPerNode = 3 * time.Millisecond
)

const maxListedLinkCount = 8

// CollectStatus polls every node and calls done, on the Agent's queue, with the cluster's status. It does
// not use the topology group, because an operator needs the status most when that has no majority.
func (a *Agent) CollectStatus(done func(*meridianv1.ClusterStatus)) {
	var nodes []uint32
	for _, node := range a.State().Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			nodes = append(nodes, node.Id)
		}
	}
	a.pollNodes(nodes, func(reports map[uint32]*meridianv1.NodeReport) { done(buildStatus(a.State(), reports)) })
}

// pollNodes calls done, on the Agent's queue, with the reports of nodes, which may repeat. One that does not answer has a nil report.
func (a *Agent) pollNodes(nodes []uint32, done func(map[uint32]*meridianv1.NodeReport)) {
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	timeout := pollTimeout + time.Duration(len(nodes))*pollTimeoutPerNode
	reports := map[uint32]*meridianv1.NodeReport{}
	if len(nodes) == 0 {
		a.queue.Post(func() { done(reports) })
	}
	for _, node := range nodes {
		request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_Poll{Poll: true}}
		a.SendRequest(platform.NodeID(node), request, timeout, func(response *meridianv1.TopologyResponse, _ error) {
			if reports[node] = response.GetReport(); len(reports) == len(nodes) {
				done(reports)
			}
		})
	}
}

type statusBuilder struct {
	state   State
	reports map[uint32]*meridianv1.NodeReport
	leaders map[uint32]*meridianv1.ReplicaReport
	status  *meridianv1.ClusterStatus
	model   failureModel
}

func buildStatus(state State, reports map[uint32]*meridianv1.NodeReport) *meridianv1.ClusterStatus {
	status := &meridianv1.ClusterStatus{
		ClusterId: state.Settings.ClusterId, FormationId: state.GetFormationID(), TopologyVersion: state.Version, ReplicaCount: uint32(state.GetReplicaCount()),
		Available: true, Settled: true, FailuresTolerated: int32(state.GetReplicaCount() / 2), Policy: state.Policy,
		AncestorClusterIds: state.Settings.GetRestore().GetAncestorClusterIds(),
		ActiveVersion:      uint32(state.Active()), RequiredVersion: uint32(state.Required()),
	}
	getReport := func(node uint32) *meridianv1.NodeReport { return reports[node] }
	if next := newDraft(state); len(next.applyExecutedSplits(getReport)) > 0 {
		// The child commits actions without the topology group, and backups and seals take their shards from the status.
		state, status.Settled = next.State, false
	}
	if next := newDraft(state); next.applyExecutedMerge(getReport) {
		state = next.State
	}
	status.RetiredShards = state.RetiredShards
	status.Settled = status.Settled && state.findMergingShard() == nil && !hasUnreleasedShard(state.RetiredShards)
	b := statusBuilder{state, reports, findLeaders(state, getReport), status, newFailureModel(state, reports)}
	for _, record := range state.Shards() {
		shard := b.buildGroupStatus(record)
		status.Shards = append(status.Shards, shard)
		status.Available = status.Available && shard.Leader != 0 && !shard.Stalled
		status.Settled = status.Settled && shard.Leader != 0 && !shard.Stalled && len(record.Placement) > 0 && shard.Leader == record.Placement[0]
		status.FailuresTolerated = min(status.FailuresTolerated, shard.FailuresTolerated)
	}
	slices.SortFunc(status.Shards, func(a, b *meridianv1.GroupStatus) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
	status.TopologyGroup = b.buildGroupStatus(state.FindGroup(topologyGroupID))
	for _, node := range state.Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			status.Nodes = append(status.Nodes, b.buildNodeStatus(node))
		}
		// A later version may start a move.
		status.Settled = status.Settled && reports[node.Id].GetTopologyVersion() <= state.Version
	}
	b.addWarnings()
	b.addSoleVoterWarning()
	b.addUpgradeWarnings()
	b.addPlacementWarnings()
	return status
}

func (b *statusBuilder) buildNodeStatus(node *meridianv1.NodeRecord) *meridianv1.NodeStatus {
	report := b.reports[node.Id]
	location := node.Location.CloneVT()
	if location != nil {
		for _, field := range []*string{&location.PeerAddress, &location.ClientAddress, &location.Machine, &location.Rack} {
			*field = replaceInvalidUTF8(*field)
		}
	}
	status := &meridianv1.NodeStatus{Id: node.Id, Location: location, State: node.State, Live: report != nil, Usage: report.GetUsage()}
	status.Binary = cmp.Or(report.GetBinary(), node.Binary)
	for _, shard := range b.status.Shards {
		if slices.ContainsFunc(shard.Replicas, func(replica *meridianv1.ReplicaStatus) bool { return replica.Node == node.Id }) {
			status.ReplicaCount++
		}
		if shard.Leader == node.Id {
			status.LeaderCount++
		}
	}
	return status
}

func (b *statusBuilder) buildGroupStatus(record *meridianv1.GroupRecord) *meridianv1.GroupStatus {
	leader := b.leaders[record.Id]
	view := cmp.Or(leader, b.findLatestView(record))
	status := &meridianv1.GroupStatus{
		Id: record.Id, FirstSlot: record.FirstSlot, LastSlot: record.LastSlot, Placement: record.Placement,
		Leader: getReplicaNode(leader.GetReplicaId()), Term: view.GetTerm(), CommitIndex: view.GetCommitIndex(), Stalled: leader.GetStalled(),
		Load: leader.GetLoad(), LastChange: record.LastChange, MergesWith: record.Merge.GetLower(),
	}
	for _, member := range view.GetMembers() {
		status.Replicas = append(status.Replicas, b.buildReplicaStatus(view, member))
	}
	if view == nil {
		for _, node := range record.Members {
			status.Replicas = append(status.Replicas, &meridianv1.ReplicaStatus{Node: node, Voter: true, Health: meridianv1.ReplicaHealth_REPLICA_HEALTH_UNREACHABLE})
		}
	}
	if leader == nil {
		b.addLostMajorityWarning(view, status.Replicas)
	}
	status.FailuresTolerated = min(
		b.countToleratedFailures(status.Replicas, view, (*meridianv1.MemberReport).GetJoining),
		b.countToleratedFailures(status.Replicas, view, (*meridianv1.MemberReport).GetLeaving))
	b.status.Settled = b.status.Settled && isInPlace(record, leader) && !status.Stalled && record.Child == nil && len(record.Placement) == b.state.GetReplicaCount() &&
		!slices.ContainsFunc(status.Replicas, func(replica *meridianv1.ReplicaStatus) bool { return !b.isReplicaSettled(record.Id, replica) })
	return status
}

// isReplicaReliable reports whether replica is healthy by its own node's report, and that node is not about to exit.
func (b *statusBuilder) isReplicaReliable(replica *meridianv1.ReplicaStatus) bool {
	return replica.Health == meridianv1.ReplicaHealth_REPLICA_HEALTH_OK && !b.reports[replica.Node].GetStopping()
}

// isReplicaSettled reports whether replica is reliable, and is not about to be moved or rebuilt.
func (b *statusBuilder) isReplicaSettled(group uint32, replica *meridianv1.ReplicaStatus) bool {
	return b.isReplicaReliable(replica) && !findReplicaReport(b.reports[replica.Node], group).GetDamaged() &&
		b.state.FindNode(replica.Node).GetState() == meridianv1.NodeState_NODE_STATE_ACTIVE
}

// countToleratedFailures returns how many racks can fail before one voter set loses its majority, or the negative of the
// number of voters that it lacks. The set is that of view without the members that isExcluded accepts.
func (b *statusBuilder) countToleratedFailures(replicas []*meridianv1.ReplicaStatus, view *meridianv1.ReplicaReport, isExcluded func(*meridianv1.MemberReport) bool) int32 {
	var healthyVoters []uint32
	voterCount := 0
	for index, replica := range replicas {
		if !replica.Voter || view != nil && isExcluded(view.Members[index]) {
			continue
		}
		if voterCount++; b.isReplicaReliable(replica) {
			healthyVoters = append(healthyVoters, replica.Node)
		}
	}
	quorumSize := voterCount/2 + 1
	if len(healthyVoters) < quorumSize {
		return int32(len(healthyVoters) - quorumSize)
	}
	count := b.model.countToleratedFailures(healthyVoters, quorumSize, nil)
	// An operator who waits for a settled cluster is about to stop a node.
	if len(b.model.relayRacks) > 0 && count < (failureModel{state: b.state}).countToleratedFailures(healthyVoters, quorumSize, nil) {
		b.status.Settled = false
	}
	return count
}

// findLatestView returns the report of the replica with the most recent configuration, or nil.
func (b *statusBuilder) findLatestView(record *meridianv1.GroupRecord) (latest *meridianv1.ReplicaReport) {
	for _, node := range ListHosts(record) {
		report := findReplicaReport(b.reports[uint32(node)], record.Id)
		if len(report.GetMembers()) > 0 && report.ConfigurationIndex >= latest.GetConfigurationIndex() {
			latest = report
		}
	}
	return latest
}

func (b *statusBuilder) buildReplicaStatus(view *meridianv1.ReplicaReport, member *meridianv1.MemberReport) *meridianv1.ReplicaStatus {
	node := getReplicaNode(member.ReplicaId)
	status := &meridianv1.ReplicaStatus{Node: node, ReplicaId: member.ReplicaId, Voter: !member.Learner, Health: meridianv1.ReplicaHealth_REPLICA_HEALTH_OK}
	isFollower := view.Leader && member.ReplicaId != view.ReplicaId
	if isFollower {
		status.LagEntries = view.CommitIndex - min(view.CommitIndex, b.estimateStoredIndex(view, member))
	}
	switch own := findReplicaReport(b.reports[node], view.Group); {
	case b.reports[node] == nil:
		status.Health = meridianv1.ReplicaHealth_REPLICA_HEALTH_UNREACHABLE
	case own.GetReplicaId() != member.ReplicaId:
		status.Health = meridianv1.ReplicaHealth_REPLICA_HEALTH_LOST
	case own.Suspect:
		status.Health = meridianv1.ReplicaHealth_REPLICA_HEALTH_SUSPECT
	case own.Opening || member.Learner || b.reports[node].Usage.GetDiskFull(),
		isFollower && (!member.CaughtUp || own.Term != view.Term || own.ConfigurationIndex != view.ConfigurationIndex):
		status.Health = meridianv1.ReplicaHealth_REPLICA_HEALTH_CATCHING_UP
	}
	return status
}

// estimateStoredIndex returns the last log index that member has stored. MatchIndex is 0 until member has answered this leader.
func (b *statusBuilder) estimateStoredIndex(leader *meridianv1.ReplicaReport, member *meridianv1.MemberReport) uint64 {
	report := b.reports[getReplicaNode(member.ReplicaId)]
	switch own := findReplicaReport(report, leader.Group); {
	case member.MatchIndex != 0:
		return member.MatchIndex
	case own.GetReplicaId() == member.ReplicaId:
		return own.CommitIndex
	case report == nil && !member.Learner:
		// It is only known to lack the entries of this leader.
		return cmp.Or(leader.LeadershipIndex, leader.CommitIndex+1) - 1
	default:
		return 0
	}
}

func (b *statusBuilder) addWarning(format string, arguments ...any) {
	// Several nodes may report the same condition.
	if warning := replaceInvalidUTF8(fmt.Sprintf(format, arguments...)); !slices.Contains(b.status.Warnings, warning) {
		b.status.Warnings = append(b.status.Warnings, warning)
	}
}

func (b *statusBuilder) addWarnings() {
	b.addConflictWarnings()
	b.addSharedAddressWarnings()
	liveCount := 0
	for _, node := range b.status.Nodes {
		if node.Live {
			liveCount++
			b.addNodeWarnings(node)
			b.addAddressWarning(node)
		} else {
			b.addWarning("node %d (%s) does not answer: restart it, or remove it with `meridian node remove %d`", node.Id, node.Location.GetPeerAddress(), node.Id)
		}
		if node.State != meridianv1.NodeState_NODE_STATE_ACTIVE {
			if err := b.state.checkTargets(node.Id, func(id uint32) bool { return canTakeReplicas(b.reports[id]) }); err != nil {
				b.addWarning("node %d cannot be emptied: %v", node.Id, err)
			}
		}
	}
	if links := b.model.listCutLinks(); len(links) > 0 {
		b.addWarning("%d pair(s) of nodes communicate only through a third node, such as %v: repair the link, or correct --peer-advertise",
			len(links), links[:min(len(links), maxListedLinkCount)])
	}
	if settings := b.state.Settings; len(b.state.Groups[0].Placement) == 0 {
		b.addWarning("the shards start when %d nodes in at least %d racks are up; now %d nodes are up, in %d racks",
			settings.InitialNodeCount, settings.ReplicaCount, liveCount, b.state.countActiveRacks(0))
		if group := b.state.FindGroup(topologyGroupID); len(b.state.listActiveSites()) >= minIndependentSiteCount && len(group.Placement) > 0 {
			b.addWarning("with %d or more sites, the shards also wait until the topology group survives the loss of any site, and is caught up on nodes %v",
				minIndependentSiteCount, group.Placement)
		}
		return
	}
	var leaderless []uint32
	for _, shard := range b.status.Shards {
		if shard.Leader == 0 {
			leaderless = append(leaderless, shard.Id)
		} else if shard.Stalled {
			b.addWarning("shard %d commits nothing, although node %d leads it: if this lasts, check the logs and disks of its nodes", shard.Id, shard.Leader)
		}
	}
	if len(leaderless) > 0 {
		b.addWarning("shards %v have no leader: they commit nothing until a majority of their replicas is up", leaderless)
	}
	if b.status.TopologyGroup.Leader == 0 {
		b.addWarning("the topology group has no leader: no node can join and no replica is replaced")
	} else if group := b.status.TopologyGroup; group.Stalled {
		b.addWarning("the topology group commits nothing, although node %d leads it: if this lasts, check the logs and disks of its nodes", group.Leader)
	}
}

func (b *statusBuilder) addNodeWarnings(node *meridianv1.NodeStatus) {
	if b.reports[node.Id].Stopping {
		b.addWarning("node %d is stopping, so its replicas do not count toward the tolerated failures", node.Id)
	}
	if node.Usage.GetDiskFull() {
		b.addWarning("the disk of node %d is full: free some space, or drain the node", node.Id)
	}
	if count := node.Usage.GetDamagedStatesTotal(); count > 0 {
		b.addWarning("node %d has found damaged state in its memory %d time(s) since its start: "+
			"check its machine's memory, and run `meridian audit`", node.Id, count)
	}
	if groups := node.Usage.GetObsoleteGroups(); len(groups) > 0 {
		b.addWarning("node %d ran an obsolete history of groups %v, from old disks of former voters: the actions that it acknowledged are lost, "+
			"and its files are in replicas/obsolete; run `meridian audit`, and see docs/operations.md", node.Id, groups)
	}
	for _, duplicate := range node.Usage.GetDuplicateProcesses() {
		b.addWarning("a second process with the identity of node %d was refused, at %s: the node's data directory was copied; "+
			"keep that process stopped, and give a new node an empty directory", duplicate.Node, duplicate.PeerAddress)
	}
	awaited, lost := map[uint32]bool{}, map[uint32]bool{}
	for _, replica := range b.reports[node.Id].Replicas {
		if replica.LacksSpace {
			b.addWarning("node %d has too little free space for its replica of shard %d: free some space, or add a node", node.Id, replica.Group)
		}
		switch {
		case replica.LacksBackup:
			b.addWarning("node %d cannot read the backup at %s, and waits for its shards from their other replicas: "+
				"if this lasts, see its log for the cause, put the backup there and restart it", node.Id, b.state.Settings.GetRestore().GetDirectory())
		case replica.LacksArchive:
			b.addWarning("shard %d needs archived history on node %d, which has no --archive: restart it with the cluster's --archive", replica.Group, node.Id)
		case len(replica.DisputingNodes) > 0:
			b.addWarning("shard %d has another digest on its leader, node %d, than on nodes %v, and none has a majority: its answers may be wrong, "+
				"and it sends no snapshot or backup; start its other replicas, or see docs/replication.md", replica.Group, node.Id, replica.DisputingNodes)
		case replica.DamagedMemory:
			b.addWarning("shard %d has damaged state on node %d: that replica is rebuilt once an undamaged one leads; without one, restart the node", replica.Group, node.Id)
		case replica.Damaged:
			b.addWarning("shard %d has a damaged file on node %d: that replica is rebuilt once an undamaged one leads; check the disk", replica.Group, node.Id)
		}
		if !replica.Suspect || replica.HasConflict || b.leaders[replica.Group] != nil {
			continue
		}
		candidates := replica.AwaitedNodes
		if len(candidates) == 0 {
			// It waits for a leader that has the entries which it may have lost.
			candidates = listMemberNodes(replica)
		}
		for _, candidate := range candidates {
			if b.reports[candidate] == nil {
				awaited[candidate] = true
			} else if b.hasLostReplica(candidate, replica.Group) {
				lost[candidate] = true
			}
		}
	}
	if len(awaited) > 0 {
		b.addWarning("node %d cannot rule out that its disk is an old image, and waits for nodes %v: start them or, "+
			"if they are lost and this disk was not restored from an image, run `meridian node confirm-disk %d`",
			node.Id, slices.Sorted(maps.Keys(awaited)), node.Id)
	}
	if len(lost) > 0 {
		b.addWarning("node %d cannot rule out that its disk is an old image, and waits for replicas that nodes %v have lost: "+
			"if this disk was not restored from an image, run `meridian node confirm-disk %d`",
			node.Id, slices.Sorted(maps.Keys(lost)), node.Id)
	}
}

// replaceInvalidUTF8 makes text, which may be from the flags of a node, valid for a protobuf string.
func replaceInvalidUTF8(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
