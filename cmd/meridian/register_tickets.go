package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

func newRegisterTicketsCommand() *cobra.Command {
	built := &cobra.Command{
		Use:   "register-tickets",
		Short: "Bind the tickets that the first release applied to their accounts",
		Long: "Read the whole history, and bind each ticket to the first account that it compensated, so that compensate\n" +
			"refuses it for another. The first compensate does that too, and takes as long. It mints nothing and can be repeated.",
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(built)
	asJSON := built.Flags().Bool("json", false, "print the result as JSON")
	built.RunE = func(running *cobra.Command, _ []string) error {
		ctx := running.Context()
		ledger, err := connection.dialLedger(ctx)
		if err != nil {
			return err
		}
		defer ledger.Close()
		compensationCount, err := tickets.Register(ctx, ledger, false)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(running, map[string]any{"compensation_count": compensationCount})
		}
		fmt.Fprintf(running.OutOrStdout(), "The tickets of %d compensations are registered.\n", compensationCount)
		return nil
	}
	return built
}
