package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// ticketFlags holds the flags of a command that applies one transaction to an account under a ticket.
type ticketFlags struct {
	ticket           string
	money, items     []string
	reason           uint32
	isDryRun, asJSON bool
	// usedTicket is set by selectUsedTicket.
	usedTicket ticketID
}

func (f *ticketFlags) getTicketID() ticketID { return cmp.Or(f.usedTicket, foldTicket(f.ticket)) }

// selectUsedTicket makes request use the first of spellings for which isUsed holds, if there is one.
func (f *ticketFlags) selectUsedTicket(request *meridianv1.Request, spellings []ticketID, isUsed func(ticketID) (bool, error)) error {
	for _, ticket := range spellings {
		if hasUse, err := isUsed(ticket); err != nil {
			return err
		} else if hasUse {
			f.usedTicket, request.GetAction().GetTransaction().Metadata = ticket, []byte(ticket)
			break
		}
	}
	return nil
}

// newTransaction returns the ticket's transaction, without operations.
func (f *ticketFlags) newTransaction(account uint64, kind string) (*client.Transaction, error) {
	ticket := f.getTicketID()
	if ticket == "" || len(f.money)+len(f.items) == 0 {
		return nil, errors.New("give --ticket, and --money or --item")
	}
	if !utf8.ValidString(f.ticket) {
		return nil, fmt.Errorf("--ticket %q is not valid UTF-8, so it cannot be told from other tickets: set the terminal's encoding to UTF-8", f.ticket)
	}
	return client.NewTransaction(client.Party{Account: account}, kind).SetReason(f.reason).SetMetadata([]byte(ticket)), nil
}

// setRequestID gives request the ID of the ticket's key, and reports whether it has committed before in any spelling. It
// fails if the committed body differs.
func (f *ticketFlags) setRequestID(command *cobra.Command, ledger *client.Client, request *meridianv1.Request,
	makeKey func(ticketID) idempotency.Key,
) (isRepeat bool, err error) {
	folded := foldTicket(f.ticket)
	spellings, err := listUsedSpellings(command.Context(), ledger, folded, makeKey(folded))
	if err != nil {
		return false, err
	}
	err = f.selectUsedTicket(request, spellings, func(ticket ticketID) (bool, error) {
		state, err := makeKey(ticket).FindState(command.Context(), ledger)
		return state.Record != nil, err
	})
	if err != nil {
		return false, err
	}
	key := makeKey(f.getTicketID())
	state, err := key.FindState(command.Context(), ledger)
	if request.GetAction().RequestId = state.RequestID; state.Record == nil {
		return false, err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Ticket %q was used for account %d before, by %q. Nothing more is changed.\n",
		f.ticket, key.Actor, cmp.Or(state.Record.Operator, "a service"))
	if !state.HasBody(request) {
		return true, fmt.Errorf("%v: ticket %q was used for account %d with another body", meridianv1.Code_CODE_REQUEST_ID_CONFLICT, f.ticket, key.Actor)
	}
	return true, nil
}

// validateRequest applies the ledger's stateless checks to request, which has no request ID yet.
func (f *ticketFlags) validateRequest(request *meridianv1.Request) error {
	request = request.CloneVT()
	request.GetAction().RequestId = f.getTicketID().makeRequestID(0)
	if _, failure := new(command.Compiler).Compile(request, "operator"); failure != nil {
		return &client.Error{Outcome: client.OutcomeRejected, Detail: failure}
	}
	return nil
}

// bindCommand adds the common flags to command, whose argument is the account, and returns its RunE. checkTicket
// must set the ID of the request.
func (f *ticketFlags) bindCommand(command *cobra.Command, newRequest func(account uint64) (*meridianv1.Request, error),
	checkTicket func(*cobra.Command, *client.Client, *meridianv1.Request) error,
) func(*cobra.Command, []string) error {
	connection, set := addConnectionFlags(command), command.Flags()
	set.StringVar(&f.ticket, "ticket", "", "the support ticket's ID")
	set.BoolVar(&f.isDryRun, "dry-run", false, "print the action and the ticket's earlier use, and change nothing")
	set.BoolVar(&f.asJSON, "json", false, "print the result as JSON")
	return func(command *cobra.Command, arguments []string) error {
		parser := &argumentParser{remaining: arguments}
		request, err := newRequest(parser.takeAccount())
		if err = errors.Join(parser.err, err); err != nil {
			return err
		}
		if err := f.validateRequest(request); err != nil {
			return err
		}
		ledger, err := connection.dialLedger(command.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		if err := checkTicket(command, ledger, request); err != nil {
			return err
		}
		if f.isDryRun {
			fmt.Fprintln(command.ErrOrStderr(), "Dry run: nothing was changed.")
			return printMessage(command, request.GetAction(), f.asJSON)
		}
		response, err := ledger.Call(command.Context(), request)
		if err != nil {
			return err
		}
		response.Tag = 0
		return printMessage(command, response, f.asJSON)
	}
}

func parseAssetAmount(flag, format, text string) (asset uint32, amount int64, err error) {
	assetText, amountText, _ := strings.Cut(text, "=")
	parsedAsset, assetErr := strconv.ParseUint(assetText, 10, 32)
	amount, amountErr := strconv.ParseInt(amountText, 10, 64)
	if assetErr != nil || amountErr != nil || parsedAsset == 0 || amount <= 0 {
		return 0, 0, fmt.Errorf("%s is %q, expected %s with two positive integers", flag, text, format)
	}
	return uint32(parsedAsset), amount, nil
}
