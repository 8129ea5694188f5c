package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// ticketNamespace derives a compensation's request ID from its ticket. Changing it would let every
// earlier ticket apply again.
var ticketNamespace = uuid.MustParse("6d657269-6469-416e-8074-69636b657473")

// compensation holds the flags of `meridian compensate`.
type compensation struct {
	ticket       string
	money, items []string
	reason       uint32
}

// newRequest returns the transaction that mints the compensation into account.
func (c *compensation) newRequest(account uint64) (*pb.Request, error) {
	ticket := strings.ToUpper(strings.TrimSpace(c.ticket))
	if ticket == "" || len(c.money)+len(c.items) == 0 {
		return nil, errors.New("give --ticket, and --money or --item")
	}
	transaction := client.NewTransaction(client.Party{Account: account}, "compensation").SetReason(c.reason).SetMetadata([]byte(ticket))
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
	request, requestID := transaction.Request(), uuid.NewSHA1(ticketNamespace, []byte(ticket))
	request.GetAction().RequestId = requestID[:]
	return request, nil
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
	var isDryRun, asJSON bool
	command := &cobra.Command{
		Use:   "compensate ACCOUNT",
		Short: "Mint money or items into an account, at most once for a ticket",
		Long: "Mint money or items into an account. A ticket, whose letter case is ignored, applies to an account at most\n" +
			"once: a repeat prints the original result, and one with other amounts is refused.",
		Example: "  meridian compensate 42 --ticket SUP-1881 --money 1=2500 --item 587=1 --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	connection, set := addConnectionFlags(command), command.Flags()
	set.StringVar(&flags.ticket, "ticket", "", "the support ticket's ID")
	set.StringArrayVar(&flags.money, "money", nil, "CURRENCY=AMOUNT to mint; repeatable")
	set.StringArrayVar(&flags.items, "item", nil, "TYPE=QUANTITY of a stack to mint; repeatable")
	set.Uint32Var(&flags.reason, "reason", 0, "the reason code under which the audit counts the mints")
	set.BoolVar(&isDryRun, "dry-run", false, "print the action and the ticket's earlier use, and change nothing")
	set.BoolVar(&asJSON, "json", false, "print the result as JSON")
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
		action := request.GetAction()
		lookup := &pb.GetTransaction{Actor: action.Actor, RequestId: action.RequestId}
		earlier, err := ledger.Call(command.Context(), &pb.Request{Body: &pb.Request_GetTransaction{GetTransaction: lookup}})
		switch {
		case err == nil:
			fmt.Fprintf(command.ErrOrStderr(), "Ticket %q was used for account %d before, by %q. Nothing more is minted.\n",
				flags.ticket, action.Actor, earlier.Transaction.Operator)
		case client.GetCode(err) != pb.Code_CODE_NOT_FOUND:
			return err
		}
		if isDryRun {
			fmt.Fprintln(command.ErrOrStderr(), "Dry run: nothing was changed.")
			return printMessage(command, action, asJSON)
		}
		response, err := ledger.Call(command.Context(), request)
		if err != nil {
			return err
		}
		response.Tag = 0
		return printMessage(command, response, asJSON)
	}
	return command
}
