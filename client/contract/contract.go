// Package contract builds the transactions of three contracts between players: an item exchange, a courier
// contract and an industry job. The players need not be online together or at one location.
//
// A contract is an item in a shared account, the Escrow. Its attributes hold its terms, and it contains its goods, so the
// game needs no other store. Each step requires the item unchanged since it was read, and the last step burns it.
// Of two steps that race, one is therefore rejected, with code 403 or 406.
package contract

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// ErrNotFound reports that an escrow has no such contract of the expected kind. It may have ended.
var ErrNotFound = errors.New("contract not found")

// Escrow is an account that holds contracts and their money. A service must first let the game's locations draw on
// it, with client.Transaction.SetDrawLocations. No instance may check it out.
type Escrow struct {
	Account uint64
	// ContractType is an item type that the game uses for nothing else, so that no player can deposit a forged contract.
	ContractType uint32
}

// Terms is what a contract stores. Its JSON must fit the 1 KiB of an item's attributes.
type Terms interface {
	Exchange | Courier | Job
	getKind() string
}

// Contract is an open contract, as it was read. Every step follows the terms that Item stores, so Terms is only for display.
type Contract[T Terms] struct {
	Escrow Escrow
	Item   *meridianv1.Item
	// Contents lists the items directly in Item.
	Contents []*meridianv1.Item
	Terms    T
}

type storedTerms[T Terms] struct {
	Kind  string
	Terms T
}

func encodeTerms[T Terms](terms T) ([]byte, error) {
	return json.Marshal(storedTerms[T]{terms.getKind(), terms})
}

// decodeTerms returns false unless item stores terms of the type T.
func decodeTerms[T Terms](item *meridianv1.Item) (T, bool) {
	var stored storedTerms[T]
	isValid := json.Unmarshal(item.GetAttributes(), &stored) == nil && stored.Kind == stored.Terms.getKind()
	return stored.Terms, isValid
}

// Read returns the contract contractID, which is the first created item of the transaction that offered it. It blocks.
// To list an escrow's contracts, filter client.Client.ListItems by its ContractType.
func Read[T Terms](ctx context.Context, ledger *client.Client, escrow Escrow, contractID uint64) (*Contract[T], error) {
	view, err := ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: escrow.Account, ItemIds: []uint64{contractID}})
	if err != nil {
		return nil, err
	}
	open, isValid := &Contract[T]{Escrow: escrow}, false
	if len(view.Items) > 0 && view.Items[0].Type == escrow.ContractType {
		open.Item = view.Items[0]
		open.Terms, isValid = decodeTerms[T](open.Item)
	}
	if !isValid {
		return nil, fmt.Errorf("%w: item %d is no %s contract of account %d", ErrNotFound, contractID, open.Terms.getKind(), escrow.Account)
	}
	// If the contents change after the first read, the next step is rejected.
	for page, err := range ledger.ListItems(ctx, escrow.Account, client.ItemFilter{ContainerID: &contractID}) {
		if err != nil {
			return nil, err
		}
		open.Contents = append(open.Contents, page.Items...)
	}
	return open, nil
}

// addContract makes transaction mint a contract in escrow and move the issuer's goods into it. It returns the inside of the contract.
func addContract[T Terms](transaction *client.Transaction, escrow Escrow, terms T, issuer uint64, goods []*meridianv1.Item) (client.Destination, error) {
	inside, err := mintContract(transaction, escrow, terms)
	addGoods(transaction, issuer, goods, inside)
	return inside, err
}

// mintContract is addContract without goods.
func mintContract[T Terms](transaction *client.Transaction, escrow Escrow, terms T) (client.Destination, error) {
	attributes, err := encodeTerms(terms)
	transaction.MintItem(client.Stack{Type: escrow.ContractType, Quantity: 1, Attributes: attributes}, client.Destination{Account: escrow.Account})
	return client.Destination{Account: escrow.Account, ContainerID: transaction.ReferToCreatedItem()}, err
}

func addGoods(transaction *client.Transaction, issuer uint64, goods []*meridianv1.Item, inside client.Destination) {
	for _, item := range goods {
		transaction.RequireItemAndContents(issuer, item).MoveItem(issuer, item.Id, inside)
	}
}

// getStoredTerms returns the terms of every step. If Item has none, beginStep makes the ledger refuse the step.
func (c *Contract[T]) getStoredTerms() T {
	terms, _ := decodeTerms[T](c.Item)
	return terms
}

// beginStep starts a transaction that requires the contract unchanged.
func (c *Contract[T]) beginStep(actor client.Party, step string) *client.Transaction {
	transaction := client.NewTransaction(actor, c.Terms.getKind()+"_"+step).DrawOn(c.Escrow.Account).RequireItemAndContents(c.Escrow.Account, c.Item)
	if _, isValid := decodeTerms[T](c.Item); !isValid {
		// No item has the ID 0.
		transaction.RequireItem(c.Escrow.Account, &meridianv1.Item{})
	}
	return transaction
}

// endContract makes transaction give the contents to recipient and burn the contract.
func (c *Contract[T]) endContract(transaction *client.Transaction, recipient uint64) *client.Transaction {
	for _, item := range c.Contents {
		transaction.MoveItem(c.Escrow.Account, item.Id, client.Destination{Account: recipient})
	}
	return transaction.BurnStack(c.Escrow.Account, c.Item.Id)
}

// addPayments adds a payment for each of amounts that is not 0, unless payer is the payee. The ledger adds them up without overflow.
func addPayments(transaction *client.Transaction, payer, payee uint64, currency uint32, amounts ...int64) *client.Transaction {
	for _, amount := range amounts {
		if amount != 0 && payer != payee {
			transaction.Pay(payer, payee, currency, amount)
		}
	}
	return transaction
}

func countPayments(amounts ...int64) int {
	return len(slices.DeleteFunc(amounts, func(amount int64) bool { return amount == 0 }))
}

// requireStepSize rejects, when a contract is offered, a later step that would have too many operations.
func requireStepSize(step string, operationCount int) error {
	if operationCount > meridianv1.MaxOperationCount {
		return fmt.Errorf("the contract's %s would have %d operations, expected at most %d", step, operationCount, meridianv1.MaxOperationCount)
	}
	return nil
}

// requireNonNegative rejects, when a contract is offered, an amount that only a later step would use.
func requireNonNegative(name string, amount int64, currency uint32) error {
	if amount < 0 || amount > 0 && currency == 0 {
		return fmt.Errorf("%s is %d in currency %d, expected 0, or a positive amount and a currency", name, amount, currency)
	}
	return nil
}

// requireStacks rejects stacks that a later step could not use.
func requireStacks(name string, stacks []client.Stack) error {
	for index, stack := range stacks {
		if stack.Type == 0 || stack.Quantity <= 0 {
			return fmt.Errorf("%s[%d] has type %d and quantity %d, expected positive values", name, index, stack.Type, stack.Quantity)
		}
	}
	return nil
}
