//go:build browser

package main

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// waitForWallet returns once account has a wallet, which a seller gets with its first settlement.
func (r commandRunner) waitForWallet(ledger *client.Client, account uint64) {
	for isSettled := false; !isSettled; {
		view, err := ledger.ReadAccount(r.t.Context(), &meridianv1.AccountQuery{Account: account, Wallets: true})
		if err != nil {
			r.t.Fatal(err)
		}
		isSettled = len(view.Wallets) > 0
	}
}

func TestConsoleShowsFillInSellersHistory(t *testing.T) {
	r := startCommandRunner(t)
	service, seller, buyer := r.dialRole("service"), client.Party{Account: 7}, client.Party{Account: 8}
	r.expectOutput("transaction_id", "compensate 8 --ticket funds --money 1=1000")
	loot, err := service.Call(t.Context(), client.NewLoot(seller, client.Stack{Type: 34, Quantity: 5}).Request())
	if err != nil {
		t.Fatal(err)
	}
	ask := &meridianv1.PlaceOrder{Commodity: 34, Side: meridianv1.Side_SIDE_SELL, Price: 100, Quantity: 5, ItemId: loot.Action.CreatedItemIds[0]}
	r.expectCode(service, client.NewPlaceOrder(seller, ask), meridianv1.Code_CODE_OK)
	r.expectCode(service, client.NewPlaceOrder(buyer, &meridianv1.PlaceOrder{Commodity: 34, Side: meridianv1.Side_SIDE_BUY, Price: 100, Quantity: 3}), meridianv1.Code_CODE_OK)
	r.waitForWallet(service, seller.Account)

	tab := startBrowser(t)
	tab.loadPage(r.expectOutput(`https://\S+`, "console"))
	tab.waitForText("Live nodes")
	tab.evaluateScript("location.hash = 'account/7'")
	tab.waitForText(`sell order \d+ of 7 in book 34 sold 3 at 100, fee 3, 2 left`)
}
