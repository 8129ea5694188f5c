package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

// bindTicketCommand adds the flags of use to command, whose argument is the account, and returns its RunE.
func bindTicketCommand(command *cobra.Command, use *tickets.Use, newRequest func(account uint64) (*meridianv1.Request, error),
	prepare func(context.Context, *client.Client, *meridianv1.Request) error,
) func(*cobra.Command, []string) error {
	connection, set := addConnectionFlags(command), command.Flags()
	set.StringVar(&use.Ticket, "ticket", "", "the support ticket's ID")
	set.BoolVar(&use.IsDryRun, "dry-run", false, "print the action and the ticket's earlier use, and change nothing")
	asJSON := set.Bool("json", false, "print the result as JSON")
	return func(command *cobra.Command, arguments []string) error {
		parser := &argumentParser{remaining: arguments}
		request, err := newRequest(parser.takeAccount())
		if err = errors.Join(parser.err, err); err != nil {
			return err
		}
		use.Log = command.ErrOrStderr()
		ledger, err := connection.dialLedger(command.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		if err := prepare(command.Context(), ledger, request); err != nil {
			return err
		}
		if use.IsDryRun {
			fmt.Fprintln(command.ErrOrStderr(), "Dry run: nothing was changed.")
			return printMessage(command, request.GetAction(), *asJSON)
		}
		response, err := ledger.Call(command.Context(), request)
		if err != nil {
			return err
		}
		response.Tag = 0
		return printMessage(command, response, *asJSON)
	}
}

func parseAmounts(flag, format string, texts []string) (amounts []tickets.Amount, _ error) {
	for _, text := range texts {
		assetText, amountText, _ := strings.Cut(text, "=")
		asset, assetErr := strconv.ParseUint(assetText, 10, 32)
		amount, amountErr := strconv.ParseInt(amountText, 10, 64)
		if assetErr != nil || amountErr != nil || asset == 0 || amount <= 0 {
			return nil, fmt.Errorf("%s is %q, expected %s with two positive integers", flag, text, format)
		}
		amounts = append(amounts, tickets.Amount{Asset: uint32(asset), Amount: amount})
	}
	return amounts, nil
}
