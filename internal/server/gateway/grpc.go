package gateway

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

const (
	maxStreamsPerConnection = 4096
	minKeepaliveInterval    = time.Second
	healthWatchInterval     = time.Second
)

func (g *Gateway) initializeGRPC() {
	g.grpcServer = grpc.NewServer(
		grpc.ForceServerCodecV2(wire.Codec{}),
		grpc.MaxRecvMsgSize(wire.MaxRequestBatchBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.StaticStreamWindowSize(wire.WindowBytes),
		grpc.StaticConnWindowSize(wire.WindowBytes),
		grpc.ReadBufferSize(0), // TLS buffers whole records already.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minKeepaliveInterval, PermitWithoutStream: true}),
		grpc.UnaryInterceptor(g.interceptUnary),
		grpc.StreamInterceptor(g.interceptStream),
	)
	meridianv1.RegisterLedgerServer(g.Registrar(meridianv1.Role_ROLE_READER), ledgerService{gateway: g})
	grpc_health_v1.RegisterHealthServer(g.Registrar(RolePublic), healthService{gateway: g})
	reflection.Register(registrar{gateway: g, role: meridianv1.Role_ROLE_READER})
}

// Registrar returns a registrar for services whose methods require role. Each unary method is also
// served as JSON at POST /SERVICE/METHOD. A method finds its caller with auth.GetCredential.
func (g *Gateway) Registrar(role meridianv1.Role) grpc.ServiceRegistrar {
	return registrar{gateway: g, role: role}
}

// SetMethodRole changes the role of a registered method, named as in "/meridian.v1.Ledger/Call".
func (g *Gateway) SetMethodRole(fullMethodName string, role meridianv1.Role) {
	g.methodRoles[fullMethodName] = role
}

type registrar struct {
	gateway *Gateway
	role    meridianv1.Role
}

func (r registrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.gateway.grpcServer.RegisterService(description, implementation)
	prefix := "/" + description.ServiceName + "/"
	for _, method := range description.Methods {
		r.gateway.SetMethodRole(prefix+method.MethodName, r.role)
		r.gateway.handleUnaryAsJSON(prefix+method.MethodName, method.Handler, implementation)
	}
	for _, stream := range description.Streams {
		r.gateway.SetMethodRole(prefix+stream.StreamName, r.role)
	}
}

func (r registrar) GetServiceInfo() map[string]grpc.ServiceInfo {
	return r.gateway.grpcServer.GetServiceInfo()
}

// parseBearerToken returns the token of an Authorization header, or "".
func parseBearerToken(header string) string {
	scheme, token, _ := strings.Cut(strings.TrimSpace(header), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func (g *Gateway) authorizeMethod(ctx context.Context, fullMethodName string) (context.Context, func(), error) {
	token := parseBearerToken(strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ","))
	ctx, release, failure := g.authorizeToken(ctx, token, g.methodRoles[fullMethodName])
	return ctx, release, convertToStatus(failure)
}

func (g *Gateway) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	ctx, release, err := g.authorizeMethod(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	defer release()
	return handler(ctx, request)
}

func (g *Gateway) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	ctx, release, err := g.authorizeMethod(stream.Context(), info.FullMethod)
	if err != nil {
		return err
	}
	defer release()
	return handler(server, authorizedStream{ServerStream: stream, ctx: ctx})
}

type authorizedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s authorizedStream) Context() context.Context { return s.ctx }

// convertToStatus returns the gRPC error for a failure of a whole call or stream, or nil for nil.
func convertToStatus(failure *meridianv1.Error) error {
	code := codes.Unavailable
	switch failure.GetCode() {
	case meridianv1.Code_CODE_OK:
		return nil
	case meridianv1.Code_CODE_UNAUTHENTICATED:
		code = codes.Unauthenticated
	case meridianv1.Code_CODE_PERMISSION_DENIED:
		code = codes.PermissionDenied
	case meridianv1.Code_CODE_INVALID_ARGUMENT, meridianv1.Code_CODE_LIMIT_EXCEEDED:
		code = codes.InvalidArgument
	case meridianv1.Code_CODE_OVERLOADED:
		code = codes.ResourceExhausted
	}
	return status.Error(code, failure.Message)
}

type ledgerService struct {
	meridianv1.UnimplementedLedgerServer
	gateway *Gateway
}

func (s ledgerService) Exchange(stream meridianv1.Ledger_ExchangeServer) error {
	limitBytes, failure := getReceiveLimit(stream.Context())
	if failure != nil {
		return convertToStatus(failure)
	}
	err := errNotReady
	if s.gateway.isReady() {
		err = s.gateway.serveExchange(stream.Context(), limitedStream{wire.NewGRPCStream(stream), limitBytes})
	}
	return convertToStatus(describeInterruption(err))
}

func (s ledgerService) Call(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	return s.gateway.executeRequest(ctx, request), nil
}

func (s ledgerService) Feed(request *meridianv1.FeedRequest, stream meridianv1.Ledger_FeedServer) error {
	limitBytes, failure := getReceiveLimit(stream.Context())
	if failure == nil {
		failure = s.gateway.serveFeed(stream.Context(), request, limitedFeed{stream.Send, limitBytes, request.AcceptRecordParts}.sendBatch, nil)
	}
	return convertToStatus(failure)
}

type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	gateway *Gateway
}

func (s healthService) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	return s.getHealth(), nil
}

func (s healthService) getHealth() *grpc_health_v1.HealthCheckResponse {
	if !s.gateway.isReady() {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}
}

func (s healthService) Watch(_ *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	var sent *grpc_health_v1.HealthCheckResponse
	for {
		if current := s.getHealth(); current.Status != sent.GetStatus() {
			if err := stream.Send(current); err != nil {
				return err
			}
			sent = current
		}
		select {
		case <-time.After(healthWatchInterval):
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
