package tickets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Use is one application of a ticket to an account. A caller of Compensation or Confiscation builds its request with
// NewRequest, passes that to Prepare, and then sends it unless this is a dry run.
type Use struct {
	// Ticket is the ID in any spelling.
	Ticket   string
	Reason   uint32
	IsDryRun bool
	// Log receives notes for the operator, such as the ticket's earlier use.
	Log io.Writer
	// usedTicket is set by selectUsedTicket.
	usedTicket ID
}

// Amount is money of a currency, or units of an item type.
type Amount struct {
	Asset  uint32
	Amount int64
}

// CheckEncoding fails unless ticket is valid UTF-8.
func CheckEncoding(ticket string) error {
	if !utf8.ValidString(ticket) {
		return fmt.Errorf("--ticket %q is not valid UTF-8, so it cannot be told from other tickets: set the terminal's encoding to UTF-8", ticket)
	}
	return nil
}

func (u *Use) getTicketID() ID { return cmp.Or(u.usedTicket, Fold(u.Ticket)) }

// selectUsedTicket makes request use the first of spellings for which isUsed holds, if there is one.
func (u *Use) selectUsedTicket(request *meridianv1.Request, spellings []ID, isUsed func(ID) (bool, error)) error {
	for _, ticket := range spellings {
		if hasUse, err := isUsed(ticket); err != nil {
			return err
		} else if hasUse {
			u.usedTicket, request.GetAction().GetTransaction().Metadata = ticket, []byte(ticket)
			break
		}
	}
	return nil
}

// newTransaction returns the ticket's transaction, without operations.
func (u *Use) newTransaction(account uint64, kind string, operationCount int) (*client.Transaction, error) {
	ticket := u.getTicketID()
	if ticket == "" || operationCount == 0 {
		return nil, errors.New("give --ticket, and --money or --item")
	}
	if err := CheckEncoding(u.Ticket); err != nil {
		return nil, err
	}
	return client.NewTransaction(client.Party{Account: account}, kind).SetReason(u.Reason).SetMetadata([]byte(ticket)), nil
}

// setRequestID gives request the ID of the ticket's key, and reports whether it has committed before in any spelling. It
// fails if the committed body differs.
func (u *Use) setRequestID(ctx context.Context, ledger *client.Client, request *meridianv1.Request,
	makeKey func(ID) idempotency.Key,
) (isRepeat bool, err error) {
	folded := Fold(u.Ticket)
	spellings, err := listUsedSpellings(ctx, ledger, folded, makeKey(folded))
	if err != nil {
		return false, err
	}
	err = u.selectUsedTicket(request, spellings, func(ticket ID) (bool, error) {
		state, err := makeKey(ticket).FindState(ctx, ledger)
		return state.Record != nil, err
	})
	if err != nil {
		return false, err
	}
	key := makeKey(u.getTicketID())
	state, err := key.FindState(ctx, ledger)
	if request.GetAction().RequestId = state.RequestID; state.Record == nil {
		return false, err
	}
	fmt.Fprintf(u.Log, "Ticket %q was used for account %d before, by %q. Nothing more is changed.\n",
		u.Ticket, key.Actor, cmp.Or(state.Record.Operator, "a service"))
	if !state.HasBody(request) {
		return true, fmt.Errorf("%v: ticket %q was used for account %d with another body", meridianv1.Code_CODE_REQUEST_ID_CONFLICT, u.Ticket, key.Actor)
	}
	return true, nil
}

// validateRequest applies the ledger's stateless checks to request, which has no request ID yet.
func (u *Use) validateRequest(request *meridianv1.Request) error {
	request = request.CloneVT()
	request.GetAction().RequestId = u.getTicketID().MakeRequestID(0)
	if _, failure := new(command.Compiler).Compile(request, "operator"); failure != nil {
		return &client.Error{Outcome: client.OutcomeRejected, Detail: failure}
	}
	return nil
}
