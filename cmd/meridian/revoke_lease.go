package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newRevokeLeaseCommand() *cobra.Command {
	built := &cobra.Command{
		Use:   "revoke-lease ACCOUNT",
		Short: "End one account's lease, and leave the other leases of its session",
		Long: "End the lease of an account, which returns its checked-out items. Freeze the account first to keep\n" +
			"instances from checking it out again.",
		Args: cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(built)
	built.RunE = func(running *cobra.Command, arguments []string) error {
		parser := &argumentParser{remaining: arguments}
		ctx, account := running.Context(), parser.takeAccount()
		if parser.err != nil {
			return parser.err
		}
		ledger, err := connection.dialLedger(ctx)
		if err != nil {
			return err
		}
		defer ledger.Close()
		status, err := ledger.RevokeLease(ctx, account)
		switch {
		case err != nil:
			return fmt.Errorf("revoke the lease of account %d: %w", account, err)
		case status.GetSession() == nil:
			fmt.Fprintf(running.OutOrStdout(), "Account %d has no live lease.\n", account)
		default:
			fmt.Fprintf(running.OutOrStdout(), "Revoked epoch %d of account %d, which location %d held.\n", status.Epoch, account, status.Session.Location)
		}
		return nil
	}
	return built
}
