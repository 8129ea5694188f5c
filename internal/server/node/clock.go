package node

import (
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
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// unknownTimeError is retryable, as a gRPC status and as the cause of a refused token.
type unknownTimeError struct{}

func (unknownTimeError) Error() string {
	return "this node does not know the cluster's time yet, by which credentials expire"
}

func (e unknownTimeError) GRPCStatus() *status.Status {
	return status.New(codes.Unavailable, e.Error())
}

// awaitTime returns nil once getTimeBounds may decide an expiry. A new cluster has no time before its nodes have joined,
// so it goes by the system clock.
func (p *process) awaitTime(ctx context.Context) error {
	for !p.core.clock.IsKnown() && !isAwaitingInitialNodes(p.core.Agent().State()) {
		if ctx.Err() != nil || p.runtime.MonotonicTime()-p.startTime >= firstAnswerTimeout {
			return unknownTimeError{}
		}
		time.Sleep(freshnessPollInterval)
	}
	return nil
}

// getTimeBounds returns the bounds of the cluster's time, or the system's time while that is unknown. A decision by
// them must follow awaitTime.
func (c *Core) getTimeBounds() (earliestTime, latestTime int64) {
	if c.clock.IsKnown() {
		return c.clock.GetTimeBounds()
	}
	now := c.options.Runtime.WallTime()
	return now, now
}

// getTime returns the earliestTime of getTimeBounds.
func (c *Core) getTime() time.Time {
	earliestTime, _ := c.getTimeBounds()
	return time.Unix(0, earliestTime)
}

// awaitExactTime is awaitTime for a call that turns a lifetime into an expire time.
func (s *adminService) awaitExactTime(ctx context.Context) error {
	if err := s.awaitTime(ctx); err != nil {
		return err
	}
	if s.clock.GetStatus().Uncertainty > 0 {
		return status.Errorf(codes.Unavailable, "%v, so a lifetime gives no expire time: see `meridian status`", auth.ErrUncertainTime)
	}
	return nil
}

func (s *adminService) AcceptClockStep(ctx context.Context, request *meridianv1.AcceptClockStepRequest) (*meridianv1.AcceptClockStepResponse, error) {
	if err := checkRevocations(ctx, s.agent); err != nil {
		return nil, err
	}
	if err := s.clock.AcceptStep(time.Duration(request.StepNs)); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &meridianv1.AcceptClockStepResponse{}, nil
}

// measureUsage adds the clock's figures to those of CoreOptions.MeasureUsage.
func (c *Core) measureUsage(usage *meridianv1.NodeUsage) {
	clockStatus := c.clock.GetStatus()
	usage.ClusterTimeUnknown, usage.ClockOffsetNs = !c.clock.IsKnown(), int64(clockStatus.Offset)
	usage.TimeUncertaintyNs, usage.PendingClockStepNs = int64(clockStatus.Uncertainty), int64(clockStatus.PendingStep)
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
