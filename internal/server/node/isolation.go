package node

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

// IsIsolated reports whether the node is on a side of a partition that has the majority of no shard, or if it alone loses
// packets on most of its links. Its clients are then better served by any other node.
func (c *Core) IsIsolated() bool {
	return c.detours.IsLossy() || c.detours.HasUnreachablePeer() && lacksEveryMajority(c.agent.State().Shards(), c.detours)
}

// reachability is the part of detour.Network that lacksEveryMajority reads. A node may be neither reachable nor unreachable.
type reachability interface {
	IsInMinority() bool
	IsReachable(node platform.NodeID) bool
	IsUnreachable(node platform.NodeID) bool
}

// lacksEveryMajority counts a node whose state is unknown as unreachable only if this node is in the minority.
func lacksEveryMajority(shards []*meridianv1.GroupRecord, network reachability) bool {
	isInMinority := network.IsInMinority()
	isIncluded := func(node platform.NodeID) bool {
		return network.IsReachable(node) || !isInMinority && !network.IsUnreachable(node)
	}
	return !slices.ContainsFunc(shards, func(group *meridianv1.GroupRecord) bool {
		return includesMajority(group, isIncluded) || len(group.Placement) == 0 && !isInMinority
	})
}

func includesMajority(group *meridianv1.GroupRecord, isIncluded func(platform.NodeID) bool) bool {
	hasMajority := func(nodes []uint32) bool {
		count := 0
		for _, node := range nodes {
			if isIncluded(platform.NodeID(node)) {
				count++
			}
		}
		return 2*count > len(nodes)
	}
	// The old and the new host of a replica that is moving are never voters of the same configuration.
	return hasMajority(group.Placement) || hasMajority(group.Members)
}

func countMajorities(shards []*meridianv1.GroupRecord, isIncluded func(platform.NodeID) bool) (majorityCount, shardCount int) {
	for _, shard := range shards {
		if includesMajority(shard, isIncluded) {
			majorityCount++
		}
	}
	return majorityCount, len(shards)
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
