package gateway

import (
	"context"
	"net/http"
	"slices"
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
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.StaticStreamWindowSize(wire.WindowBytes),
		grpc.StaticConnWindowSize(wire.WindowBytes),
		grpc.ReadBufferSize(0), // TLS buffers whole records already.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minKeepaliveInterval, PermitWithoutStream: true}),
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

// RegisterService registers a unary method as a stream of one message, because an interceptor would run only after gRPC
// has received and decoded that message.
func (r registrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	g, guarded := r.gateway, *description
	guarded.Methods, guarded.Streams = nil, nil
	addMethod := func(stream grpc.StreamDesc, serve func(server any, call *grpcCall) error) {
		fullMethodName := "/" + description.ServiceName + "/" + stream.StreamName
		g.SetMethodRole(fullMethodName, r.role)
		stream.Handler = g.newGRPCHandler(fullMethodName, !stream.ClientStreams, serve)
		guarded.Streams = append(guarded.Streams, stream)
	}
	for _, method := range description.Methods {
		fullMethodName := "/" + description.ServiceName + "/" + method.MethodName
		serve := func(server any, call *grpcCall) error { return call.serveUnary(server, method.Handler) }
		jsonHandler := g.newJSONHandler(method.Handler, implementation)
		if fullMethodName == meridianv1.Ledger_Call_FullMethodName {
			serve, jsonHandler = func(_ any, call *grpcCall) error { return call.serveLedgerCall() }, g.handleCall
		}
		if fullMethodName == grpc_health_v1.Health_Check_FullMethodName {
			serve = func(server any, call *grpcCall) error {
				err := call.serveUnary(server, method.Handler)
				if err == nil {
					g.finishHealthCheck(getConnection(call.ctx))
				}
				return err
			}
		}
		addMethod(grpc.StreamDesc{StreamName: method.MethodName}, serve)
		g.httpRoutes.HandleFunc("POST "+fullMethodName, func(writer http.ResponseWriter, request *http.Request) {
			g.serveAuthorized(g.methodRoles[fullMethodName], jsonHandler, writer, request)
		})
	}
	for _, stream := range description.Streams {
		addMethod(stream, func(server any, call *grpcCall) error { return call.serveStream(server, stream.Handler) })
	}
	g.grpcServer.RegisterService(&guarded, implementation)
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

// ledgerService has the streams. grpcCall.serveLedgerCall serves Call.
type ledgerService struct {
	meridianv1.UnimplementedLedgerServer
	gateway *Gateway
}

func (s ledgerService) Exchange(stream meridianv1.Ledger_ExchangeServer) error {
	limitBytes, failure := getReceiveLimit(stream.Context())
	if failure != nil {
		return convertToStatus(failure)
	}
	err := s.gateway.verifyAdmission()
	if err == nil {
		call := stream.(*grpc.GenericServerStream[meridianv1.RequestBatch, meridianv1.ResponseBatch]).ServerStream.(*grpcCall)
		call.input.acceptsReports = slices.Contains(metadata.ValueFromIncomingContext(stream.Context(), wire.UploadReportsKey), "true")
		err = s.gateway.serveExchange(stream.Context(), limitedStream{call, limitBytes}, &call.input, call.freedPartCount.Load)
	}
	if _, hasStatus := status.FromError(err); hasStatus {
		return err
	}
	return convertToStatus(describeInterruption(err))
}

func (s ledgerService) Feed(request *meridianv1.FeedRequest, stream meridianv1.Ledger_FeedServer) error {
	limitBytes, failure := getReceiveLimit(stream.Context())
	if failure == nil {
		failure = s.gateway.serveFeed(stream.Context(), request, func(batch *meridianv1.FeedBatch, reportProgress func()) error {
			sendPart := func(part *meridianv1.FeedBatch) error {
				defer reportProgress()
				return stream.Send(part)
			}
			return limitedFeed{sendPart, limitBytes, request.AcceptRecordParts}.sendBatch(batch)
		}, nil)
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
	if s.gateway.verifyHealth() != nil {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}
}

func (s healthService) Watch(_ *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	var sent *grpc_health_v1.HealthCheckResponse
	for {
		s.gateway.keepHealthConnection(getConnection(stream.Context()))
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
