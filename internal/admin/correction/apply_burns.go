package correction

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// stackBurn is quantity units to burn from the stack itemID, if that still has version.
type stackBurn struct {
	itemID, version uint64
	quantity        int64
}

// addBurns adds the burns and the item chargebacks of step. After a rejection, it first moves the contents of each stack that it
// may delete to the top level.
func (a *applier) addBurns(ctx context.Context, b *transactionBuilder, pending *task, step Step) error {
	var parts []stackBurn
	for _, burn := range step.Burns {
		for _, held := range a.selectFaultyUnits(pending, burn) {
			if itemID := uint64(held.ItemID); itemID != 0 {
				parts = append(parts, stackBurn{itemID, a.stacks[itemID].version, held.Quantity})
			} else if pending.failureCount == 0 {
				return errNewOrder
			}
		}
	}
	var items []*meridianv1.Item
	if pending.failureCount > 0 || len(step.ItemChargebacks) > 0 {
		for page, err := range a.ledger.ListInventory(ctx, b.account) {
			if err != nil {
				return fmt.Errorf("read the items of account %d: %w", b.account, err)
			}
			items = append(items, page.Items...)
		}
	}
	looseItems := omitUnopenedContents(items)
	for _, chargeback := range step.ItemChargebacks {
		parts = a.appendCleanUnits(parts, looseItems, chargeback)
	}
	b.addContentMoves(items, parts)
	for _, part := range parts {
		transaction := b.reserveOperation(0)
		transaction.RequireItem(b.account, &meridianv1.Item{Id: part.itemID, Version: part.version + b.countEarlierChanges(part.itemID)})
		transaction.BurnItem(b.account, part.itemID, part.quantity)
		b.recordChange(part.itemID)
	}
	return nil
}

// selectFaultyUnits distributes burn over its holdings: first what the plan lists for each, then the holdings that it does not list, and
// last the further units of the listed stacks. So a stack or an order whose quantity the operator has lowered keeps the difference.
func (a *applier) selectFaultyUnits(pending *task, burn Burn) (selected []Holding) {
	remaining, quantities := new(big.Int).Set(burn.Quantity.getInt()), make([]int64, len(burn.Holdings))
	takeUnits := func(getLimit func(held Holding, listedQuantity int64, isListed bool) int64) {
		for index, held := range burn.Holdings {
			listedQuantity, isListed := pending.listedQuantities[held.getKey()]
			quantity := max(0, min(getLimit(held, listedQuantity, isListed), held.Quantity-quantities[index]))
			if remaining.IsInt64() {
				quantity = min(quantity, remaining.Int64())
			}
			quantities[index] += quantity
			addInt64(remaining, -quantity)
		}
	}
	takeAll := func(isEligible func(held Holding, isListed bool) bool) {
		takeUnits(func(held Holding, _ int64, isListed bool) int64 {
			if isEligible(held, isListed) {
				return held.Quantity
			}
			return 0
		})
	}
	takeListed := func(isStack bool) {
		takeUnits(func(held Holding, listedQuantity int64, _ bool) int64 {
			if (held.ItemID != 0) != isStack {
				return 0
			}
			return listedQuantity - a.burnedQuantities[plannedStack{a.planTimestamp, uint64(held.ItemID)}]
		})
	}
	takeListed(true)
	takeListed(false)
	takeAll(func(held Holding, isListed bool) bool { return !isListed && held.ItemID != 0 })
	takeAll(func(_ Holding, isListed bool) bool { return !isListed })
	takeAll(func(held Holding, _ bool) bool { return held.ItemID != 0 })
	for index, held := range burn.Holdings {
		if held.Quantity = quantities[index]; held.Quantity > 0 {
			selected = append(selected, held)
		}
	}
	return selected
}

// omitUnopenedContents returns items without those in a container that is unchanged since it arrived, which may be a courier's package.
func omitUnopenedContents(items []*meridianv1.Item) []*meridianv1.Item {
	itemsByID := map[uint64]*meridianv1.Item{}
	for _, item := range items {
		itemsByID[item.Id] = item
	}
	// A change at any depth raises the contents version of every enclosing container, so the direct one decides.
	return slices.DeleteFunc(slices.Clone(items), func(item *meridianv1.Item) bool { return itemsByID[item.ContainerId].GetContentsVersion() == 1 })
}

// appendCleanUnits appends as many units of chargeback as items has. It skips a stack in which parts leaves faulty units, because a
// trace takes a correction's burn from those first.
func (a *applier) appendCleanUnits(parts []stackBurn, items []*meridianv1.Item, chargeback Restoration) []stackBurn {
	remaining, burnedQuantities := chargeback.Quantity, sumBurns(parts)
	for _, item := range items {
		traced := a.stacks[item.Id]
		if item.Type != chargeback.ItemType || !slices.Equal(item.Attributes, chargeback.Attributes) || traced != nil && traced.getFaultyQuantity() > burnedQuantities[item.Id] {
			continue
		}
		if quantity := min(remaining, item.Quantity-burnedQuantities[item.Id]); quantity > 0 {
			parts, remaining = append(parts, stackBurn{item.Id, item.Version, quantity}), remaining-quantity
		}
	}
	return parts
}

// sumBurns returns the quantity of parts for each item ID.
func sumBurns(parts []stackBurn) map[uint64]int64 {
	quantities := map[uint64]int64{}
	for _, part := range parts {
		quantities[part.itemID] += part.quantity
	}
	return quantities
}

// addContentMoves moves those of items to the top level whose container parts deletes.
func (b *transactionBuilder) addContentMoves(items []*meridianv1.Item, parts []stackBurn) {
	burnedQuantities, contents := sumBurns(parts), map[uint64][]*meridianv1.Item{}
	for _, item := range items {
		contents[item.ContainerId] = append(contents[item.ContainerId], item)
	}
	// visitItem returns the number of items that remain in item, with itself. If isMoved, that is within the limit of one transaction.
	var visitItem func(item *meridianv1.Item, isMoved bool) int
	visitItem = func(item *meridianv1.Item, isMoved bool) int {
		isDeleted, itemCount := burnedQuantities[item.Id] == item.Quantity, 1
		for _, content := range contents[item.Id] {
			contentCount := visitItem(content, isMoved || isDeleted)
			if isDeleted || isMoved && itemCount+contentCount > command.MaxTransactionItemCount {
				b.reserveOperation(contentCount).MoveItem(b.account, content.Id, client.Destination{Account: b.account})
				b.recordChange(content.Id)
			} else {
				itemCount += contentCount
			}
		}
		return itemCount
	}
	for _, item := range contents[0] {
		visitItem(item, false)
	}
}
