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
