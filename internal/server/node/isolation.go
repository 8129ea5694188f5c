package node

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

// IsIsolated reports whether the node is on the smaller side of a partition, and that side has the majority of no
// shard. Its clients are then better served by any other node.
func (c *Core) IsIsolated() bool {
	return c.detours.IsInMinority() && !slices.ContainsFunc(c.agent.State().Shards(), c.reachesMajority)
}

func (c *Core) reachesMajority(group *meridianv1.GroupRecord) bool {
	reachableCount := 0
	for _, node := range topology.ListHosts(group) {
		if c.detours.IsReachable(node) {
			reachableCount++
		}
	}
	return 2*reachableCount > len(group.Placement)
}

// listMemberIDs returns the nodes that have not been removed, in ascending order.
func listMemberIDs(state topology.State) (ids []platform.NodeID) {
	for _, node := range state.Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			ids = append(ids, platform.NodeID(node.Id))
		}
	}
	return ids
}
