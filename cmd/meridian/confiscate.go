package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

func parseItemParts(texts []string) (parts []tickets.ItemPart, _ error) {
	for _, text := range texts {
		idText, quantityText, isPart := strings.Cut(text, "=")
		itemID, idErr := strconv.ParseUint(idText, 10, 64)
		quantity, quantityErr := strconv.ParseInt(quantityText, 10, 64)
		if idErr != nil || itemID == 0 || isPart && (quantityErr != nil || quantity <= 0) {
			return nil, fmt.Errorf("--item is %q, expected ITEM or ITEM=QUANTITY with positive integers", text)
		}
		parts = append(parts, tickets.ItemPart{ItemID: itemID, Quantity: quantity})
	}
	return parts, nil
}

func newConfiscateCommand() *cobra.Command {
	var confiscation tickets.Confiscation
	var money, items []string
	command := &cobra.Command{
		Use:   "confiscate ACCOUNT",
		Short: "Move money or items from an account to another, at most once for a ticket",
		Long: "Move money or items from an account, also a frozen one, to the account --to, in one transaction. A ticket\n" +
			"confiscates from an account at most once: a repeat prints the original result, and one with other amounts is refused.",
		Example: "  meridian confiscate 42 --to 7 --ticket SUP-1902 --money 1=2500 --item 2849934139195392001 --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	set := command.Flags()
	set.Uint64Var(&confiscation.Recipient, "to", 0, "the account that receives the money and the items")
	set.StringArrayVar(&money, "money", nil, "CURRENCY=AMOUNT to take; repeatable")
	set.StringArrayVar(&items, "item", nil, "ITEM to take with its contents, or ITEM=QUANTITY for a part of a stack; repeatable")
	set.Uint32Var(&confiscation.Reason, "reason", 0, "the reason code, which the history keeps")
	run := bindTicketCommand(command, &confiscation.Use, func(account uint64) (*meridianv1.Request, error) {
		var moneyErr, itemErr error
		confiscation.Money, moneyErr = parseAmounts("--money", "CURRENCY=AMOUNT", money)
		confiscation.Items, itemErr = parseItemParts(items)
		if err := errors.Join(moneyErr, itemErr); err != nil {
			return nil, err
		}
		return confiscation.NewRequest(account)
	}, confiscation.Prepare)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if client.GetCode(err) == meridianv1.Code_CODE_ITEM_CHECKED_OUT {
			return errors.Join(err, fmt.Errorf("run `meridian revoke-lease %s`, and repeat this command", arguments[0]))
		}
		return err
	}
	return command
}
