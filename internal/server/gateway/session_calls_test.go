package gateway_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestRenewalsOfOneLocationLeaveTheSlotsOfOthers(t *testing.T) {
	const renewalCount, maxExpectedCount = 5000, 32
	cluster, node := startCluster(t, gateway.Options{})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_OPERATOR)
	sendRenewals := func(location uint64, count int) {
		batch := &meridianv1.RequestBatch{}
		for range count {
			renewal := &meridianv1.RenewSession{Session: &meridianv1.Session{Location: location, Incarnation: 1}}
			batch.Requests = append(batch.Requests, &meridianv1.Request{Tag: 1, Body: &meridianv1.Request_RenewSession{RenewSession: renewal}})
		}
		mustSucceed(0, stream.Send(batch))
	}
	// The second round shows that the answers free the location's share.
	for range 2 {
		sendRenewals(1, renewalCount)
		sendRenewals(2, 1)
		calls := []*gatewaytest.Call{node.ReceiveCall()}
		for calls[len(calls)-1].Command.Actor == 1 {
			calls = append(calls, node.ReceiveCall())
		}
		if len(calls)-1 != maxExpectedCount {
			t.Fatalf("%d renewals of one location are in flight, expected %d", len(calls)-1, maxExpectedCount)
		}
		for _, call := range calls {
			call.Answer(&meridianv1.Response{})
		}
		countCodes(stream, renewalCount+1)
	}
}

func TestSessionCallsIdentifyTheirCredential(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	receiveRenewal := func() *gatewaytest.Call {
		renewal := &meridianv1.RenewSession{Session: &meridianv1.Session{Location: 1, Incarnation: 1}}
		request := &meridianv1.Request{Tag: 1, Body: &meridianv1.Request_RenewSession{RenewSession: renewal}}
		mustSucceed(0, openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_OPERATOR).Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}}))
		return node.ReceiveCall()
	}
	if first, second := receiveRenewal(), receiveRenewal(); first.Caller == second.Caller {
		t.Errorf("the renewals of two credentials have caller %v, expected different callers", first.Caller)
	}
}
