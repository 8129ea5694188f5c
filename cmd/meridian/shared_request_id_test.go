package main

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestDescendantsOfACraftWhoseRequestIDAServiceAlsoUsed(t *testing.T) {
	r := startCommandRunner(t)
	service, requestID := r.dialRole("service"), client.NewRequestID()
	session, err := r.dialRole("instance").OpenSession(t.Context(), client.SessionOptions{Location: 9, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	lease, err := session.Checkout(t.Context(), 7, &meridianv1.Checkout{AllItems: true})
	if err != nil {
		t.Fatal(err)
	}
	player, stack, destination := client.Party{Account: 7, Epoch: lease.Epoch}, client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 7}
	mintItem := func(call func(context.Context, *meridianv1.Request) (*meridianv1.Response, error), transaction *client.Transaction, id []byte) uint64 {
		request := transaction.MintItem(stack, destination).Request()
		request.GetAction().RequestId = id
		response, err := call(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		return response.Action.CreatedItemIds[0]
	}
	ore := mintItem(session.Call, client.NewTransaction(player, "loot"), nil)
	ship := mintItem(session.Call, client.NewTransaction(player, "craft").BurnStack(7, ore), requestID)
	// Only an action of another type can share the ID.
	r.expectOutput("transaction_id", "compensate 7 --ticket funds --money 1=1000")
	order := client.NewPlaceOrder(client.Party{Account: 7}, &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1})
	order.GetAction().RequestId = requestID
	if _, err = service.Call(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	var itemIDs []uint64
	for descendant, listErr := range service.ListDescendants(t.Context(), ore) {
		if err = errors.Join(err, listErr); listErr == nil {
			itemIDs = append(itemIDs, descendant.ItemID)
		}
	}
	if expected := []uint64{ore, ship}; err != nil || !slices.Equal(itemIDs, expected) {
		t.Fatalf("descendants %v and error %v, expected %v", itemIDs, err, expected)
	}
}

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

// It follows the steps of docs/sdk.md for an action whose ID an instance has used with the same type.
func TestSubmissionAfterResolveTellsWhetherTheActionOfAnInstanceIsTheSame(t *testing.T) {
	r := startCommandRunner(t)
	instance := r.dialRole("instance")
	session := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session
	epoch := r.expectCode(instance, newCheckout(7, session, client.NewRequestID()), meridianv1.Code_CODE_OK).Action.Epoch
	newGrant := func(amount int64) *meridianv1.Request {
		request := newMint(7, amount)
		request.GetAction().RequestId = []byte("a predictable ID")
		return request
	}
	first := newGrant(5)
	first.GetAction().Session, first.GetAction().Leases = session, []*meridianv1.Lease{{Account: 7, Epoch: epoch}}
	committed := r.expectCode(instance, first, meridianv1.Code_CODE_OK)

	service := r.dialRole("service")
	expectConflict := func(_ *meridianv1.Response, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrOutcomeUnknown) || client.GetCode(err) != meridianv1.Code_CODE_REQUEST_ID_CONFLICT {
			t.Fatalf("error %v, expected an unknown outcome with code 105", err)
		}
	}
	// This client has not sent the action, so it cannot know which of the two its caller means.
	expectConflict(service.Resolve(t.Context(), 7, first.GetAction().RequestId))
	if response, err := service.ResolveWithSession(t.Context(), 7, first.GetAction().RequestId); err != nil || !response.Action.EqualVT(committed.Action) {
		t.Fatalf("response %v and error %v with with_session, expected %v", response, err, committed.Action)
	}
	for range 2 {
		expectConflict(service.Call(t.Context(), newGrant(6)))
		expectConflict(service.Resolve(t.Context(), 7, first.GetAction().RequestId))
	}
	if response := r.expectCode(service, newGrant(5), meridianv1.Code_CODE_OK); !response.Action.EqualVT(committed.Action) {
		t.Fatalf("result %v for the same body, expected %v", response.Action, committed.Action)
	}
	lookup := &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: 7, RequestId: first.GetAction().RequestId}}}
	if record := r.expectCode(service, lookup, meridianv1.Code_CODE_OK).Transaction; !record.Session.EqualVT(session) {
		t.Fatalf("record %v, expected that of session %v", record, session)
	}
	r.expectCode(service, newMint(7, 6), meridianv1.Code_CODE_OK)
	if balance, err := service.GetBalance(t.Context(), 7, 1); balance != 11 || err != nil {
		t.Fatalf("balance %d and error %v, expected 11", balance, err)
	}
}
