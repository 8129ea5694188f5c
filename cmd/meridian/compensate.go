package main

import (
	"errors"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

func newCompensateCommand() *cobra.Command {
	var compensation tickets.Compensation
	var money, items []string
	command := &cobra.Command{
		Use:   "compensate ACCOUNT",
		Short: "Mint money or items into an account, at most once for a ticket",
		Long: "Mint money or items into an account. A ticket, whose letter case is ignored, applies to an account at most\n" +
			"once: a repeat prints the original result, and one with other amounts is refused. A ticket that was used for\n" +
			"another account is refused without --multiple-accounts.",
		Example: "  meridian compensate 42 --ticket SUP-1881 --money 1=2500 --item 587=1 --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	set := command.Flags()
	set.StringArrayVar(&money, "money", nil, "CURRENCY=AMOUNT to mint; repeatable")
	set.StringArrayVar(&items, "item", nil, "TYPE=QUANTITY of a stack to mint; repeatable")
	set.Uint32Var(&compensation.Reason, "reason", 0, "the reason code under which the audit counts the mints")
	set.BoolVar(&compensation.AllowsMultipleAccounts, "multiple-accounts", false, "apply the ticket although it was used for another account")
	command.RunE = bindTicketCommand(command, &compensation.Use, func(account uint64) (*meridianv1.Request, error) {
		var moneyErr, itemErr error
		compensation.Money, moneyErr = parseAmounts("--money", "CURRENCY=AMOUNT", money)
		compensation.Items, itemErr = parseAmounts("--item", "TYPE=QUANTITY", items)
		if err := errors.Join(moneyErr, itemErr); err != nil {
			return nil, err
		}
		return compensation.NewRequest(account)
	}, compensation.Prepare)
	return command
}
