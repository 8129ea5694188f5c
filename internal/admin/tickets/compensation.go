package tickets

import (
	"cmp"
	"context"
	"fmt"
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Compensation mints money and stacks into an account.
type Compensation struct {
	Use
	Money, Items           []Amount
	AllowsMultipleAccounts bool
}

// NewRequest returns the transaction that mints the compensation into account. It has no request ID.
func (c *Compensation) NewRequest(account uint64) (*meridianv1.Request, error) {
	if account == command.ReservedAccount {
		// The compensation would have the actor and the request ID of the ticket's registration.
		return nil, fmt.Errorf("account %d is reserved and cannot be compensated", account)
	}
	transaction, err := c.newTransaction(account, kindCompensation, len(c.Money)+len(c.Items))
	if err != nil {
		return nil, err
	}
	for _, money := range c.Money {
		transaction.MintMoney(account, money.Asset, money.Amount)
	}
	for _, stack := range c.Items {
		transaction.MintItem(client.Stack{Type: stack.Asset, Quantity: stack.Amount}, client.Destination{Account: account})
	}
	return transaction.Request(), c.validateRequest(transaction.Request())
}

// Prepare sets the ID of request, and refuses a ticket that belongs to another account or was applied with
// other amounts. Unless this is a dry run, it binds a new ticket to the account, or records the declaration for a further one.
func (c *Compensation) Prepare(ctx context.Context, ledger *client.Client, request *meridianv1.Request) error {
	account := request.GetAction().Actor
	unregisteredAccounts, err := ensureTicketsAreRegistered(ctx, ledger, c.IsDryRun, c.Log)
	if err != nil {
		return err
	}
	findFirstAccount := func(ticket ID) (uint64, error) {
		_, firstAccount, err := ticket.findRegistration(ctx, ledger)
		return cmp.Or(firstAccount, unregisteredAccounts[ticket]), err
	}
	err = c.selectUsedTicket(request, listTicketIDs(c.Ticket), func(ticket ID) (bool, error) {
		firstAccount, err := findFirstAccount(ticket)
		return firstAccount != 0, err
	})
	if err != nil {
		return err
	}
	isRepeat, err := c.setRequestID(ctx, ledger, request, func(ticket ID) idempotency.Key {
		return idempotency.Key{Actor: account, Kind: kindCompensation, MakeRequestID: ticket.MakeRequestID}
	})
	if err != nil {
		return err
	}
	if c.IsDryRun && !isRepeat {
		if err := checkOverflow(ctx, ledger, request.GetAction(), account); err != nil {
			return err
		}
	}
	ticket := c.getTicketID()
	var firstAccount uint64
	if c.IsDryRun {
		firstAccount, err = findFirstAccount(ticket)
	} else {
		firstAccount, err = ticket.RegisterAccount(ctx, ledger, account)
	}
	if err != nil || isRepeat || firstAccount == 0 || firstAccount == account {
		return err
	}
	if !c.AllowsMultipleAccounts {
		return fmt.Errorf("ticket %q belongs to account %d; give --multiple-accounts if it is also for account %d", c.Ticket, firstAccount, account)
	}
	fmt.Fprintf(c.Log, "Ticket %q was first used for account %d.\n", c.Ticket, firstAccount)
	if !c.IsDryRun {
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
