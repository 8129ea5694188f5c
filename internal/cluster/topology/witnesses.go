package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// GetConfigurationIndex implements replica.Topology.
func (a *Agent) GetConfigurationIndex(group replica.GroupID) uint64 {
	return a.State().FindGroup(uint32(group)).GetConfigurationIndex()
}

// IsActive implements replica.Topology. It is false for a node that is being emptied, or whose recorded silence shows that it is dead.
func (a *Agent) IsActive(node platform.NodeID) bool {
	record, timeout := a.State().FindNode(uint32(node)), a.options.Tuning.DeadNodeTimeout
	return record.GetState() == meridianv1.NodeState_NODE_STATE_ACTIVE && record.SilenceMs < uint64((timeout-timeout/silenceRecordCount).Milliseconds())
}

// HasUnknownPeer implements replica.Topology. An obsolete State may have too high a version to be replaced, but the present controller
// announces itself to each node that does not report to it.
func (a *Agent) HasUnknownPeer() bool {
	node := a.unknownPeer.Load()
	return node != 0 && a.State().FindNode(node) == nil
}

// ListWitnesses implements replica.Topology. It returns the node's peers and the hosts of group: every node of a cluster of up to
// neighborCount+1, and a number that does not grow with a larger one.
func (a *Agent) ListWitnesses(group replica.GroupID) []platform.NodeID {
	state := a.State()
	witnesses := state.listPeers(uint32(a.options.NodeID))
	if record := state.FindGroup(uint32(group)); record != nil {
		witnesses = append(witnesses, ListHosts(record)...)
	}
	if a.HasUnknownPeer() {
		witnesses = append(witnesses, platform.NodeID(a.unknownPeer.Load()))
	}
	slices.Sort(witnesses)
	return slices.Compact(witnesses)
}
