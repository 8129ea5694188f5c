package node

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// requestTimeout limits one request to the topology group. It covers an election.
	requestTimeout = 5 * time.Second
)

// adminService implements the Cluster, Admin and Membership services, and auth.Registry.
type adminService struct {
	meridianv1.UnimplementedClusterServer
	meridianv1.UnimplementedAdminServer
	meridianv1.UnimplementedMembershipServer
	agent     *topology.Agent
	authority *auth.Authority
	queries   *query.Service
	clock     *clusterclock.Clock
	// awaitTime returns nil once authority.GetTime may be trusted.
	awaitTime func(context.Context) error
	addresses *addressBook
	histories *historyComparer
}

// awaitResult calls start and waits for its callback or for the end of ctx.
func awaitResult[Result any](ctx context.Context, start func(done func(Result, error))) (Result, error) {
	var result, zero Result
	finished := make(chan error, 1)
	start(func(value Result, err error) {
		result = value
		finished <- err
	})
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return zero, status.FromContextError(ctx.Err()).Err()
	}
}

// sendRequest returns a gRPC status error unless destination, or with 0 the leader, accepts request.
func (s *adminService) sendRequest(ctx context.Context, destination uint32, request *meridianv1.TopologyRequest) (*meridianv1.TopologyResponse, error) {
	if ctx.Err() != nil {
		// The caller may already have sent a later request through another node.
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	request.Caller = auth.GetCredential(ctx).GetId()
	response, err := awaitResult(ctx, func(done func(*meridianv1.TopologyResponse, error)) {
		s.agent.SendRequest(platform.NodeID(destination), request, requestTimeout, done)
	})
	return response, convertRequestError(err)
}

// convertRequestError gives the errors of package topology their gRPC codes.
func convertRequestError(err error) error {
	switch {
	case errors.Is(err, topology.ErrUnavailable):
		return status.Error(codes.Unavailable, err.Error())
	case errors.Is(err, topology.ErrRefused):
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return err
}

// CatchUp returns once the node's State has every change that was committed before the call.
func (s *adminService) CatchUp(ctx context.Context) error {
	_, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_Barrier{Barrier: true}})
	return err
}

func (s *adminService) GetStatus(ctx context.Context, _ *meridianv1.GetStatusRequest) (*meridianv1.ClusterStatus, error) {
	return awaitResult(ctx, func(done func(*meridianv1.ClusterStatus, error)) {
		s.agent.CollectStatus(func(collected *meridianv1.ClusterStatus) {
			addSealStatus(collected)
			collected.Warnings = append(collected.Warnings, listUsageWarnings(collected.Nodes)...)
			done(collected, nil)
		})
	})
}

func (s *adminService) SetNodeState(ctx context.Context, request *meridianv1.SetNodeStateRequest) (*meridianv1.SetNodeStateResponse, error) {
	if err := s.CatchUp(ctx); err != nil {
		return nil, err
	}
	body := &meridianv1.TopologyRequest_SetNodeState{SetNodeState: &meridianv1.NodeRecord{Id: request.Node, State: request.State}}
	_, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: body})
	return &meridianv1.SetNodeStateResponse{TopologyVersion: s.agent.State().Version}, err
}

func (s *adminService) ConfirmDisk(ctx context.Context, request *meridianv1.ConfirmDiskRequest) (*meridianv1.ConfirmDiskResponse, error) {
	// The only node of a cluster that an earlier release began to form has no peer to ask for revocations.
	if err := checkRevocations(ctx, s.agent); err != nil && (len(s.agent.State().Nodes) > 1 || ctx.Err() != nil) {
		return nil, err
	}
	if s.agent.State().FindNode(request.Node) == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "node %d does not exist", request.Node)
	}
	// The confirmation is for the present process. A later one may have another disk.
	poll, err := s.sendRequest(ctx, request.Node, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_Poll{Poll: true}})
	if err != nil {
		return nil, err
	}
	body := &meridianv1.TopologyRequest_ConfirmDisk{ConfirmDisk: true}
	_, err = s.sendRequest(ctx, request.Node, &meridianv1.TopologyRequest{Body: body, Incarnation: poll.Report.GetIncarnation()})
	return &meridianv1.ConfirmDiskResponse{}, err
}

func (s *adminService) SplitShard(ctx context.Context, request *meridianv1.SplitShardRequest) (*meridianv1.SplitShardResponse, error) {
	body := &meridianv1.TopologyRequest_SplitShard{SplitShard: &meridianv1.GroupRecord{Id: request.Shard, LastSlot: request.LastSlot}}
	response, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: body})
	if err != nil {
		return nil, err
	}
	err = s.waitForState(ctx, func(state topology.State) bool { return state.HasCreatedShard(response.CreatedId) })
	return &meridianv1.SplitShardResponse{NewShard: response.CreatedId}, err
}

func (s *adminService) CreateJoinToken(ctx context.Context, request *meridianv1.CreateJoinTokenRequest) (*meridianv1.CreateJoinTokenResponse, error) {
	if err := s.awaitExactTime(ctx); err != nil {
		return nil, err
	}
	token, credential, err := issueRequestedJoinToken(s.authority, request)
	if err != nil {
		return nil, err
	}
	if err := s.PutCredential(ctx, credential); err != nil {
		return nil, err
	}
	return &meridianv1.CreateJoinTokenResponse{Token: token}, nil
}

func (s *adminService) RecordBackup(ctx context.Context, request *meridianv1.RecordBackupRequest) (*meridianv1.RecordBackupResponse, error) {
	if err := s.awaitTime(ctx); err != nil {
		return nil, err
	}
	nowMs := s.authority.GetTime().UnixMilli()
	if request.AgeMs >= uint64(nowMs) {
		return nil, status.Errorf(codes.InvalidArgument, "age_ms is %d, which is before 1970", request.AgeMs)
	}
	body := &meridianv1.TopologyRequest_RecordBackup{RecordBackup: time.UnixMilli(nowMs - int64(request.AgeMs)).UnixNano()}
	_, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: body})
	return &meridianv1.RecordBackupResponse{}, err
}

func (s *adminService) Join(ctx context.Context, request *meridianv1.JoinRequest) (*meridianv1.NodeIdentity, error) {
	if _, err := s.VerifyBinary(ctx, request.Binary); err != nil {
		return nil, err
	}
	state := s.agent.State()
	if state.Settings.Sandbox {
		return nil, errSandboxJoin
	}
	node := state.FindInitialVoter(request.JoinKey)
	if node == 0 || state.CheckJoinCredential(auth.GetCredential(ctx).GetId()) != nil {
		response, err := s.sendRequest(ctx, 0, topology.NewJoinRequest(request))
		if err != nil {
			return nil, err
		}
		node = response.CreatedId
	}
	authority, err := s.authority.Encode()
	return &meridianv1.NodeIdentity{Node: node, Authority: authority, Topology: s.agent.State().Topology}, err
}

func (s *adminService) PutCredential(ctx context.Context, credential *meridianv1.Credential) error {
	_, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_PutCredential{PutCredential: credential.CloneVT()}})
	return err
}

func (s *adminService) ListCredentials(ctx context.Context) (credentials []*meridianv1.Credential, _ error) {
	if err := checkRevocations(ctx, s.agent); err != nil {
		return nil, err
	}
	for _, record := range s.agent.State().Credentials {
		credentials = append(credentials, record.Credential)
	}
	return credentials, nil
}
