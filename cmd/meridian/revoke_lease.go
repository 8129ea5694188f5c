package main

import (
	"fmt"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/takeover"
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
	asJSON := built.Flags().Bool("json", false, "print the result as JSON")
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
		status, err := takeover.RevokeLease(ctx, ledger, account)
		switch {
		case err != nil:
			return fmt.Errorf("revoke the lease of account %d: %w", account, err)
		case *asJSON:
			return printJSON(running, newLeaseRevocation(account, status))
		case status.GetSession() == nil:
			fmt.Fprintf(running.OutOrStdout(), "Account %d has no live lease.\n", account)
		default:
			fmt.Fprintf(running.OutOrStdout(), "Revoked epoch %d of account %d, which location %d held.\n", status.Epoch, account, status.Session.Location)
		}
		return nil
	}
	return built
}

// leaseRevocation is the output of `revoke-lease --json`. Its 64-bit values are strings, as in the API.
type leaseRevocation struct {
	Account   uint64 `json:"account,string"`
	IsRevoked bool   `json:"revoked"`
	Epoch     uint64 `json:"epoch,string,omitempty"`
	Location  uint64 `json:"location,string,omitempty"`
}

func newLeaseRevocation(account uint64, status *meridianv1.AccountStatus) leaseRevocation {
	if status.GetSession() == nil {
		return leaseRevocation{Account: account}
	}
	return leaseRevocation{Account: account, IsRevoked: true, Epoch: status.Epoch, Location: status.Session.Location}
}
