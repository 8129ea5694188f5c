package main

import (
	"path/filepath"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tables"
)

// placeBidInEachMarket has account 42 bid 10 plus the market for commodity 34, in the markets 0, 7 and 8.
func placeBidInEachMarket(r commandRunner) *client.Client {
	ledger := r.dialRole("service")
	r.expectCode(ledger, newMint(42, 1000), meridianv1.Code_CODE_OK)
	for _, market := range []uint32{8, 0, 7} {
		r.expectCode(ledger, newBidInMarket(market), meridianv1.Code_CODE_OK)
	}
	return ledger
}

func newBidInMarket(market uint32) *meridianv1.Request {
	bid := &meridianv1.PlaceOrder{Market: market, Commodity: 34, Side: meridianv1.Side_SIDE_BUY, Price: 10 + int64(market), Quantity: 2}
	return client.NewPlaceOrder(client.Party{Account: 42}, bid)
}

func TestCommandsApplyToTheBookOfOneMarket(t *testing.T) {
	r := startCommandRunner(t)
	ledger := placeBidInEachMarket(r)
	r.expectOutput(`market: 7.*price: 17`, "inspect book 34 --market 7")
	r.expectOutput(`price: 10.*market: 7.*price: 17.*market: 8.*price: 18`, "inspect prices 34")
	r.expectOutput(`market: 7.*next_market: 8`, "inspect prices 34 --from-market 1 --limit 1")
	r.expectOutput(`market is 2000000001, expected at most 2000000000`, "inspect book 34 --market 2000000001")

	r.expectOutput("transaction_id", "halt 34 --market 7")
	r.expectOutput("transaction_id", "set-fees 34 --market 8 --sale-rate-ppm 0 --broker-rate-ppm 10000")
	for market, expected := range map[uint32]meridianv1.Code{0: meridianv1.Code_CODE_OK, 7: meridianv1.Code_CODE_BOOK_HALTED, 8: meridianv1.Code_CODE_INSUFFICIENT_FUNDS} {
		r.expectCode(ledger, newBidInMarket(market), expected)
	}
	r.expectOutput("transaction_id", "resume 34 --market 7")
	r.expectCode(ledger, newBidInMarket(7), meridianv1.Code_CODE_OK)

	directory := filepath.Join(t.TempDir(), "state")
	r.expectOutput("exported", "export --state --format parquet --output "+directory)
	r.expectOutput("exported", "export --format parquet --output "+directory+"-history")
	var stateMarkets, historyMarkets []uint32
	for _, order := range readTable[tables.Order](t, directory, "orders") {
		stateMarkets = append(stateMarkets, order.Market)
	}
	for _, effect := range readTable[tables.Effect](t, directory+"-history", "effects") {
		if effect.Type == "ORDER_RESTED" {
			historyMarkets = append(historyMarkets, effect.Market)
		}
	}
	slices.Sort(stateMarkets)
	if !slices.Equal(stateMarkets, []uint32{0, 0, 7, 7, 8}) || !slices.Equal(historyMarkets, []uint32{8, 0, 7, 0, 7}) {
		t.Fatalf("the state has orders in the markets %v and the history in %v, expected two in 0, two in 7 and one in 8", stateMarkets, historyMarkets)
	}

	r.expectOutput("transaction_id", "freeze 42")
	if prices, err := ledger.ListBestPrices(t.Context(), 34); err != nil || len(prices) != 0 {
		t.Fatalf("best prices %v with error %v after the freeze of the only trader, expected none", prices, err)
	}
	r.expectOutput("passed", "audit")
}
