package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
)

// confiscation holds the flags of `meridian confiscate` beside those of its ticket.
type confiscation struct {
	ticketFlags
	recipient uint64
}

// newRequest returns the transaction that takes the money and the items from account. It has no request ID.
func (c *confiscation) newRequest(account uint64) (*meridianv1.Request, error) {
	if c.recipient == 0 || c.recipient == account {
		return nil, fmt.Errorf("--to is %d, expected the receiving account, other than %d", c.recipient, account)
	}
	transaction, err := c.newTransaction(account, kindConfiscation)
	if err != nil {
		return nil, err
	}
	for _, text := range c.money {
		currency, amount, err := parseAssetAmount("--money", "CURRENCY=AMOUNT", text)
		if err != nil {
			return nil, err
		}
		transaction.Pay(account, c.recipient, currency, amount)
	}
	for _, text := range c.items {
		idText, quantityText, isPart := strings.Cut(text, "=")
		itemID, idErr := strconv.ParseUint(idText, 10, 64)
		quantity, quantityErr := strconv.ParseInt(quantityText, 10, 64)
		switch destination := (client.Destination{Account: c.recipient}); {
		case idErr != nil || itemID == 0 || isPart && (quantityErr != nil || quantity <= 0):
			return nil, fmt.Errorf("--item is %q, expected ITEM or ITEM=QUANTITY with positive integers", text)
		case isPart:
			transaction.SplitItem(account, itemID, quantity, destination)
		default:
			transaction.MoveItem(account, itemID, destination)
		}
	}
	return transaction.Request(), nil
}

// checkTicket sets the ID of request, and refuses a ticket that was applied to the account with another body.
func (c *confiscation) checkTicket(command *cobra.Command, ledger *client.Client, request *meridianv1.Request) error {
	makeKey := func(ticket ticketID) idempotency.Key {
		// No ticketID has lower case, so these request IDs differ from those of every compensation.
		seed := kindConfiscation + ":" + ticket
		return idempotency.Key{Actor: request.GetAction().Actor, Kind: kindConfiscation, MakeRequestID: seed.makeRequestID}
	}
	isRepeat, err := c.setRequestID(command, ledger, request, makeKey)
	if err != nil || isRepeat || !c.isDryRun {
		return err
	}
	if err := checkSourceAccount(command.Context(), ledger, request.GetAction()); err != nil {
		return err
	}
	return checkOverflow(command.Context(), ledger, request.GetAction(), c.recipient)
}

func newConfiscateCommand() *cobra.Command {
	var flags confiscation
	command := &cobra.Command{
		Use:   "confiscate ACCOUNT",
		Short: "Move money or items from an account to another, at most once for a ticket",
		Long: "Move money or items from an account, also a frozen one, to the account --to, in one transaction. A ticket\n" +
			"confiscates from an account at most once: a repeat prints the original result, and one with other amounts is refused.",
		Example: "  meridian confiscate 42 --to 7 --ticket SUP-1902 --money 1=2500 --item 2849934139195392001 --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	set := command.Flags()
	set.Uint64Var(&flags.recipient, "to", 0, "the account that receives the money and the items")
	set.StringArrayVar(&flags.money, "money", nil, "CURRENCY=AMOUNT to take; repeatable")
	set.StringArrayVar(&flags.items, "item", nil, "ITEM to take with its contents, or ITEM=QUANTITY for a part of a stack; repeatable")
	set.Uint32Var(&flags.reason, "reason", 0, "the reason code, which the history keeps")
	run := flags.bindCommand(command, flags.newRequest, flags.checkTicket)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if client.GetCode(err) == meridianv1.Code_CODE_ITEM_CHECKED_OUT {
			return errors.Join(err, fmt.Errorf("run `meridian revoke-lease %s`, and repeat this command", arguments[0]))
		}
		return err
	}
	return command
}
