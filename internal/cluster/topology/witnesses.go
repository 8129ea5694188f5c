package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// maxShardWitnessCount is the size of the largest cluster in which a shard asks all nodes. In a larger one that would connect every pair, so
// only the topology group does, and a shard without a trusted quorum waits for its leader.
const maxShardWitnessCount = 32

// GetConfigurationIndex implements replica.Topology. For a merged shard it returns the entry that froze it, so old disks from before
// that entry cannot resume the shard, although no node has a newer replica any more.
func (a *Agent) GetConfigurationIndex(group replica.GroupID) uint64 {
	return a.State().getRecordedIndex(uint32(group))
}

func (s State) getRecordedIndex(group uint32) uint64 {
	return max(s.FindGroup(group).GetConfigurationIndex(), s.FindRetiredShard(group).GetLastIndex())
}

// ListPossibleVoters implements replica.Topology. A placement is committed before a group moves to it, so a State that a leader has confirmed
// since the start names the nodes. Any other may be as old as the disk, and a node that it has as dead or draining may have returned.
func (a *Agent) ListPossibleVoters(group replica.GroupID) (nodes []platform.NodeID) {
	hasHadLeaderState, state := a.hasHadLeaderState.Load(), a.State()
	if record := state.FindGroup(uint32(group)); record != nil && hasHadLeaderState {
		return ListHosts(record)
	}
	for _, node := range state.Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED && !hasHadLeaderState {
			nodes = append(nodes, platform.NodeID(node.Id))
		}
	}
	return nodes
}

// HasUnknownPeer implements replica.Topology. An obsolete State may have too high a version to be replaced, but the present controller
// announces itself to each node that does not report to it.
func (a *Agent) HasUnknownPeer() bool {
	node := a.unknownPeer.Load()
	return node != 0 && a.State().FindNode(node) == nil
}

// ListWitnesses implements replica.Topology. It returns the node's peers, the hosts of group, and up to maxShardWitnessCount possible voters.
func (a *Agent) ListWitnesses(group replica.GroupID) []platform.NodeID {
	state := a.State()
	witnesses := state.listPeers(uint32(a.options.NodeID))
	if record := state.FindGroup(uint32(group)); record != nil {
		witnesses = append(witnesses, ListHosts(record)...)
	}
	if voters := a.ListPossibleVoters(group); group == replica.TopologyGroupID || len(voters) <= maxShardWitnessCount {
		witnesses = append(witnesses, voters...)
	}
	if a.HasUnknownPeer() {
		witnesses = append(witnesses, platform.NodeID(a.unknownPeer.Load()))
	}
	slices.Sort(witnesses)
	return slices.Compact(witnesses)
}
