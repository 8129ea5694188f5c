package checker

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// This file has the rules by which an operation depends on the earlier ones of its transaction.

// itemName is an operation that names an item by its ID or by the operation that creates it.
type itemName interface {
	GetItemId() uint64
	GetItemOperation() uint32
}

// mergeSource is the itemName of a merge's source.
type mergeSource struct{ merge *meridianv1.MergeItems }

func (m mergeSource) GetItemId() uint64        { return m.merge.SourceItemId } //nolint:revive // The generated code's name.
func (m mergeSource) GetItemOperation() uint32 { return m.merge.SourceOperation }

func (e *execution) resolveID(id uint64, operationNumber uint32) uint64 {
	if index := int(operationNumber); index >= 1 && index <= len(e.createdIDs) {
		return e.createdIDs[index-1]
	}
	return id
}

func (e *execution) markShipped(id uint64) {
	if e.shippedIDs == nil {
		e.shippedIDs = set[uint64]{}
	}
	e.shippedIDs.add(id)
}

// checkNameable requires that the item id has not changed accounts in this transaction, and that it was in the
// account before, unless operationNumber names it.
func (e *execution) checkNameable(id uint64, operationNumber uint32) bool {
	if e.shippedIDs.contains(id) || operationNumber == 0 && e.account.getItems().find(id) == nil {
		e.fail(meridianv1.Code_CODE_ITEM_NOT_OWNED, id)
		return false
	}
	return true
}

func (e *execution) takeNamedSubject(name itemName) (subject item, found bool) {
	id := e.resolveID(name.GetItemId(), name.GetItemOperation())
	if !e.checkNameable(id, name.GetItemOperation()) {
		return item{}, false
	}
	return e.takeSubject(id)
}

// burnContents destroys everything inside container.
func (e *execution) burnContents(container uint64, depth int) {
	for _, id := range e.items.listContents(container) {
		if e.shippedIDs.contains(id) {
			e.fail(meridianv1.Code_CODE_CONTAINER_NOT_EMPTY, container)
		} else if content, found := e.takeSubject(id); found && depth < maxDepth {
			e.burnContents(id, depth+1)
			content.version = 0
			e.items.remove(id)
			e.expectItem(content, change{effectType: itemBurned, quantity: content.quantity})
		}
	}
}

// executeBurnUpTo runs the burn whose amount is at resultIndex of ActionResult.burned_amounts.
func (e *execution) executeBurnUpTo(burn *meridianv1.BurnMoney, resultIndex int) {
	e.isUsed = true
	balance := e.walletChanges.getChange(burn.Currency).add(e.account.getBalance(burn.Currency))
	amount := max(0, min(burn.Amount, balance.saturate()))
	if amount > 0 {
		e.expectMoney(moneyBurned, 0, burn.Currency, amount)
	}
	if record := e.step.record; record != nil {
		if amounts := record.Result.GetBurnedAmounts(); resultIndex >= len(amounts) || amounts[resultIndex] != amount {
			e.fail(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, uint64(burn.Currency))
		}
	}
}
