package tickets

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
)

// Confiscation moves money and items from an account to Recipient.
type Confiscation struct {
	Use
	Recipient uint64
	Money     []Amount
	Items     []ItemPart
}

// ItemPart is Quantity units of a stack, or with 0 the whole item and its contents.
type ItemPart struct {
	ItemID   uint64
	Quantity int64
}

// NewRequest returns the transaction that takes the money and the items from account. It has no request ID.
func (c *Confiscation) NewRequest(account uint64) (*meridianv1.Request, error) {
	if c.Recipient == 0 || c.Recipient == account {
		return nil, fmt.Errorf("--to is %d, expected the receiving account, other than %d", c.Recipient, account)
	}
	transaction, err := c.newTransaction(account, kindConfiscation, len(c.Money)+len(c.Items))
	if err != nil {
		return nil, err
	}
	for _, money := range c.Money {
		transaction.Pay(account, c.Recipient, money.Asset, money.Amount)
	}
	for _, part := range c.Items {
		if destination := (client.Destination{Account: c.Recipient}); part.Quantity == 0 {
			transaction.MoveItem(account, part.ItemID, destination)
		} else {
			transaction.SplitItem(account, part.ItemID, part.Quantity, destination)
		}
	}
	return transaction.Request(), c.validateRequest(transaction.Request())
}

// Prepare sets the ID of request, and refuses a ticket that was applied to the account with another body.
func (c *Confiscation) Prepare(ctx context.Context, ledger *client.Client, request *meridianv1.Request) error {
	makeKey := func(ticket ID) idempotency.Key {
		// No ID has lower case, so these request IDs differ from those of every compensation.
		seed := kindConfiscation + ":" + ticket
		return idempotency.Key{Actor: request.GetAction().Actor, Kind: kindConfiscation, MakeRequestID: seed.MakeRequestID}
	}
	isRepeat, err := c.setRequestID(ctx, ledger, request, makeKey)
	if err != nil || isRepeat || !c.IsDryRun {
		return err
	}
	if err := checkSourceAccount(ctx, ledger, request.GetAction()); err != nil {
		return err
	}
	return checkOverflow(ctx, ledger, request.GetAction(), c.Recipient)
}
