package main

import (
	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// newSetFeesCommand returns the command that replaces the fee schedule of a book.
func newSetFeesCommand() *cobra.Command {
	setting, isDefault := &meridianv1.SetBookFees{Fees: &meridianv1.BookFees{}}, false
	built := requestCommand{"set-fees COMMODITY", "Replace all the fees of a book", 1, func(p *argumentParser) *meridianv1.Request {
		if setting.Commodity = p.takeCommodity(); isDefault {
			setting.Fees = nil
		}
		return client.NewSetBookFees(command.ReservedAccount, setting)
	}}.build()
	addMarketFlag(built, &setting.Market)
	flags := built.Flags()
	flags.Uint32Var(&setting.Fees.SaleRatePpm, "sale-rate-ppm", 0, "the seller's fee, in millionths of a fill's value (10000 is 1%)")
	flags.Uint32Var(&setting.Fees.BrokerRatePpm, "broker-rate-ppm", 0, "the fee for a resting order, in millionths of its value")
	flags.Uint64Var(&setting.Fees.Recipient, "recipient", 0, "the account that receives the fees; without it they are burned")
	flags.BoolVar(&isDefault, "default", false, "restore the default: 1% of each fill, rounded down and burned")
	flags.StringVar(&setting.Note, "note", "", "the reason, which the history keeps with the operator's name")
	built.MarkFlagsOneRequired("sale-rate-ppm", "default")
	for _, name := range []string{"sale-rate-ppm", "broker-rate-ppm", "recipient"} {
		built.MarkFlagsMutuallyExclusive("default", name)
	}
	return built
}
