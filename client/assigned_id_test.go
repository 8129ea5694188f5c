package client_test

import (
	"bytes"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestReusedRequestIsARetryOnlyWithTheSameContentOrAChosenID(t *testing.T) {
	setAmount := func(request *meridianv1.Request) {
		request.GetAction().GetTransaction().Operations[0].GetMintMoney().Amount++
	}
	cluster := startCluster(t, 1)
	ledger := cluster.Dial(client.Options{})
	for _, test := range []struct {
		name     string
		chosenID []byte
		change   func(*meridianv1.Request)
		isRetry  bool
	}{
		{name: "amount", change: setAmount},
		{name: "actor", change: func(request *meridianv1.Request) { request.GetAction().Actor++ }},
		{name: "body", change: func(request *meridianv1.Request) {
			request.GetAction().Body = gatewaytest.NewMint(7, 5).GetAction().Body
		}},
		{name: "nothing", change: func(*meridianv1.Request) {}, isRetry: true},
		{name: "timeout and tag", change: func(request *meridianv1.Request) { request.TimeoutMs, request.Tag = 20_000, 5 }, isRetry: true},
		{name: "amount with a chosen ID", chosenID: client.NewRequestID(), change: setAmount, isRetry: true},
		{name: "amount with a chosen ID in a larger buffer", chosenID: append(make([]byte, 0, 32), client.NewRequestID()...), change: setAmount, isRetry: true},
	} {
		request := gatewaytest.NewMint(7, 1)
		request.GetAction().RequestId = test.chosenID
		gatewaytest.Submit(t, ledger, request)
		keptID, first := request.GetAction().RequestId, cluster.Nodes[0].ReceiveCall()
		test.change(request)
		gatewaytest.Submit(t, ledger, request)
		second := cluster.Nodes[0].ReceiveCall()
		if isRetry := first.Command.RequestID == second.Command.RequestID; isRetry != test.isRetry {
			t.Errorf("change of %s: same ID is %v, expected %v", test.name, isRetry, test.isRetry)
		}
		if !bytes.Equal(keptID, first.Command.RequestID[:]) || !bytes.Equal(request.GetAction().RequestId, second.Command.RequestID[:]) {
			t.Errorf("change of %s: the caller's IDs differ from those that were sent", test.name)
		}
		first.Answer(&meridianv1.Response{})
		second.Answer(&meridianv1.Response{})
	}
}

func TestRetryUnderAnotherLeaseKeepsItsID(t *testing.T) {
	ledger := startCluster(t, 1).Dial(client.Options{ManualFlush: true})
	request := client.NewLoot(client.Party{Account: 7, Epoch: 1}, client.Stack{Type: 1, Quantity: 1}).Request()
	gatewaytest.Submit(t, ledger, request)
	action := request.GetAction()
	expected := slices.Clone(action.RequestId)
	action.Leases[0].Epoch, action.Session = 2, &meridianv1.Session{Location: 1, Incarnation: 2}
	if gatewaytest.Submit(t, ledger, request); !bytes.Equal(action.RequestId, expected) {
		t.Errorf("request ID %x, expected %x", action.RequestId, expected)
	}
}

func TestAssignedIDThatTheCallerSetsIsKept(t *testing.T) {
	ledger := startCluster(t, 1).Dial(client.Options{ManualFlush: true})
	for name, prepareRetry := range map[string]func(first *meridianv1.Request) *meridianv1.Request{
		"in another action": func(*meridianv1.Request) *meridianv1.Request { return gatewaytest.NewMint(7, 2) },
		"for another actor": func(*meridianv1.Request) *meridianv1.Request { return gatewaytest.NewMint(8, 1) },
		"after a changed body": func(first *meridianv1.Request) *meridianv1.Request {
			first.GetAction().Body = gatewaytest.NewMint(7, 2).GetAction().Body
			gatewaytest.Submit(t, ledger, first)
			return first
		},
		"after a nil ID": func(first *meridianv1.Request) *meridianv1.Request {
			first.GetAction().Body, first.GetAction().RequestId = gatewaytest.NewMint(7, 2).GetAction().Body, nil
			gatewaytest.Submit(t, ledger, first)
			return first
		},
	} {
		first := gatewaytest.NewMint(7, 1)
		gatewaytest.Submit(t, ledger, first)
		requestID := first.GetAction().RequestId
		expected, retry := slices.Clone(requestID), prepareRetry(first)
		retry.GetAction().RequestId = requestID
		if gatewaytest.Submit(t, ledger, retry); !bytes.Equal(retry.GetAction().RequestId, expected) {
			t.Errorf("%s: request ID %x, expected %x", name, retry.GetAction().RequestId, expected)
		}
	}
}
