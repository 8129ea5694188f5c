package client

import (
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// referencePrefix is the upper half of each result of ReferToCreatedItem, and of no item ID.
const referencePrefix = 0xC000_0000

// Transaction builds a general transaction. Its methods return the receiver, so calls can be chained.
// Operations apply in the order of the calls. Change an item before you move it to another account.
type Transaction struct {
	request *meridianv1.Request
	body    *meridianv1.Transaction
}

// Destination is where an item goes. With only Account set, it is the top level of that account.
type Destination struct {
	Account uint64
	// ContainerID is an existing item of Account, or a result of ReferToCreatedItem.
	ContainerID uint64
	// ContainerOperation is the 1-based index of the MintItem that creates the container.
	ContainerOperation uint32
}

// Stack describes an item to mint.
type Stack struct {
	Type       uint32
	Quantity   int64
	Attributes []byte
}

// NewTransaction starts a transaction of kind, sent by actor.
func NewTransaction(actor Party, kind string) *Transaction {
	body := &meridianv1.Transaction{Kind: kind}
	return &Transaction{body: body, request: NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: body}})}
}

// Request returns the request. Each call returns the same one, so a second Submit of it is a retry.
func (t *Transaction) Request() *meridianv1.Request { return t.request }

// OperationCount returns the number of operations, which is the 1-based index of the latest one.
func (t *Transaction) OperationCount() uint32 { return uint32(len(t.body.Operations)) }

// ReferToCreatedItem returns a value that stands for the item that the latest operation creates: a MintItem, or
// a SplitItem inside one account. The later operations of this transaction accept it as an item ID.
func (t *Transaction) ReferToCreatedItem() uint64 {
	return referencePrefix<<32 | uint64(t.OperationCount())
}

// parseItemName returns the fields by which an operation names an item ID or a result of ReferToCreatedItem.
func parseItemName(name uint64) (itemID uint64, operation uint32) {
	if name>>32 == referencePrefix {
		return 0, uint32(name)
	}
	return name, 0
}

func (d Destination) getContainer() (containerID uint64, operation uint32) {
	if d.ContainerOperation != 0 {
		return d.ContainerID, d.ContainerOperation
	}
	return parseItemName(d.ContainerID)
}

// DrawOn lets an instance's transaction use the shared account without its lease, if SetDrawLocations has allowed
// the session's location to. It has no effect for a service.
func (t *Transaction) DrawOn(account uint64) *Transaction {
	if !slices.Contains(t.body.SharedAccounts, account) {
		t.body.SharedAccounts = append(t.body.SharedAccounts, account)
	}
	return t
}

// SetDrawLocations replaces the locations whose instances may draw on account. Only a service or an operator may send it.
func (t *Transaction) SetDrawLocations(account uint64, locations ...*meridianv1.LocationRange) *Transaction {
	set := &meridianv1.SetDrawLocations{Account: account, Locations: locations}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_SetDrawLocations{SetDrawLocations: set}})
}

// AddParty names the lease of party, if it has one.
func (t *Transaction) AddParty(party Party) *Transaction {
	addLease(t.request.GetAction(), party)
	return t
}

// SetReason sets the reason code under which mints and burns are counted.
func (t *Transaction) SetReason(reason uint32) *Transaction {
	t.body.Reason = reason
	return t
}

// SetMetadata sets bytes that the history keeps with the transaction.
func (t *Transaction) SetMetadata(metadata []byte) *Transaction {
	t.body.Metadata = metadata
	return t
}

// AddRelatedAccounts indexes the transaction under accounts that it does not change.
func (t *Transaction) AddRelatedAccounts(accounts ...uint64) *Transaction {
	t.body.RelatedAccounts = append(t.body.RelatedAccounts, accounts...)
	return t
}

func (t *Transaction) addOperation(operation *meridianv1.Operation) *Transaction {
	t.body.Operations = append(t.body.Operations, operation)
	return t
}

// MintMoney creates amount in a wallet.
func (t *Transaction) MintMoney(account uint64, currency uint32, amount int64) *Transaction {
	mint := &meridianv1.MintMoney{Account: account, Currency: currency, Amount: amount}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MintMoney{MintMoney: mint}})
}

// BurnMoney destroys amount from a wallet.
func (t *Transaction) BurnMoney(account uint64, currency uint32, amount int64) *Transaction {
	burn := &meridianv1.BurnMoney{Account: account, Currency: currency, Amount: amount}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_BurnMoney{BurnMoney: burn}})
}

// BurnMoneyUpTo destroys as much of maxAmount as the wallet has. The result's BurnedAmounts says how much that was.
func (t *Transaction) BurnMoneyUpTo(account uint64, currency uint32, maxAmount int64) *Transaction {
	burn := &meridianv1.BurnMoney{Account: account, Currency: currency, Amount: maxAmount, UpTo: true}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_BurnMoney{BurnMoney: burn}})
}

// Pay moves amount from account to toAccount.
func (t *Transaction) Pay(account, toAccount uint64, currency uint32, amount int64) *Transaction {
	payment := &meridianv1.Pay{Account: account, ToAccount: toAccount, Currency: currency, Amount: amount}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_Pay{Pay: payment}})
}

// SetClaim records holder under key in account. Holder 0 clears the claim.
func (t *Transaction) SetClaim(account, key, holder uint64) *Transaction {
	claim := &meridianv1.SetClaim{Account: account, Key: key, Holder: holder}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_SetClaim{SetClaim: claim}})
}

// RequireItem requires that account owns item, with its Version and Quantity where they are not 0.
func (t *Transaction) RequireItem(account uint64, item *meridianv1.Item) *Transaction {
	t.addItemPrecondition(account, item)
	return t
}

// RequireItemAndContents is RequireItem, and also requires that nothing inside item has changed, at any
// depth, since it was read. It checks the contents only if Version and ContentsVersion are not 0, as in
// every item that a read returns.
func (t *Transaction) RequireItemAndContents(account uint64, item *meridianv1.Item) *Transaction {
	if condition := t.addItemPrecondition(account, item); item.Version != 0 && item.ContentsVersion != 0 {
		condition.ContentsVersion = new(item.ContentsVersion)
	}
	return t
}

// RequireEmptyItem is RequireItem, and also rejects the transaction with code 409 if the item contains another.
func (t *Transaction) RequireEmptyItem(account uint64, item *meridianv1.Item) *Transaction {
	t.addItemPrecondition(account, item).IsEmpty = true
	return t
}

func (t *Transaction) addItemPrecondition(account uint64, item *meridianv1.Item) *meridianv1.ItemPrecondition {
	condition := &meridianv1.ItemPrecondition{Account: account, ItemId: item.Id}
	if item.Version != 0 {
		condition.Version = new(item.Version)
	}
	if item.Quantity != 0 {
		condition.Quantity = new(item.Quantity)
	}
	t.body.Preconditions = append(t.body.Preconditions, &meridianv1.Precondition{Body: &meridianv1.Precondition_Item{Item: condition}})
	return condition
}

// RequireClaim requires that key in account has holder, or no holder if it is 0.
func (t *Transaction) RequireClaim(account, key, holder uint64) *Transaction {
	condition := &meridianv1.ClaimPrecondition{Account: account, Key: key, Holder: holder}
	t.body.Preconditions = append(t.body.Preconditions, &meridianv1.Precondition{Body: &meridianv1.Precondition_Claim{Claim: condition}})
	return t
}

// RequireTime requires that the transaction commits at or after start, and before end, by the cluster's time.
// A zero time is no bound.
func (t *Transaction) RequireTime(start, end time.Time) *Transaction {
	if start.IsZero() && end.IsZero() {
		return t
	}
	condition := &meridianv1.TimePrecondition{StartTime: encodeTimeBound(start), EndTime: encodeTimeBound(end)}
	t.body.Preconditions = append(t.body.Preconditions, &meridianv1.Precondition{Body: &meridianv1.Precondition_Time{Time: condition}})
	return t
}

// encodeTimeBound returns 0 for the zero time. Sub saturates where UnixNano would overflow, from the year 2262.
func encodeTimeBound(bound time.Time) int64 {
	if bound.IsZero() {
		return 0
	}
	return max(1, int64(bound.Sub(time.Unix(0, 0))))
}
