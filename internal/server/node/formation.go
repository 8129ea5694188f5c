package node

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	firstNodeID = 1
	// initLineage in a position file says that no process has run since Init. Real lineages are odd.
	initLineage = 2
	// formationDelay is the time that a running cluster has to contact its first node. Its leader tries twice a second.
	formationDelay = 3 * time.Second
)

// markInitialized lets the first start in dataDirectory create the cluster at once. The mark is in shared memory, so no image
// of the disk has it. Without it, the node searches for the cluster first.
func markInitialized(dataDirectory, clusterID string) {
	if positions, err := replica.OpenSharedPositionStore(dataDirectory, clusterID, firstNodeID); err == nil {
		positions.StartLineage(initLineage)
		_ = positions.Close()
	}
}

// prepareFormation precedes each request to the topology group. The first node's files may be an image from before the others
// joined, so it leads that group alone only if it finds no sign of a later topology: at the addresses that it knows or at
// seeds, in a message from another node, or in the caller's token. Any other node searches too, because its request
// lets the first one lead. Only a join or a new join token starts the formation. Until a join, the leader refuses all other requests.
func (p *process) prepareFormation(ctx context.Context, seeds []string) error {
	agent := p.core.Agent()
	callerID := auth.GetCredential(ctx).GetId()
	method, _ := grpc.Method(ctx)
	isJoin := auth.GetCredential(ctx).GetRole() == meridianv1.Role_ROLE_JOIN
	isSearchNeeded := !p.isFirstStart && !p.hasJoined && !agent.HasAdmittedNode()
	if state := agent.State(); !state.IsForming() || !isSearchNeeded && state.FindCredential(callerID) != nil {
		return nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(p.startTime + formationDelay - p.runtime.MonotonicTime()):
	}
	p.exchangeAddresses(ctx, slices.Concat(seeds[:min(len(seeds), maxContactCount)], p.listContacts(agent.State())))
	switch state := agent.State(); {
	case ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	case !state.IsForming():
	case state.FindCredential(callerID) == nil:
		return status.Errorf(codes.Unavailable, "node %d has only files from before credential %d was created: start it with --join and the address of another node",
			p.identity.Node, callerID)
	case isJoin || method == meridianv1.Admin_CreateJoinToken_FullMethodName:
		agent.AllowFormation()
	case !agent.HasReachedLeader():
		return status.Error(codes.Unavailable, agent.DescribeAwaitedJoin().Error())
	}
	return nil
}
