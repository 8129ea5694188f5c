package main

import (
	"context"
	"fmt"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// scanKey identifies the transaction which records that the first release's tickets are registered. That release
// stored a ticket only with its account, so only a scan of the history finds it.
var scanKey = idempotency.Key{Actor: command.ReservedAccount, Kind: kindTicketScan, MakeRequestID: func(generation uint32) []byte {
	// The lower case keeps the name apart from every ticket.
	id := uuid.NewSHA1(ticketNamespace, fmt.Append([]byte(kindTicketScan), generation))
	return id[:]
}}

// needsTicketScan reports whether the history may hold a ticket that is not registered.
func needsTicketScan(ctx context.Context, connection *connectionFlags, ledger *client.Client) (bool, error) {
	if state, err := scanKey.FindState(ctx, ledger); err != nil || state.Record != nil {
		return false, err
	}
	status, err := fetchStatus(ctx, connection)
	return !status.GetLacksFirstReleaseHistory(), err
}

// visitCompensations reads the whole history, and calls visit for each ticket that compensated an account, the earliest first.
func visitCompensations(ctx context.Context, ledger *client.Client, visit func(ticket ticketID, account uint64) error) error {
	return ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true, SkipImports: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			// A game may use the same kind, but not the same request ID.
			if ticket := ticketID(record.Metadata); record.Kind == kindCompensation && record.Session == nil &&
				string(record.RequestId) == string(ticket.makeRequestID(0)) {
				if err := visit(ticket, record.Actor); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// registerTickets binds each ticket of the history to its first account, and records that it has.
func registerTickets(ctx context.Context, ledger *client.Client) (compensationCount int, err error) {
	err = visitCompensations(ctx, ledger, func(ticket ticketID, account uint64) error {
		compensationCount++
		_, err := ticket.registerAccount(ctx, ledger, account)
		return err
	})
	if err != nil {
		return 0, err
	}
	state, err := scanKey.FindState(ctx, ledger)
	if err == nil && state.Record == nil {
		request := ticketID("").newDeclaration(kindTicketScan).Request()
		request.GetAction().RequestId = state.RequestID
		_, err = ledger.Call(ctx, request)
	}
	return compensationCount, err
}

func newRegisterTicketsCommand() *cobra.Command {
	built := &cobra.Command{
		Use:   "register-tickets",
		Short: "Bind the tickets that the first release applied to their accounts",
		Long: "Read the whole history, and bind each ticket to the first account that it compensated, so that compensate\n" +
			"refuses it for another. After an upgrade from the first release, the first compensate does this unless it was done.\n" +
			"It mints nothing and can be repeated.",
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(built)
	built.RunE = func(running *cobra.Command, _ []string) error {
		ledger, err := connection.dialLedger(running.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		compensationCount, err := registerTickets(running.Context(), ledger)
		if err == nil {
			fmt.Fprintf(running.OutOrStdout(), "The tickets of %d compensations are registered.\n", compensationCount)
		}
		return err
	}
	return built
}
