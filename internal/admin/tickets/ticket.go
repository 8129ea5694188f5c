// Package tickets applies an operator's compensation or confiscation to an account at most once for a support ticket.
package tickets

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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

// ID is a support ticket's ID, trimmed and in upper case.
type ID string

// Fold returns the ID that all letter cases and Unicode forms of text share.
func Fold[Text ~string | ~[]byte](text Text) ID {
	folded := cases.Fold().String(strings.ToLower(norm.NFD.String(strings.TrimSpace(string(text)))))
	// The folded form of U+0130 has a combining dot, but its lower case is a plain i.
	return ID(strings.ToUpper(norm.NFC.String(strings.ReplaceAll(folded, "i\u0307", "i"))))
}

// ambiguousTicketPattern matches each result of Fold that has another spelling in upper case, such as SS for ß or K for U+212A.
var ambiguousTicketPattern = regexp.MustCompile("[^ -~]|[IK;`]|SS|ST|FF|FL")

// listTicketIDs returns first the result of Fold. The others are some of the IDs under which earlier releases, which only
// converted to upper case, may have applied text.
func listTicketIDs(text string) (tickets []ID) {
	text = strings.TrimSpace(text)
	tickets = []ID{Fold(text)}
	for _, spelling := range []string{text, strings.ToLower(text), strings.ReplaceAll(text, "ß", "ẞ"), norm.NFC.String(strings.ToUpper(text))} {
		if ticket := ID(strings.ToUpper(spelling)); !slices.Contains(tickets, ticket) {
			tickets = append(tickets, ticket)
		}
	}
	return tickets
}

// MakeRequestID is the function of that name in an idempotency.Key.
func (t ID) MakeRequestID(generation uint32) []byte {
	id := uuid.NewSHA1(ticketNamespace, []byte(t))
	if generation > 0 {
		id = uuid.NewSHA1(id, fmt.Append(nil, generation))
	}
	return id[:]
}

// findRegistration returns the state of the transaction that binds the ticket to its first account, and
// that account or 0.
func (t ID) findRegistration(ctx context.Context, ledger *client.Client) (idempotency.State, uint64, error) {
	state, err := idempotency.Key{Actor: command.ReservedAccount, Kind: kindTicket, MakeRequestID: t.MakeRequestID}.FindState(ctx, ledger)
	if accounts := state.Record.GetRelatedAccounts(); len(accounts) > 0 {
		return state, accounts[0], nil
	}
	return state, 0, err
}

// newDeclaration returns a transaction without effects which records that the ticket is for accounts.
func (t ID) newDeclaration(kind string, accounts ...uint64) *meridianv1.Request {
	// A transaction needs an operation or a precondition. This claim is never set.
	return client.NewTransaction(client.Party{Account: command.ReservedAccount}, kind).SetMetadata([]byte(t)).
		AddRelatedAccounts(accounts...).RequireClaim(command.ReservedAccount, command.ReservedAccount, 0).Request()
}

// RegisterAccount binds the ticket to account unless it is bound already, and returns the ticket's first account.
func (t ID) RegisterAccount(ctx context.Context, ledger *client.Client, account uint64) (uint64, error) {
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
