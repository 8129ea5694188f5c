package main

import (
	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// addMarketFlag lets a command that names a commodity choose the market of its book.
func addMarketFlag(command *cobra.Command, market *uint32) {
	command.Flags().Uint32Var(market, "market", 0, "the regional market of the book; without it, only the global book")
}

func newPricesCommand(limit *uint32) *cobra.Command {
	var firstMarket uint32
	command := requestCommand{"prices COMMODITY", "Show the best bid and ask of each market", 1, func(p *argumentParser) *meridianv1.Request {
		request := client.NewReadBestPrices(p.takeCommodity(), firstMarket)
		if query := request.GetRead().Book; *limit != 0 {
			query.MarketLimit = min(query.MarketLimit, *limit)
		}
		return request
	}}.build()
	command.Flags().Uint32Var(&firstMarket, "from-market", 0, "start at this market, such as the next_market of an earlier page")
	return command
}
