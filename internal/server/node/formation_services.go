package node

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

// unformedCluster has no shard that could answer a call.
type unformedCluster struct{ slotMap *command.SlotMap }

func (c unformedCluster) GetSlotMap() *command.SlotMap { return c.slotMap }

func (unformedCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		call.Sink.DeliverReply(call.Token, routing.StatusNoQuorum, nil)
	}
}

// serveClients answers joins, requests for a join token and for the status on listener, and refuses all other calls, until stop is called.
func (n *unformedNode) serveClients(listener net.Listener, config *tls.Config) (stop func()) {
	runtime := platform.NewSystem(func(err error) { n.logger.Error("cannot serve the client port", "error", err) })
	cluster := unformedCluster{topology.BuildInitialSlotMap(n.identity.Topology.Settings)}
	server := gateway.New(gateway.Options{
		Cluster: cluster, Runtime: runtime, Queries: query.NewService(cluster, runtime),
		Verifier: auth.NewVerifier(n.authority), TLS: config, IsReady: func() bool { return false }, Logger: n.logger,
	})
	served := map[string]bool{"GetStatus": true, "CreateJoinToken": true, "VerifyBinary": true, "Join": true}
	for description, role := range map[*grpc.ServiceDesc]meridianv1.Role{
		&meridianv1.Cluster_ServiceDesc: meridianv1.Role_ROLE_READER, &meridianv1.Auditor_ServiceDesc: meridianv1.Role_ROLE_READER,
		&meridianv1.Admin_ServiceDesc: meridianv1.Role_ROLE_OPERATOR, &meridianv1.Backups_ServiceDesc: meridianv1.Role_ROLE_OPERATOR,
		&meridianv1.Credentials_ServiceDesc: meridianv1.Role_ROLE_OPERATOR, &meridianv1.Membership_ServiceDesc: meridianv1.Role_ROLE_JOIN,
	} {
		server.Registrar(role).RegisterService(restrictService(description, served, n.describeRefusal), &formationService{node: n})
	}
	go func() {
		if err := server.Serve(listener); err != nil {
			runtime.Fatal(err)
		}
	}()
	return func() {
		server.Close()
		_ = listener.Close()
		runtime.Stop()
	}
}

// restrictService returns a copy of description in which every method but those that served names fails with the result of refuse.
func restrictService(description *grpc.ServiceDesc, served map[string]bool, refuse func() error) *grpc.ServiceDesc {
	restricted := &grpc.ServiceDesc{ServiceName: description.ServiceName, HandlerType: (*any)(nil), Metadata: description.Metadata}
	for _, method := range description.Methods {
		if !served[method.MethodName] {
			method.Handler = func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
				return nil, refuse()
			}
		}
		restricted.Methods = append(restricted.Methods, method)
	}
	for _, stream := range description.Streams {
		stream.Handler = func(any, grpc.ServerStream) error { return refuse() }
		restricted.Streams = append(restricted.Streams, stream)
	}
	return restricted
}

func (n *unformedNode) describeMissingNodes() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.formation.DescribeMissingNodes()
}

func (n *unformedNode) describeRefusal() error {
	return status.Error(codes.Unavailable, n.describeMissingNodes())
}

// formationService implements the methods that an unformedNode serves.
type formationService struct {
	meridianv1.UnimplementedClusterServer
	meridianv1.UnimplementedAdminServer
	meridianv1.UnimplementedMembershipServer
	node *unformedNode
}

func (s *formationService) GetStatus(context.Context, *meridianv1.GetStatusRequest) (*meridianv1.ClusterStatus, error) {
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	return s.node.formation.BuildStatus(), nil
}

func (s *formationService) VerifyBinary(_ context.Context, binary *meridianv1.NodeBinary) (*meridianv1.VerifyBinaryResponse, error) {
	state, _ := s.node.buildState()
	return verifyBinaryOfJoin(state, binary)
}

// CreateJoinToken replaces a first token that has expired. The new one is stored when the cluster forms, and is lost if the node restarts before.
func (s *formationService) CreateJoinToken(ctx context.Context, request *meridianv1.CreateJoinTokenRequest) (*meridianv1.CreateJoinTokenResponse, error) {
	token, credential, err := issueRequestedJoinToken(s.node.authority, request)
	if err != nil {
		return nil, err
	}
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	s.node.formation.AddCredential(credential)
	return &meridianv1.CreateJoinTokenResponse{Token: token}, nil
}

// checkCaller refuses a credential that a formed cluster may have issued. The caller holds the node's mutex.
func (s *formationService) checkCaller(ctx context.Context) error {
	if id := auth.GetCredential(ctx).GetId(); !s.node.formation.HasCredential(id) {
		return status.Errorf(codes.Unavailable, "node %d has only files from before credential %d was created: if the cluster has formed, start that node "+
			"with --join and the address of another; otherwise print a new token with `meridian node join-token`", firstNodeID, id)
	}
	return nil
}

// Join counts the caller as running while the call is open. It never returns an identity: the caller gets that when it
// repeats the call, after the formation is durable.
func (s *formationService) Join(ctx context.Context, request *meridianv1.JoinRequest) (*meridianv1.NodeIdentity, error) {
	if _, err := s.VerifyBinary(ctx, request.Binary); err != nil {
		return nil, err
	}
	n := s.node
	request.Seeds = request.Seeds[:min(len(request.Seeds), maxContactCount)]
	release, holdTime, err := s.addJoin(ctx, request)
	if err != nil {
		n.searchCluster(ctx, request.Seeds)
		return nil, err
	}
	select {
	case n.joinArrivals <- struct{}{}:
	default:
	}
	select {
	case <-ctx.Done():
	case <-time.After(holdTime):
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	defer release()
	return nil, status.Error(codes.Aborted, n.formation.DescribeMissingNodes())
}

// addJoin also returns how long the call stays open. The first call of a process that must wait ends at once, so that it can report that.
func (s *formationService) addJoin(ctx context.Context, request *meridianv1.JoinRequest) (release func(), holdTime time.Duration, err error) {
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	if err := s.checkCaller(ctx); err != nil {
		return nil, 0, err
	}
	formation := s.node.formation
	isRepeated := formation.HasJoin(request)
	release, err = formation.AddJoin(request)
	if _, isComplete := formation.BuildState(); isRepeated || isComplete {
		holdTime = requestTimeout
	}
	return release, holdTime, convertRequestError(err)
}
