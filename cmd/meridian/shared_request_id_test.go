package main

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func newResolveWithoutSession(action *meridianv1.Action) *meridianv1.Request {
	request := client.NewResolve(action.Actor, action.RequestId)
	request.GetResolveRequest().WithoutSession = true
	return request
}

func TestInstanceCannotUseUpRequestIDOfService(t *testing.T) {
	r := startCommandRunner(t)
	instance, service := r.dialRole("instance"), r.dialRole("service")
	session := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session
	expectResponse := func(ledger *client.Client, request *meridianv1.Request, expected *meridianv1.Response) {
		t.Helper()
		if response := r.expectCode(ledger, request, expected.GetError().GetCode()); expected != nil && !response.GetAction().EqualVT(expected.Action) {
			t.Errorf("%v: response %v, expected %v", request, response, expected)
		}
	}
	// The first checkout commits. The second is rejected, because the account is checked out.
	for _, code := range []meridianv1.Code{meridianv1.Code_CODE_OK, meridianv1.Code_CODE_LEASE_HELD} {
		mint := newMint(777, 5)
		checkout, resolve := newCheckout(777, session, mint.GetAction().RequestId), client.NewResolve(777, mint.GetAction().RequestId)
		first := &meridianv1.Response{Action: r.expectCode(instance, checkout, code).GetAction(), Error: &meridianv1.Error{Code: code}}
		expectResponse(service, resolve, first)
		second := r.expectCode(service, mint, meridianv1.Code_CODE_OK)
		expectResponse(instance, checkout, first)
		expectResponse(instance, resolve, first)
		for _, request := range []*meridianv1.Request{mint, resolve, newResolveWithoutSession(mint.GetAction())} {
			expectResponse(service, request, second)
		}
		expectedKinds := map[uint64]string{first.Action.GetTransactionId(): ".checkout"}
		expectedKinds[0] = "grant"
		for transactionID, expectedKind := range expectedKinds {
			lookup := &meridianv1.GetTransaction{Actor: 777, RequestId: mint.GetAction().RequestId, TransactionId: transactionID}
			if record := r.expectCode(service, &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: lookup}}, meridianv1.Code_CODE_OK).Transaction; record.Kind != expectedKind {
				t.Errorf("%v: record %v, expected the kind %s", lookup, record, expectedKind)
			}
		}
		mint.GetAction().GetTransaction().Operations[0].GetMintMoney().Amount++
		r.expectCode(service, mint, meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
		session = r.expectCode(instance, newOpenSession(10), meridianv1.Code_CODE_OK).Session.Session
	}

	open, mint := newOpenSession(777), newMint(777, 5)
	open.GetOpenSession().RequestId = mint.GetAction().RequestId
	opened := r.expectCode(instance, open, meridianv1.Code_CODE_OK).Session.Session
	r.expectCode(service, mint, meridianv1.Code_CODE_OK)
	if retried := r.expectCode(instance, open, meridianv1.Code_CODE_OK).Session.Session; !retried.EqualVT(opened) {
		t.Errorf("session %v, expected %v", retried, opened)
	}
	r.expectOutput(`balance: 15\n`, "inspect account 777")
	r.expectOutput(`violations 0`, "verify")
}

func TestServiceClosesRequestIDThatAnInstanceHasUsed(t *testing.T) {
	r := startCommandRunner(t)
	instance, service, mint := r.dialRole("instance"), r.dialRole("service"), newMint(777, 5)
	checkout := newCheckout(777, r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session, mint.GetAction().RequestId)
	r.expectCode(instance, checkout, meridianv1.Code_CODE_OK)
	r.expectCode(instance, newResolveWithoutSession(mint.GetAction()), meridianv1.Code_CODE_PERMISSION_DENIED)
	if _, err := service.ResolveAction(t.Context(), mint.GetAction()); client.GetCode(err) != meridianv1.Code_CODE_REQUEST_CLOSED {
		t.Fatalf("error %v, expected CODE_REQUEST_CLOSED", err)
	}
	r.expectCode(service, mint, meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectCode(instance, checkout, meridianv1.Code_CODE_OK)
	r.expectCode(instance, client.NewResolve(777, mint.GetAction().RequestId), meridianv1.Code_CODE_OK)
}
