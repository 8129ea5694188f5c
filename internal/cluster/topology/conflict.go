package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// While two conflicting topologies have the same shards, each shard's replicas find and settle their own fork. After a split or a merge on
// either side, a shard may have no counterpart, or one that shares only its ID. A node then stops all its shards, which discards nothing. It
// goes on only if its side alone has changed the topology group's members, which is the rule that ends the other side's replicas.

const (
	// conflictReplyTickCount is the least time between two replies to a node of a conflicting history.
	conflictReplyTickCount = 10
	// conflictReportTickCount is how long such a node is reported after its last message, unless its process is known to have ended.
	conflictReportTickCount = 600
)

// recordConflict notes that source has a conflicting history, and replies, so that it does the same.
func (a *Agent) recordConflict(source platform.NodeID, message *meridianv1.TopologyMessage) {
	own, hasAllBranches := a.State().summarizeFork(message)
	if other := message.Fork; other != nil && (own.HasChangedShards || other.HasChangedShards) {
		if isPresent := hasAllBranches && own.HasChangedMembers && !other.HasChangedMembers; !isPresent {
			a.host.StopShardsForConflict()
		}
	}
	lastTick, isKnown := a.conflictTicks[source]
	if isKnown && a.tick < lastTick+conflictReplyTickCount {
		return
	}
	if !isKnown || a.tick >= lastTick+conflictReportTickCount {
		a.options.Logger.Error("a node has another history of the topology, and nothing shows which is obsolete; neither is discarded: stop the nodes "+
			"of the history that began on old disks; see \"Two histories\" in docs/operations.md",
			"other_node", source, "version", a.State().Version, "other_version", message.Version)
	}
	a.conflictTicks[source] = a.tick
	a.sendMessage(source, &meridianv1.TopologyMessage{Fork: own})
}

// listConflictingNodes returns, in ascending order, the nodes that recordConflict has recently noted.
func (a *Agent) listConflictingNodes() (nodes []uint32) {
	for node, lastTick := range a.conflictTicks {
		if a.tick < lastTick+conflictReportTickCount {
			nodes = append(nodes, uint32(node))
		}
	}
	slices.Sort(nodes)
	return nodes
}

// addConflictWarnings names the two histories of each group that has stopped, and the nodes whose topology is ignored.
func (b *statusBuilder) addConflictWarnings() {
	const remedy = "nothing shows which is obsolete, so neither is discarded: stop the nodes of the one that began on old disks, " +
		"and follow \"Two histories\" in docs/operations.md"
	var stoppedNodes, ignoredNodes []uint32
	for _, node := range b.status.Nodes {
		ignoredNodes = append(ignoredNodes, node.Usage.GetConflictingTopologyNodes()...)
		for _, replica := range b.reports[node.Id].GetReplicas() {
			if !replica.HasConflict {
				continue
			}
			stoppedNodes = append(stoppedNodes, node.Id)
			if sides := [][]uint32{listMemberNodes(replica), replica.ConflictingNodes}; len(replica.ConflictingNodes) > 0 {
				slices.SortFunc(sides, slices.Compare)
				b.addWarning("group %d has two histories, on nodes %v and on nodes %v, and has stopped; %s", replica.Group, sides[0], sides[1], remedy)
			}
		}
	}
	if len(stoppedNodes) > 0 {
		b.addWarning("nodes %v have stopped replicas for a second history: once its nodes are stopped, run `meridian node confirm-disk` "+
			"for each node of the history that you keep; see \"Two histories\" in docs/operations.md", slices.Compact(stoppedNodes))
	}
	if slices.Sort(ignoredNodes); len(ignoredNodes) > 0 {
		b.addWarning("nodes %v have another history of the topology than this status, and are ignored; %s", slices.Compact(ignoredNodes), remedy)
	}
}

// summarizeFork returns what s has done since the fork from other, and whether each recovery since would have logged a branch.
func (s State) summarizeFork(other versioned) (_ *meridianv1.ForkSummary, hasAllBranches bool) {
	sharedCount, branches := countSharedBranches(s.Branches, other.GetBranches()), s.Branches
	if sharedCount == len(branches) {
		branches = other.GetBranches()
	}
	fork := branches[sharedCount]
	return &meridianv1.ForkSummary{
		HasChangedShards:  fork.SlotMapVersion == 0 || s.hasChangedShardsSince(fork),
		HasChangedMembers: s.FindGroup(topologyGroupID).GetConfigurationIndex() > fork.ConfigurationIndex,
	}, sharedCount > 0 || s.hasAlwaysLoggedBranches()
}
