package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestInspectLimitBoundsEveryListAndReportsTruncation(t *testing.T) {
	r := startCommandRunner(t)
	operator := r.dialRole("operator")
	r.expectOutput("transaction_id", "compensate 42 --ticket A --money 1=111 --money 2=222 --item 1=1 --item 2=1")
	for price := range int64(2) {
		order := &meridianv1.PlaceOrder{Commodity: 34, Side: meridianv1.Side_SIDE_BUY, Price: price + 1, Quantity: 1}
		r.expectCode(operator, client.NewPlaceOrder(client.Party{Account: 42}, order), meridianv1.Code_CODE_OK)
	}
	accountLimits := []int{0, 1, 2, 20_000}
	for _, list := range []struct {
		subject, name, elementField string
		limits                      []int
	}{
		{"account 42", "wallets", "balance", accountLimits},
		{"account 42", "orders", "order_id", accountLimits},
		{"account 42", "items", "contents_version", accountLimits},
		{"book 34", "bids", "order_count", []int{1, 2, 100}},
	} {
		marker := regexp.MustCompile("has_more_" + list.name + `"?: true`)
		for _, limit := range list.limits {
			for _, asJSON := range []bool{false, true} {
				line, expectedCount := fmt.Sprintf("inspect %s --limit %d --json=%t", list.subject, limit, asJSON), 2
				if limit == 1 {
					expectedCount = 1
				}
				output := r.expectOutput("(.+)", line)
				if strings.Count(output, list.elementField) != expectedCount || marker.MatchString(output) != (limit == 1) || json.Valid([]byte(output)) != asJSON {
					t.Errorf("%s: output %q, expected %d of 2 %s, and a marker only for fewer than 2", line, output, expectedCount, list.name)
				}
			}
		}
	}
}

func TestTruncateListsKeepsBestAsksAndNewestCandles(t *testing.T) {
	best, newest := new(meridianv1.PriceLevel), new(meridianv1.Candle)
	book := &meridianv1.BookView{Asks: []*meridianv1.PriceLevel{best, {}}, Candles: []*meridianv1.Candle{{}, newest}}
	names := truncateLists(&meridianv1.ReadResult{Book: book}, 1)
	if !slices.Equal(names, []string{"asks", "candles"}) || !slices.Equal(book.Asks, []*meridianv1.PriceLevel{best}) || !slices.Equal(book.Candles, []*meridianv1.Candle{newest}) {
		t.Fatalf("truncated %v to %v, expected the first ask and the last candle", names, book)
	}
}
