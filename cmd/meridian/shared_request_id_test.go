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
