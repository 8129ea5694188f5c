package main

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestRequestIDWithTwoResultsIsLookedUpAndVerified(t *testing.T) {
	r := startCommandRunner(t)
	instance, service := r.dialRole("instance"), r.dialRole("service")
	session := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session
	expectKind := func(action *meridianv1.Action, expected string) {
		t.Helper()
		lookup := &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: action.Actor, RequestId: action.RequestId}}}
		if record := r.expectCode(service, lookup, meridianv1.Code_CODE_OK).Transaction; record.Kind != expected {
			t.Errorf("record %v, expected the kind %s", record, expected)
		}
	}
	committed, closed := newMint(777, 5), newMint(778, 5)
	for _, action := range []*meridianv1.Action{committed.GetAction(), closed.GetAction()} {
		r.expectCode(instance, newCheckout(action.Actor, session, action.RequestId), meridianv1.Code_CODE_OK)
	}
	r.expectCode(service, committed, meridianv1.Code_CODE_OK)
	expectKind(committed.GetAction(), "grant")

	resolve := client.NewResolve(778, closed.GetAction().RequestId)
	resolve.GetResolveRequest().WithoutSession = true
	r.expectCode(service, resolve, meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectCode(service, closed, meridianv1.Code_CODE_REQUEST_CLOSED)
	expectKind(closed.GetAction(), ".checkout")
	r.expectOutput(`violations 0`, "verify")
}
