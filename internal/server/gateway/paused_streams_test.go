package gateway_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestPausedGRPCStreamsAreLimited(t *testing.T) {
	const streamCount, maxPausedCount = 140, 128
	// No budget refuses these requests, so only an ended stream counts as overloaded.
	reads := &meridianv1.RequestBatch{Requests: []*meridianv1.Request{{Tag: 1, Body: &meridianv1.Request_GetRoutes{GetRoutes: &meridianv1.GetRoutes{}}}}}
	routes := mustSucceed((&meridianv1.Response{Routes: &meridianv1.Routes{OwnAddress: string(make([]byte, 100_000))}}).MarshalVT())
	// The response repeats the host.
	question := &grpc_reflection_v1.ServerReflectionRequest{Host: string(make([]byte, 20_000)), MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}
	for method, request := range map[string]any{
		meridianv1.Ledger_Exchange_FullMethodName: reads, grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName: question,
	} {
		budgets := admission.DefaultBudgets
		budgets[admission.PoolResponses] = 1 << 20
		cluster, node := startCluster(t, gateway.Options{GetRoutes: func(uint64) []byte { return routes }, Budgets: budgets, Runtime: &manualClock{}})
		reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
		connection := dialWithSmallWindow(t, reader)
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+reader.Token))
		for range streamCount {
			stream := mustSucceed(connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method))
			for range 20 {
				_ = stream.SendMsg(request) // The node may have ended the stream.
			}
		}
		waitUntil(t, "the excess streams of "+method+" have ended", func() bool { return node.Gateway.Stats().OverloadedCount >= streamCount-maxPausedCount })
		cancel()
	}
}
