package economy

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A settlement delivers the goods of several orders as one stack, which may exceed the catalog's max_stack, and must not be refused.
// It therefore splits that stack, with the ordinary effects, so that the provenance and the audit need no further rule.

// maxDeliveryStackCount bounds the stacks of one delivery. Only orders from before a lower max_stack need more, or this many
// orders of one account. Such a delivery stays whole, as does one that would take a settlement above command.MaxTransactionItemCount.
const maxDeliveryStackCount = 1000

// planDeliveryStacks returns the size of the stacks into which the goods of the operation settle are split, or 0. The vote
// decides that, because the catalog may change before the commit.
func (v *evaluator) planDeliveryStacks(settle *command.Operation) (maxStack uint64) {
	if v.economy.rules == nil || settle.Key == 0 {
		return 0
	}
	maxStack = uint64(v.economy.rules.FindItemRule(settle.BookID().Commodity()).MaxStack)
	splitCount := (settle.Key - 1) / maxStack
	if splitCount == 0 || splitCount >= maxDeliveryStackCount || v.visitedItemCount+int(splitCount) > command.MaxTransactionItemCount {
		return 0
	}
	v.visitedItemCount += int(splitCount)
	return maxStack
}

// splitDelivery splits stacks of maxStack units off delivered, which is not yet in the account, until it has no more than that.
func (m *committer) splitDelivery(local *leg, delivered *Item, maxStack int64) {
	for delivered.Quantity > maxStack {
		part := Item{ID: m.economy.assignItemID(local.accountID), Container: delivered.Container, Version: 1, Quantity: maxStack, Type: delivered.Type}
		delivered.Quantity -= maxStack
		split := m.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT, local, &Item{ID: delivered.ID, Version: 1, Quantity: maxStack, Type: part.Type})
		split.Counterparty, split.RelatedItemId = local.accountID, part.ID
		created := m.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED, local, &part)
		created.Counterparty, created.RelatedItemId = local.accountID, delivered.ID
		local.account.receiveItem(&part, part.Container, local.isLeased)
		m.economy.supply.addItemID(part.ID)
	}
}
