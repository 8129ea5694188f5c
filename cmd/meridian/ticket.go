package main

import (
	"context"
	"fmt"

	"github.com/google/uuid"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The kinds of the transactions of a ticket.
const (
	kindTicket          = "ticket"
	kindTicketExtension = "ticket_extension"
	kindTicketScan      = "ticket_scan"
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

// newDeclaration returns a transaction without effects, whose related accounts are those that the ticket is for.
func (t ticketID) newDeclaration(kind string) *client.Transaction {
	// A transaction needs an operation or a precondition. This claim is never set.
	return client.NewTransaction(client.Party{Account: command.ReservedAccount}, kind).SetMetadata([]byte(t)).
		RequireClaim(command.ReservedAccount, command.ReservedAccount, 0)
}

// registerAccount binds the ticket to account unless it is bound already, and returns the ticket's first account.
func (t ticketID) registerAccount(ctx context.Context, ledger *client.Client, account uint64) (uint64, error) {
	state, firstAccount, err := t.findRegistration(ctx, ledger)
	if err != nil || firstAccount != 0 {
		return firstAccount, err
	}
	request := t.newDeclaration(kindTicket).AddRelatedAccounts(account).Request()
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
