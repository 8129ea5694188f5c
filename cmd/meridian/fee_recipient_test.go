package main

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestListOrdersHasAFeeRecipientsPayable(t *testing.T) {
	const trader, recipient, commodity, maxAttemptCount = 42, 900, 34, 200
	r := startCommandRunner(t)
	ledger := r.dialRole("operator")
	callLedger := func(request *meridianv1.Request) *meridianv1.Response {
		return r.expectCode(ledger, request, meridianv1.Code_CODE_OK)
	}
	hasPayable := func() bool {
		return callLedger(client.NewRead(&meridianv1.BookQuery{Commodity: commodity, Account: recipient})).Read.Book.PayableMoney > 0
	}
	r.expectOutput("transaction_id", "set-fees 34 --sale-rate-ppm 0 --broker-rate-ppm 10000 --recipient 900")
	callLedger(newMint(trader, 1<<40))
	// An attempt would show an omission unless the settlement ends before its two reads.
	for range maxAttemptCount {
		callLedger(client.NewPlaceOrder(client.Party{Account: trader}, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 100, Quantity: 1, MaxBrokerFee: 1}))
		listed := callLedger(&meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: recipient}}})
		if len(listed.Orders.GetBooks()) == 0 && hasPayable() {
			t.Fatal("list_orders omitted a payable that existed before and after it")
		}
	}
}
