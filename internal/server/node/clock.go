package node

import (
	"cmp"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

// getTime returns the cluster's time, or the system's while that is unknown.
func (c *Core) getTime() time.Time {
	return time.Unix(0, cmp.Or(c.clock.WallTime(), c.options.Runtime.WallTime()))
}

// measureUsage adds the clock's figures to those of CoreOptions.MeasureUsage.
func (c *Core) measureUsage(usage *meridianv1.NodeUsage) {
	usage.ClusterTimeUnknown, usage.ClockOffsetNs = !c.clock.IsKnown(), int64(c.clock.GetOffset())
	if c.options.MeasureUsage != nil {
		c.options.MeasureUsage(usage)
	}
}

// buildClockMembership makes the topology group's nodes the time servers. The first is its preferred leader, to
// which every node has a connection already.
func buildClockMembership(state topology.State) clusterclock.Membership {
	listHosts := sync.OnceValue(func() map[platform.NodeID]bool {
		hosts := map[platform.NodeID]bool{}
		for _, group := range state.Groups {
			for _, node := range topology.ListHosts(group) {
				hosts[node] = true
			}
		}
		return hosts
	})
	membership := clusterclock.Membership{
		Servers:    topology.ListHosts(state.FindGroup(uint32(replica.TopologyGroupID))),
		HasReplica: func(node platform.NodeID) bool { return listHosts()[node] },
	}
	for _, node := range state.Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			membership.Nodes = append(membership.Nodes, platform.NodeID(node.Id))
		}
	}
	if len(state.Shards()[0].Placement) == 0 {
		membership.ExpectedCount = int(state.Settings.InitialNodeCount)
	}
	return membership
}
