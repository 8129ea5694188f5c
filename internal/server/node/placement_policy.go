package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func (s *adminService) SetPlacementPolicy(ctx context.Context, request *meridianv1.SetPlacementPolicyRequest) (*meridianv1.SetPlacementPolicyResponse, error) {
	if request.Policy == nil {
		return nil, status.Error(codes.InvalidArgument, "policy is unset, expected a changed copy of ClusterStatus.policy")
	}
	// A leader of an earlier release would store a field that it does not know.
	if err := s.CatchUp(ctx); err != nil {
		return nil, err
	}
	if err := s.agent.State().CheckPolicyVersion(request.Policy); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	_, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SetPolicy{SetPolicy: request.Policy}})
	return &meridianv1.SetPlacementPolicyResponse{}, err
}
