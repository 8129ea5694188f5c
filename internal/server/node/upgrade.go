package node

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/cluster/transport"
)

// maxProbedNodeCount bounds the nodes that refuseFirstRelease asks.
const maxProbedNodeCount = 16

// verifyBinary returns an error if this binary cannot run in the cluster that the data directory describes.
func (p *process) verifyBinary() error {
	binary := topology.DescribeBinary(p.config.Release)
	if p.cached.Version == p.identity.Topology.Version {
		// Without its cache, the node has only the topology of its join, whose active version may be long past.
		return topology.VerifyRequiredVersion(binary, p.cached.GetRequiredVersion())
	}
	return p.cached.VerifyBinary(binary)
}

// refuseFirstRelease returns an error if another node still runs the first release. It precedes every change of the
// data directory, which that release can then open again.
func (p *process) refuseFirstRelease(ctx context.Context, options transport.Options) error {
	if p.cached.FindNode(p.identity.Node).GetBinary() != nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(p.cached.Nodes), func(node *meridianv1.NodeRecord) bool {
		return node.Id == p.identity.Node || node.State == meridianv1.NodeState_NODE_STATE_REMOVED || node.Binary != nil || node.Location == nil
	})
	var probes errgroup.Group
	for _, node := range others[:min(len(others), maxProbedNodeCount)] {
		probes.Go(func() error {
			if !transport.IsFirstReleaseRunning(ctx, options, node.Location.PeerAddress) {
				return nil
			}
			return fmt.Errorf("node %d at %s runs the first release, which cannot run beside this one: "+
				"stop all nodes before you start the new binary; this node's data is unchanged", node.Id, node.Location.PeerAddress)
		})
	}
	return probes.Wait()
}

func (p *process) getRequiredVersion() uint32 { return p.core.Agent().State().GetRequiredVersion() }

// handleOutdatedBinary stops the node.
func (p *process) handleOutdatedBinary(requiredVersion uint32) {
	p.fail(topology.VerifyRequiredVersion(topology.DescribeBinary(p.config.Release), requiredVersion))
}

// FinalizeUpgrade implements the Admin service.
func (s *adminService) FinalizeUpgrade(ctx context.Context, request *meridianv1.FinalizeUpgradeRequest) (*meridianv1.FinalizeUpgradeResponse, error) {
	body := &meridianv1.TopologyRequest_FinalizeUpgrade{FinalizeUpgrade: request.ProtocolVersion}
	if _, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: body}); err != nil {
		return nil, err
	}
	err := s.waitForState(ctx, func(state topology.State) bool { return state.GetActiveVersion() >= request.ProtocolVersion })
	return &meridianv1.FinalizeUpgradeResponse{}, err
}

// waitForState returns once this node's topology meets condition, or with a gRPC status error at the end of ctx.
func (s *adminService) waitForState(ctx context.Context, condition func(topology.State) bool) error {
	for !condition(s.agent.State()) {
		if err := platform.Sleep(ctx, statePollInterval); err != nil {
			return status.FromContextError(err).Err()
		}
	}
	return nil
}
