//go:build browser

package main

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestConsoleShowsRejectionTimeAsLowerBound(t *testing.T) {
	r, tab := startCommandRunner(t), startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("Live nodes")
	// The first closure precedes the shard's first transaction.
	for index := range 2 {
		requestID := client.NewRequestID()
		body := &meridianv1.Request_ResolveRequest{ResolveRequest: &meridianv1.ResolveRequest{Actor: 7, RequestId: requestID}}
		r.expectCode(r.dialRole("service"), &meridianv1.Request{Body: body}, meridianv1.Code_CODE_REQUEST_CLOSED)
		tab.evaluateScript("location.hash = 'transaction/7/%x'", requestID)
		tab.waitForText(`Rejected.*At or after \d{4}-.*request closed`)
		r.expectOutput("transaction_id", fmt.Sprint("compensate 7 --money 1=1 --ticket funds-", index))
	}
}

func TestConsoleDescribesBookAfterUnfilledImmediateOrder(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("transaction_id", "compensate 7 --ticket funds --money 1=1000")
	order := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ImmediateOrCancel: true}
	r.expectCode(r.dialRole("service"), client.NewPlaceOrder(client.Party{Account: 7}, order), meridianv1.Code_CODE_OK)

	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("Live nodes")
	tab.evaluateScript("location.hash = 'book/1'")
	tab.waitForText("Book 1 has never had a resting order or a trade")
}
