package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// A revocation is tried again after a handoff of the lease, or if a concurrent command has replaced its session.
	maxRevocationAttemptCount = 20
	// revocationBackoff times the number of failed attempts bounds the random delay before the next.
	revocationBackoff = 100 * time.Millisecond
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
		status, err := revokeLease(ctx, ledger, account)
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

// revokeLease ends the live lease of account, if it has one, and returns the account's status before that.
func revokeLease(ctx context.Context, ledger *client.Client, account uint64) (*meridianv1.AccountStatus, error) {
	for attemptCount := 1; ; attemptCount++ {
		view, err := ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: account, Status: true})
		if err == nil && view.Status.GetSession() != nil {
			err = replaceAndReleaseLease(ctx, ledger, account, view.Status.Epoch)
		}
		code := client.GetCode(err)
		if attemptCount == maxRevocationAttemptCount || code != meridianv1.Code_CODE_LEASE_HELD && code != meridianv1.Code_CODE_SESSION_REVOKED {
			return view.GetStatus(), err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(rand.N(time.Duration(attemptCount) * revocationBackoff)):
		}
	}
}

// sessionCloseTimeout bounds the wait for the close of a session that holds no lease any more.
const sessionCloseTimeout = 2 * time.Second

// replaceAndReleaseLease takes over the lease under a session of the reserved location, which only operators may open.
// If the process dies in between, that session expires, which also ends the lease.
func replaceAndReleaseLease(ctx context.Context, ledger *client.Client, account, epoch uint64) error {
	// The checkout fences the account, so the command needs no shard but the account's and the location's.
	session, err := ledger.OpenSession(ctx, client.SessionOptions{Location: command.ReservedAccount, AcceptPartialFence: true})
	if err != nil {
		return err
	}
	lease, err := session.Checkout(ctx, account, &meridianv1.Checkout{ReplaceEpoch: epoch})
	if err == nil {
		// Unlike the close, the release needs no shard but the account's.
		if _, err = session.Call(ctx, client.NewRelease(client.NewParty(lease))); client.GetCode(err) == meridianv1.Code_CODE_STALE_LEASE {
			err = nil
		}
	}
	closeContext, cancel := context.WithTimeout(ctx, sessionCloseTimeout)
	defer cancel()
	_ = session.Close(closeContext) // It fails while any shard is down. Without renewals the session expires.
	return err
}
