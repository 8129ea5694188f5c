package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/cluster/transport"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// maxProbedNodeCount bounds the nodes that refuseEarlierRelease asks.
	maxProbedNodeCount = 16
	statePollInterval  = 10 * time.Millisecond
)

// verifyBinary returns an error if this binary cannot run in the cluster that the data directory describes. It precedes every
// change of that directory, which the previous binary can then open again.
func (p *process) verifyBinary(ctx context.Context, options transport.Options) error {
	// Without its cache, the node has only the topology of its join, whose active version may be long past.
	if p.cached.Version > p.identity.Topology.Version {
		if err := clusterversion.Supported.VerifyActive(p.cached.Active()); err != nil {
			return err
		}
	}
	if err := p.cached.ApplyVersions(p.runtime.ClusterVersion()); err != nil {
		return err
	}
	return p.refuseEarlierRelease(ctx, options)
}

// refuseEarlierRelease returns an error if this node has only run a release without rolling upgrades, and another still runs one.
func (p *process) refuseEarlierRelease(ctx context.Context, options transport.Options) error {
	if p.cached.ActiveVersion != 0 || p.cached.FindNode(p.identity.Node).GetBinary() != nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(p.cached.Nodes), func(node *meridianv1.NodeRecord) bool {
		return node.Id == p.identity.Node || node.State == meridianv1.NodeState_NODE_STATE_REMOVED || node.Binary != nil || node.Location == nil
	})
	// The certificates of those releases name no formation.
	options.IdentifyPeer = auth.GetPeerNodeID
	var probes errgroup.Group
	for _, node := range others[:min(len(others), maxProbedNodeCount)] {
		probes.Go(func() error {
			if !transport.IsEarlierReleaseRunning(ctx, options, platform.NodeID(node.Id), node.Location.PeerAddress) {
				return nil
			}
			return fmt.Errorf("node %d at %s runs an earlier release, which cannot run beside this one: "+
				"stop all nodes before you start the new binary; this node's data is unchanged", node.Id, node.Location.PeerAddress)
		})
	}
	// An interrupted probe does not show that no such node runs.
	return cmp.Or(probes.Wait(), ctx.Err())
}

// verifyJoin asks a seed whether a node with binary may join. It returns a gRPC status error.
func verifyJoin(ctx context.Context, seed meridianv1.MembershipClient, binary *meridianv1.NodeBinary) error {
	_, err := seed.VerifyBinary(ctx, binary)
	if status.Code(err) == codes.Unimplemented {
		return status.Error(codes.FailedPrecondition, "the cluster runs an earlier release, which cannot run beside this one: join with its binary, or upgrade it first")
	}
	return err
}

// VerifyBinary implements the Membership service.
func (s *adminService) VerifyBinary(_ context.Context, binary *meridianv1.NodeBinary) (*meridianv1.VerifyBinaryResponse, error) {
	return verifyBinaryOfJoin(s.agent.State(), binary)
}

func verifyBinaryOfJoin(state topology.State, binary *meridianv1.NodeBinary) (*meridianv1.VerifyBinaryResponse, error) {
	if err := state.VerifyBinary(binary); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &meridianv1.VerifyBinaryResponse{}, nil
}

// FinalizeUpgrade implements the Admin service.
func (s *adminService) FinalizeUpgrade(ctx context.Context, request *meridianv1.FinalizeUpgradeRequest) (*meridianv1.FinalizeUpgradeResponse, error) {
	body := &meridianv1.TopologyRequest_FinalizeUpgrade{FinalizeUpgrade: request.Version}
	if _, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: body}); err != nil {
		return nil, err
	}
	err := s.waitForState(ctx, func(state topology.State) bool { return uint32(state.Active()) >= request.Version })
	return &meridianv1.FinalizeUpgradeResponse{}, err
}

// waitForState returns once this node's topology meets condition, or with a gRPC status error at the end of ctx.
func (s *adminService) waitForState(ctx context.Context, condition func(topology.State) bool) error {
	for !condition(s.agent.State()) {
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-time.After(statePollInterval):
		}
	}
	return nil
}
