package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// getItemLimit returns the AccountQuery.ItemLimit for --limit, which may exceed a page because it also bounds the wallets and the orders.
func getItemLimit(limit uint32) uint32 {
	if limit == 0 {
		return command.MaxInventoryPageSize
	}
	return min(limit, command.MaxInventoryPageSize)
}

// newBookQuery asks for one more level and candle than limit, where the API allows that, so that truncateLists detects longer lists.
func newBookQuery(market, commodity, limit uint32) *meridianv1.BookQuery {
	query := &meridianv1.BookQuery{Market: market, Commodity: commodity, Depth: limit, CandleCount: limit + 1}
	if limit < command.MaxBookDepth {
		query.Depth++
	}
	return query
}

// truncateList keeps the first limit elements of list, and reports whether it had more.
func truncateList[Element any](list *[]Element, limit int) bool {
	hasMore := len(*list) > limit
	*list = (*list)[:min(len(*list), limit)]
	return hasMore
}

// truncateLists bounds the lists of read by limit. It returns the names of the truncated lists that have no has_more field in the API.
func truncateLists(read *meridianv1.ReadResult, limit int) (names []string) {
	for _, account := range read.Accounts {
		if limit > 0 && truncateList(&account.Wallets, limit) {
			names = append(names, "wallets")
		}
		if limit > 0 && truncateList(&account.Orders, limit) {
			account.HasMoreOrders = true
		}
	}
	if book := read.Book; book != nil {
		if truncateList(&book.Bids, limit) {
			names = append(names, "bids")
		}
		if truncateList(&book.Asks, limit) {
			names = append(names, "asks")
		}
		// The newest candle is the last.
		if excessCount := len(book.Candles) - limit; excessCount > 0 {
			book.Candles, names = book.Candles[excessCount:], append(names, "candles")
		}
	}
	return names
}

// printBoundedRead prints response after truncateLists, followed by the field has_more_NAME for each name that it returns.
func printBoundedRead(command *cobra.Command, response *meridianv1.Response, limit uint32, asJSON bool) error {
	names := truncateLists(response.Read, int(limit))
	if !asJSON {
		err := printMessage(command, response, false)
		for _, name := range names {
			fmt.Fprintf(command.OutOrStdout(), "has_more_%s: true\n", name)
		}
		return err
	}
	encoded, err := encodeMessageJSON(response)
	if err != nil {
		return err
	}
	for _, name := range names {
		// The field replaces the object's closing brace.
		encoded = fmt.Appendf(encoded[:len(encoded)-1], `,"has_more_%s":true}`, name)
	}
	return printJSON(command, json.RawMessage(encoded))
}
