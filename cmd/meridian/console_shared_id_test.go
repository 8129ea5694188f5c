//go:build browser

package main

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestConsoleShowsBothTransactionsOfASharedRequestID(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("transaction_id", "compensate 7 --ticket funds --money 1=1000")
	session, err := r.dialRole("instance").OpenSession(t.Context(), client.SessionOptions{Location: 9, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	lease, err := session.Checkout(t.Context(), 7, &meridianv1.Checkout{AllItems: true})
	if err != nil {
		t.Fatal(err)
	}
	order := client.NewPlaceOrder(client.Party{Account: 7, Epoch: lease.Epoch}, &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1})
	grant := client.NewTransaction(client.Party{Account: 7}, "grant").MintMoney(7, 1, 5).Request()
	requestID := client.NewRequestID()
	order.GetAction().RequestId, grant.GetAction().RequestId = requestID, requestID
	if _, err = session.Call(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	r.expectCode(r.dialRole("service"), grant, meridianv1.Code_CODE_OK)

	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("Live nodes")
	tab.evaluateScript("location.hash = 'account/7'")
	tab.waitUntil(findSection("History")+".innerText", "grant.*place order.*checkout")
	tab.clickElement("place order")
	tab.waitForText("place order.*Committed.*location 9, incarnation 1")
}
