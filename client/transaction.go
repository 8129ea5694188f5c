package client

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// Transaction builds a general transaction. Its methods return the receiver, so calls can be chained.
type Transaction struct {
	request *meridianv1.Request
	body    *meridianv1.Transaction
}

// Destination is where an item goes. With only Account set, it is the top level of that account.
type Destination struct {
	Account uint64
	// ContainerID is an existing item of Account.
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

// MintItem creates stack at destination.
func (t *Transaction) MintItem(stack Stack, destination Destination) *Transaction {
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{
		Account: destination.Account, Type: stack.Type, Quantity: stack.Quantity, Attributes: stack.Attributes,
		ContainerId: destination.ContainerID, ContainerOperation: destination.ContainerOperation,
	}}})
}

// BurnItem destroys quantity units of a stack.
func (t *Transaction) BurnItem(account, itemID uint64, quantity int64) *Transaction {
	burn := &meridianv1.BurnItem{Account: account, ItemId: itemID, Quantity: quantity}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: burn}})
}

// BurnStack destroys a whole stack, which must contain nothing by then.
func (t *Transaction) BurnStack(account, itemID uint64) *Transaction {
	burn := &meridianv1.BurnItem{Account: account, ItemId: itemID, All: true}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: burn}})
}

// MoveItem moves an item, with everything that it contains, to destination.
func (t *Transaction) MoveItem(account, itemID uint64, destination Destination) *Transaction {
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{
		Account: account, ItemId: itemID, ToAccount: destination.Account,
		ContainerId: destination.ContainerID, ContainerOperation: destination.ContainerOperation,
	}}})
}

// SplitItem moves quantity units of a stack to a new stack at destination.
func (t *Transaction) SplitItem(account, itemID uint64, quantity int64, destination Destination) *Transaction {
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_SplitItem{SplitItem: &meridianv1.SplitItem{
		Account: account, ItemId: itemID, Quantity: quantity, ToAccount: destination.Account,
		ContainerId: destination.ContainerID, ContainerOperation: destination.ContainerOperation,
	}}})
}

// MergeItems adds the stack sourceItemID to itemID and deletes it.
func (t *Transaction) MergeItems(account, itemID, sourceItemID uint64) *Transaction {
	merge := &meridianv1.MergeItems{Account: account, ItemId: itemID, SourceItemId: sourceItemID}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MergeItems{MergeItems: merge}})
}

// SetAttributes replaces the attributes of an item.
func (t *Transaction) SetAttributes(account, itemID uint64, attributes []byte) *Transaction {
	update := &meridianv1.SetAttributes{Account: account, ItemId: itemID, Attributes: attributes}
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_SetAttributes{SetAttributes: update}})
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
