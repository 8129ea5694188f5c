package client

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// MintItem creates stack at destination.
func (t *Transaction) MintItem(stack Stack, destination Destination) *Transaction {
	mint := &meridianv1.MintItem{Account: destination.Account, Type: stack.Type, Quantity: stack.Quantity, Attributes: stack.Attributes}
	mint.ContainerId, mint.ContainerOperation = destination.getContainer()
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}})
}

// MintIntoStack adds units to the stack itemID, which must have their type and attributes. It is a MintItem and a
// MergeItems, so the result's CreatedItemIds includes an ID that no longer exists.
func (t *Transaction) MintIntoStack(account, itemID uint64, units Stack) *Transaction {
	t.MintItem(units, Destination{Account: account})
	return t.MergeItems(account, itemID, t.ReferToCreatedItem())
}

func (t *Transaction) addBurn(itemID uint64, burn *meridianv1.BurnItem) *Transaction {
	burn.ItemId, burn.ItemOperation = parseItemName(itemID)
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: burn}})
}

// BurnItem destroys quantity units of a stack.
func (t *Transaction) BurnItem(account, itemID uint64, quantity int64) *Transaction {
	return t.addBurn(itemID, &meridianv1.BurnItem{Account: account, Quantity: quantity})
}

// BurnStack destroys a whole stack, which must contain nothing by then.
func (t *Transaction) BurnStack(account, itemID uint64) *Transaction {
	return t.addBurn(itemID, &meridianv1.BurnItem{Account: account, All: true})
}

// BurnWithContents destroys a whole stack and everything that it contains by then.
func (t *Transaction) BurnWithContents(account, itemID uint64) *Transaction {
	return t.addBurn(itemID, &meridianv1.BurnItem{Account: account, All: true, WithContents: true})
}

// MoveItem moves an item, with everything that it contains, to destination.
func (t *Transaction) MoveItem(account, itemID uint64, destination Destination) *Transaction {
	move := &meridianv1.MoveItem{Account: account, ToAccount: destination.Account}
	move.ItemId, move.ItemOperation = parseItemName(itemID)
	move.ContainerId, move.ContainerOperation = destination.getContainer()
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: move}})
}

// SplitItem moves quantity units of a stack to a new stack at destination.
func (t *Transaction) SplitItem(account, itemID uint64, quantity int64, destination Destination) *Transaction {
	split := &meridianv1.SplitItem{Account: account, Quantity: quantity, ToAccount: destination.Account}
	split.ItemId, split.ItemOperation = parseItemName(itemID)
	split.ContainerId, split.ContainerOperation = destination.getContainer()
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_SplitItem{SplitItem: split}})
}

// MergeItems adds the stack sourceItemID to itemID and deletes it.
func (t *Transaction) MergeItems(account, itemID, sourceItemID uint64) *Transaction {
	merge := &meridianv1.MergeItems{Account: account}
	merge.ItemId, merge.ItemOperation = parseItemName(itemID)
	merge.SourceItemId, merge.SourceOperation = parseItemName(sourceItemID)
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MergeItems{MergeItems: merge}})
}

// SetAttributes replaces the attributes of an item.
func (t *Transaction) SetAttributes(account, itemID uint64, attributes []byte) *Transaction {
	update := &meridianv1.SetAttributes{Account: account, Attributes: attributes}
	update.ItemId, update.ItemOperation = parseItemName(itemID)
	return t.addOperation(&meridianv1.Operation{Body: &meridianv1.Operation_SetAttributes{SetAttributes: update}})
}
