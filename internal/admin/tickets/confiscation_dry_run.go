package tickets

import (
	"context"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// sourceAccount is a copy of the account that a confiscation takes from, on which a dry run applies the operations.
type sourceAccount struct {
	balances map[uint32]int64
	items    map[uint64]sourceItem
	// contents has the IDs of the items directly in each container. It keeps those that were removed from items.
	contents       map[uint64][]uint64
	movedItemCount int
}

type sourceItem struct {
	quantity     int64
	isCheckedOut bool
}

// checkSourceAccount returns the rejection that the confiscation action would get for the present state of its actor's account.
func checkSourceAccount(ctx context.Context, ledger *client.Client, action *meridianv1.Action) error {
	source, err := readSourceAccount(ctx, ledger, action)
	if err != nil {
		return err
	}
	for _, operation := range action.GetTransaction().Operations {
		if move := operation.GetMoveItem(); move != nil {
			err = source.moveItem(move.ItemId)
		} else if split := operation.GetSplitItem(); split != nil {
			err = source.splitItem(split.ItemId, split.Quantity)
		}
		if err != nil {
			return err
		}
	}
	// The ledger checks the wallets after the items.
	for _, operation := range action.GetTransaction().Operations {
		currency, amount := operation.GetPay().GetCurrency(), operation.GetPay().GetAmount()
		if amount > source.balances[currency] {
			return newRejection(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, "--money %d=%d exceeds the remaining balance of %d", currency, amount, source.balances[currency])
		}
		source.balances[currency] -= amount
	}
	return nil
}

// readSourceAccount reads the wallets of the actor of action, and its items if action takes any.
func readSourceAccount(ctx context.Context, ledger *client.Client, action *meridianv1.Action) (*sourceAccount, error) {
	source := &sourceAccount{balances: map[uint32]int64{}, items: map[uint64]sourceItem{}, contents: map[uint64][]uint64{}}
	view, err := ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: action.Actor, Wallets: true})
	if err != nil {
		return nil, err
	}
	for _, wallet := range view.Wallets {
		source.balances[wallet.Currency] = wallet.Balance
	}
	if !slices.ContainsFunc(action.GetTransaction().Operations, func(operation *meridianv1.Operation) bool { return operation.GetPay() == nil }) {
		return source, nil
	}
	for page, err := range ledger.ListInventory(ctx, action.Actor) {
		if err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			source.items[item.Id] = sourceItem{item.Quantity, item.CheckedOut}
			source.contents[item.ContainerId] = append(source.contents[item.ContainerId], item.Id)
		}
	}
	return source, nil
}

// takeItem returns the item itemID, and counts it, or the new stack of its split, against the limit of a transaction.
func (s *sourceAccount) takeItem(itemID uint64) (sourceItem, error) {
	item, isOwned := s.items[itemID]
	switch s.movedItemCount++; {
	case !isOwned:
		return item, newRejection(meridianv1.Code_CODE_ITEM_NOT_OWNED, "item %d is not in the account, or an earlier --item takes it", itemID)
	case item.isCheckedOut:
		return item, newRejection(meridianv1.Code_CODE_ITEM_CHECKED_OUT, "item %d is checked out", itemID)
	case s.movedItemCount > command.MaxTransactionItemCount:
		return item, newRejection(meridianv1.Code_CODE_CAPACITY_EXCEEDED, "the confiscation moves more than %d items, contents included", command.MaxTransactionItemCount)
	}
	return item, nil
}

// moveItem removes the item itemID and its contents.
func (s *sourceAccount) moveItem(itemID uint64) error {
	_, err := s.takeItem(itemID)
	delete(s.items, itemID)
	for _, childID := range s.contents[itemID] {
		if _, isOwned := s.items[childID]; isOwned && err == nil {
			err = s.moveItem(childID)
		}
	}
	return err
}

func (s *sourceAccount) splitItem(itemID uint64, quantity int64) error {
	item, err := s.takeItem(itemID)
	if err != nil {
		return err
	}
	if quantity >= item.quantity {
		return newRejection(meridianv1.Code_CODE_INSUFFICIENT_QUANTITY, "item %d has quantity %d, expected more than %d", itemID, item.quantity, quantity)
	}
	s.items[itemID] = sourceItem{quantity: item.quantity - quantity}
	return nil
}

func newRejection(code meridianv1.Code, format string, arguments ...any) error {
	return &client.Error{Outcome: client.OutcomeRejected, Detail: &meridianv1.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}}
}
