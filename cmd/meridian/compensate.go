package main

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// compensation holds the flags of `meridian compensate`.
type compensation struct {
	ticketFlags
	allowsMultipleAccounts bool
}

// newRequest returns the transaction that mints the compensation into account. It has no request ID.
func (c *compensation) newRequest(account uint64) (*meridianv1.Request, error) {
	if account == command.ReservedAccount {
		// The compensation would have the actor and the request ID of the ticket's registration.
		return nil, fmt.Errorf("account %d is reserved and cannot be compensated", account)
	}
	transaction, err := c.newTransaction(account, kindCompensation)
	if err != nil {
		return nil, err
	}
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
func (c *compensation) checkTicket(command *cobra.Command, ledger *client.Client, request *meridianv1.Request) error {
	ctx, account := command.Context(), request.GetAction().Actor
	unregisteredAccounts, err := ensureTicketsAreRegistered(command, ledger, c.isDryRun)
	if err != nil {
		return err
	}
	findFirstAccount := func(ticket ticketID) (uint64, error) {
		_, firstAccount, err := ticket.findRegistration(ctx, ledger)
		return cmp.Or(firstAccount, unregisteredAccounts[ticket]), err
	}
	err = c.selectUsedTicket(request, listTicketIDs(c.ticket), func(ticket ticketID) (bool, error) {
		firstAccount, err := findFirstAccount(ticket)
		return firstAccount != 0, err
	})
	if err != nil {
		return err
	}
	isRepeat, err := c.setRequestID(command, ledger, request, func(ticket ticketID) idempotency.Key {
		return idempotency.Key{Actor: account, Kind: kindCompensation, MakeRequestID: ticket.makeRequestID}
	})
	if err != nil {
		return err
	}
	if c.isDryRun && !isRepeat {
		if err := checkOverflow(ctx, ledger, request.GetAction(), account); err != nil {
			return err
		}
	}
	ticket := c.getTicketID()
	var firstAccount uint64
	if c.isDryRun {
		firstAccount, err = findFirstAccount(ticket)
	} else {
		firstAccount, err = ticket.registerAccount(ctx, ledger, account)
	}
	if err != nil || isRepeat || firstAccount == 0 || firstAccount == account {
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

// checkOverflow fails if the mints and payments of action, which all go to recipient, would overflow one of its current balances.
func checkOverflow(ctx context.Context, ledger *client.Client, action *meridianv1.Action, recipient uint64) error {
	view, err := ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: recipient, Wallets: true})
	if err != nil {
		return err
	}
	balances := map[uint32]int64{}
	for _, wallet := range view.Wallets {
		balances[wallet.Currency] = wallet.Balance
	}
	for _, operation := range action.GetTransaction().Operations {
		currency, amount := operation.GetMintMoney().GetCurrency(), operation.GetMintMoney().GetAmount()
		if payment := operation.GetPay(); payment != nil {
			currency, amount = payment.Currency, payment.Amount
		}
		if amount > math.MaxInt64-balances[currency] {
			return fmt.Errorf("%v: --money %d=%d would take the balance of %d above 2^63 - 1", meridianv1.Code_CODE_OVERFLOW, currency, amount, balances[currency])
		}
		balances[currency] += amount
	}
	return nil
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
	set := command.Flags()
	set.StringArrayVar(&flags.money, "money", nil, "CURRENCY=AMOUNT to mint; repeatable")
	set.StringArrayVar(&flags.items, "item", nil, "TYPE=QUANTITY of a stack to mint; repeatable")
	set.Uint32Var(&flags.reason, "reason", 0, "the reason code under which the audit counts the mints")
	set.BoolVar(&flags.allowsMultipleAccounts, "multiple-accounts", false, "apply the ticket although it was used for another account")
	command.RunE = flags.bindCommand(command, flags.newRequest, flags.checkTicket)
	return command
}
