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

// The kinds of the transactions of a ticket.
const (
	kindTicket          = "ticket"
	kindTicketExtension = "ticket_extension"
	kindCompensation    = "compensation"
	kindConfiscation    = "confiscation"
)

// ticketNamespace derives request IDs from tickets. Changing it would let every earlier ticket apply again.
var ticketNamespace = uuid.MustParse("6d657269-6469-416e-8074-69636b657473")

// ticketID is a support ticket's ID, trimmed and in upper case.
type ticketID string

func (t ticketID) makeRequestID(generation uint32) []byte {
	id := uuid.NewSHA1(ticketNamespace, []byte(t))
	if generation > 0 {
		id = uuid.NewSHA1(id, fmt.Append(nil, generation))
	}
	return id[:]
}

// findRegistration returns the state of the transaction that binds the ticket to its first account, and
// that account or 0.
func (t ticketID) findRegistration(ctx context.Context, ledger *client.Client) (idempotency.State, uint64, error) {
	state, err := idempotency.Key{Actor: command.ReservedAccount, Kind: kindTicket, MakeRequestID: t.makeRequestID}.FindState(ctx, ledger)
	if accounts := state.Record.GetRelatedAccounts(); len(accounts) > 0 {
		return state, accounts[0], nil
	}
	return state, 0, err
}

// newDeclaration returns a transaction without effects which records that the ticket is for account.
func (t ticketID) newDeclaration(kind string, account uint64) *meridianv1.Request {
	// A transaction needs an operation or a precondition. This claim is never set.
	return client.NewTransaction(client.Party{Account: command.ReservedAccount}, kind).SetMetadata([]byte(t)).
		AddRelatedAccounts(account).RequireClaim(command.ReservedAccount, command.ReservedAccount, 0).Request()
}

// registerAccount binds the ticket to account unless it is bound already, and returns the ticket's first account.
func (t ticketID) registerAccount(ctx context.Context, ledger *client.Client, account uint64) (uint64, error) {
	state, firstAccount, err := t.findRegistration(ctx, ledger)
	if err != nil || firstAccount != 0 {
		return firstAccount, err
	}
	request := t.newDeclaration(kindTicket, account)
	request.GetAction().RequestId = state.RequestID
	if _, err = ledger.Call(ctx, request); err == nil {
		return account, nil
	}
	// A concurrent command may have registered another account.
	if _, firstAccount, _ = t.findRegistration(ctx, ledger); firstAccount != 0 {
		return firstAccount, nil
	}
	return 0, fmt.Errorf("register ticket %q: %w", t, err)
}

func newRegisterTicketsCommand() *cobra.Command {
	built := &cobra.Command{
		Use:   "register-tickets",
		Short: "Bind the tickets that the first release applied to their accounts",
		Long: "Read the whole history, and bind each ticket to the first account that it compensated, so that compensate\n" +
			"refuses it for another. Run it once after an upgrade from the first release. It mints nothing and can be repeated.",
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(built)
	built.RunE = func(running *cobra.Command, _ []string) error {
		ctx, compensationCount := running.Context(), 0
		ledger, err := connection.dialLedger(ctx)
		if err != nil {
			return err
		}
		defer ledger.Close()
		err = ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true, SkipImports: true}, func(batch *meridianv1.FeedBatch) error {
			for _, record := range batch.Records {
				// A game may use the same kind, but not the same request ID.
				if ticket := ticketID(record.Metadata); record.Kind == kindCompensation && record.Session == nil &&
					string(record.RequestId) == string(ticket.makeRequestID(0)) {
					if _, err := ticket.registerAccount(ctx, ledger, record.Actor); err != nil {
						return err
					}
					compensationCount++
				}
			}
			return nil
		})
		if err == nil {
			fmt.Fprintf(running.OutOrStdout(), "The tickets of %d compensations are registered.\n", compensationCount)
		}
		return err
	}
	return built
}
