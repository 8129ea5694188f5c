package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

// unknownTimeError is retryable, as a gRPC status and as the cause of a refused token.
type unknownTimeError struct{}

func (unknownTimeError) Error() string {
	return "this node does not know the cluster's time yet, by which credentials expire"
}

func (e unknownTimeError) GRPCStatus() *status.Status {
	return status.New(codes.Unavailable, e.Error())
}

// awaitTime returns nil once getTime may decide an expiry. A new cluster has no time before its nodes have joined,
// so it goes by the system clock.
func (p *process) awaitTime(ctx context.Context) error {
	for !p.core.IsTimeKnown() && !isAwaitingInitialNodes(p.core.Agent().State()) {
		if ctx.Err() != nil || p.runtime.MonotonicTime()-p.startTime >= firstAnswerTimeout {
			return unknownTimeError{}
		}
		time.Sleep(freshnessPollInterval)
	}
	return nil
}

// getTime returns the cluster's time, or the system's while that is unknown. A decision by it must follow awaitTime.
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

func isAwaitingInitialNodes(state topology.State) bool { return len(state.Shards()[0].Placement) == 0 }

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
	if isAwaitingInitialNodes(state) {
		membership.ExpectedCount = int(state.Settings.InitialNodeCount)
	}
	return membership
}
