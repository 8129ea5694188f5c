package main

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestProvenanceIsPagedByCommandAndSDK(t *testing.T) {
	r := startCommandRunner(t)
	credentials, err := r.cluster.LoadCredentials("operator")
	if err != nil {
		t.Fatal(err)
	}
	ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	commit := func(transaction *client.Transaction) *meridianv1.ActionResult {
		response, err := ledger.Call(t.Context(), transaction.Request())
		if err != nil {
			t.Fatal(err)
		}
		return response.Action
	}
	const burnCount = 1100
	owner := client.Party{Account: 1}
	itemID := commit(client.NewTransaction(owner, "mine").MintItem(client.Stack{Type: 1, Quantity: 2000}, client.Destination{Account: 1})).CreatedItemIds[0]
	for range burnCount {
		commit(client.NewTransaction(owner, "burn").BurnItem(1, itemID, 1))
	}
	inspect := fmt.Sprint("inspect provenance ", itemID)
	r.expectOutput(`goes on after these 50 transactions; --all.*next:`, inspect)
	r.expectOutput(`goes on after these 1050 transactions`, inspect+" --limit 1050")
	r.expectOutput(`^timestamp.*kind: "mine"`, inspect+" --all --omit-ancestors")

	var recordCount int
	for page, err := range ledger.ListProvenance(t.Context(), &meridianv1.GetProvenance{ItemId: itemID}) {
		if err != nil {
			t.Fatal(err)
		}
		recordCount += len(page.Records)
	}
	if recordCount != burnCount+1 {
		t.Fatalf("ListProvenance yielded %d records, expected %d", recordCount, burnCount+1)
	}
}
