package gateway_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// Routers and leaders keep a reserve for other credentials only if each call has its Caller.
func TestCallsIdentifyTheirCredential(t *testing.T) {
	requestID := bytes.Repeat([]byte{1}, 16)
	pay := &meridianv1.Operation{Body: &meridianv1.Operation_Pay{Pay: &meridianv1.Pay{Account: 7, ToAccount: 8, Currency: 1, Amount: 1}}}
	payment := &meridianv1.Action{
		Actor: 7, RequestId: requestID,
		Body: &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{Kind: "test", Operations: []*meridianv1.Operation{pay}}},
	}
	checkout := &meridianv1.Action{
		Actor: 7, RequestId: requestID, Session: &meridianv1.Session{Location: 1, Incarnation: 1},
		Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}},
	}
	for name, test := range map[string]struct {
		role    meridianv1.Role
		request *meridianv1.Request
	}{
		"checkout": {meridianv1.Role_ROLE_INSTANCE, &meridianv1.Request{Body: &meridianv1.Request_Action{Action: checkout}}},
		"renewal":  {meridianv1.Role_ROLE_INSTANCE, newRenewal(1)},
		"payment":  {meridianv1.Role_ROLE_SERVICE, &meridianv1.Request{Body: &meridianv1.Request_Action{Action: payment}}},
		"order":    {meridianv1.Role_ROLE_SERVICE, newBuyOrder(1)},
		"read":     {meridianv1.Role_ROLE_SERVICE, newWalletRead(1)},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, node := startCluster(t, gateway.Options{})
			credential := &meridianv1.Credential{Role: test.role}
			if test.role == meridianv1.Role_ROLE_INSTANCE {
				credential.Locations = []*meridianv1.LocationRange{{First: 1, Last: 1}}
			}
			stream := openExchangeWithCredential(t, cluster, credential)
			mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{test.request}}))
			call := node.ReceiveCall()
			if expected := routing.MakeCaller(credential.Id); call.Caller != expected {
				t.Errorf("the call has Caller %v, expected %v", call.Caller, expected)
			}
			call.Answer(&meridianv1.Response{})
		})
	}
}

// queryCallerRecorder reports the Caller of each query.
type queryCallerRecorder struct {
	gateway.Queries
	callers chan routing.Caller
}

func (r queryCallerRecorder) AppendResponse(ctx context.Context, buffer []byte, _ *meridianv1.Request, _ time.Duration) []byte {
	r.callers <- routing.GetCaller(ctx)
	return buffer
}

func TestQueryContextIdentifiesItsCredential(t *testing.T) {
	recorder := queryCallerRecorder{callers: make(chan routing.Caller, 1)}
	cluster, _ := startCluster(t, gateway.Options{Queries: recorder})
	credential := &meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE}
	query := &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: 1}}}
	mustSucceed(0, openExchangeWithCredential(t, cluster, credential).Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{query}}))
	if actual, expected := gatewaytest.Receive(t, recorder.callers), routing.MakeCaller(credential.Id); actual != expected {
		t.Errorf("the query has Caller %v, expected %v", actual, expected)
	}
}

// senderEchoingQueries answers with the movequeue.GetSenderID of a query as its timestamp.
type senderEchoingQueries struct{ gateway.Queries }

func (senderEchoingQueries) AppendResponse(ctx context.Context, buffer []byte, _ *meridianv1.Request, _ time.Duration) []byte {
	return append(buffer, mustSucceed((&meridianv1.Response{Timestamp: int64(movequeue.GetSenderID(ctx))}).MarshalVT())...)
}

func TestQueriesOfAStreamNameItAsTheirSender(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Queries: senderEchoingQueries{}})
	getSenderID := func(stream meridianv1.Ledger_ExchangeClient) int64 {
		request := &meridianv1.Request{Tag: 1, Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: 7}}}
		mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}}))
		return mustSucceed(stream.Recv()).Responses[0].Timestamp
	}
	first, second := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_READER), openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_READER)
	if ids := [...]int64{getSenderID(first), getSenderID(first), getSenderID(second)}; ids[0] != ids[1] || ids[0] == ids[2] {
		t.Errorf("the sender IDs are %v, expected one for the first two queries and another for the third", ids)
	}
}
