package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
)

// compensation holds the flags of `meridian compensate`.
type compensation struct {
	ticket       string
	money, items []string
	reason       uint32

	isDryRun, allowsMultipleAccounts, asJSON bool
}

func (c *compensation) getTicketID() ticketID {
	return ticketID(strings.ToUpper(strings.TrimSpace(c.ticket)))
}

// newRequest returns the transaction that mints the compensation into account. It has no request ID.
func (c *compensation) newRequest(account uint64) (*pb.Request, error) {
	ticket := c.getTicketID()
	if ticket == "" || len(c.money)+len(c.items) == 0 {
		return nil, errors.New("give --ticket, and --money or --item")
	}
	transaction := client.NewTransaction(client.Party{Account: account}, kindCompensation).SetReason(c.reason).SetMetadata([]byte(ticket))
	for _, text := range c.money {
		currency, amount, err := parseAssetAmount("--money", "CURRENCY=AMOUNT", text)
		if err != nil {
			return nil, err
		}
		transaction.MintMoney(account, currency, amount)
	}
	for _, text := range c.items {
		itemType, quantity, err := parseAssetAmount("--item", "TYPE=QUANTITY", text)
		if err != nil {
			return nil, err
		}
		transaction.MintItem(client.Stack{Type: itemType, Quantity: quantity}, client.Destination{Account: account})
	}
	return transaction.Request(), nil
}

// checkTicket sets the ID of request, and refuses a ticket that belongs to another account or was applied with
// other amounts. Unless this is a dry run, it binds a new ticket to the account, or records the declaration for a further one.
func (c *compensation) checkTicket(command *cobra.Command, ledger *client.Client, request *pb.Request) error {
	ctx, ticket, account := command.Context(), c.getTicketID(), request.GetAction().Actor
	state, err := idempotency.Key{Actor: account, Kind: kindCompensation, MakeRequestID: ticket.makeRequestID}.FindState(ctx, ledger)
	if err != nil {
		return err
	}
	request.GetAction().RequestId = state.RequestID
	if state.Record != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Ticket %q was used for account %d before, by %q. Nothing more is minted.\n",
			c.ticket, account, cmp.Or(state.Record.Operator, "a service"))
		if !state.HasBody(request) {
			return fmt.Errorf("%v: ticket %q was used for account %d with another body", pb.Code_CODE_REQUEST_ID_CONFLICT, c.ticket, account)
		}
	}
	var firstAccount uint64
	if c.isDryRun {
		_, firstAccount, err = ticket.findRegistration(ctx, ledger)
	} else {
		firstAccount, err = ticket.registerAccount(ctx, ledger, account)
	}
	if err != nil || state.Record != nil || firstAccount == 0 || firstAccount == account {
		return err
	}
	if !c.allowsMultipleAccounts {
		return fmt.Errorf("ticket %q belongs to account %d; give --multiple-accounts if it is also for account %d", c.ticket, firstAccount, account)
	}
	fmt.Fprintf(command.ErrOrStderr(), "Ticket %q was first used for account %d.\n", c.ticket, firstAccount)
	if !c.isDryRun {
		_, err = ledger.Call(ctx, ticket.newDeclaration(kindTicketExtension, account))
	}
	return err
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

func newCompensateCommand() *cobra.Command {
	var flags compensation
	command := &cobra.Command{
		Use:   "compensate ACCOUNT",
		Short: "Mint money or items into an account, at most once for a ticket",
		Long: "Mint money or items into an account. A ticket, whose letter case is ignored, applies to an account at most\n" +
			"once: a repeat prints the original result, and one with other amounts is refused. A ticket that was used for\n" +
			"another account is refused without --multiple-accounts.",
		Example: "  meridian compensate 42 --ticket SUP-1881 --money 1=2500 --item 587=1 --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	connection, set := addConnectionFlags(command), command.Flags()
	set.StringVar(&flags.ticket, "ticket", "", "the support ticket's ID")
	set.StringArrayVar(&flags.money, "money", nil, "CURRENCY=AMOUNT to mint; repeatable")
	set.StringArrayVar(&flags.items, "item", nil, "TYPE=QUANTITY of a stack to mint; repeatable")
	set.Uint32Var(&flags.reason, "reason", 0, "the reason code under which the audit counts the mints")
	set.BoolVar(&flags.allowsMultipleAccounts, "multiple-accounts", false, "apply the ticket although it was used for another account")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "print the action and the ticket's earlier use, and change nothing")
	set.BoolVar(&flags.asJSON, "json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		parser := &argumentParser{remaining: arguments}
		request, err := flags.newRequest(parser.takeAccount())
		if err = errors.Join(parser.err, err); err != nil {
			return err
		}
		ledger, err := connection.dialLedger(command.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		if err := flags.checkTicket(command, ledger, request); err != nil {
			return err
		}
		if flags.isDryRun {
			fmt.Fprintln(command.ErrOrStderr(), "Dry run: nothing was changed.")
			return printMessage(command, request.GetAction(), flags.asJSON)
		}
		response, err := ledger.Call(command.Context(), request)
		if err != nil {
			return err
		}
		response.Tag = 0
		return printMessage(command, response, flags.asJSON)
	}
	return command
}
