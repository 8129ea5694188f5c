package correction

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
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
		parts = append(parts, a.selectFaultyUnits(pending, burn)...)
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
	if len(parts) > maxOperationCount {
		parts = parts[:maxOperationCount]
		defer func() { b.isTruncated = true }()
	}
	b.addContentMoves(items, parts)
	for _, part := range parts {
		if b.hasRoom() {
			b.RequireItem(b.account, &meridianv1.Item{Id: part.itemID, Version: part.version}).BurnItem(b.account, part.itemID, part.quantity)
		}
	}
	return nil
}

// selectFaultyUnits distributes burn over its stacks: first what the plan lists for each, then the stacks that it does not list, and
// last the further units of the listed ones. So a stack whose quantity the operator has lowered keeps the difference.
func (a *applier) selectFaultyUnits(pending *task, burn Burn) (parts []stackBurn) {
	remaining, quantities := new(big.Int).Set(burn.Quantity.getInt()), map[ID]int64{}
	takeUnits := func(held Holding, limit int64) {
		quantity := min(limit, held.Quantity-quantities[held.ItemID])
		if remaining.IsInt64() {
			quantity = min(quantity, remaining.Int64())
		}
		if held.ItemID != 0 && quantity > 0 {
			quantities[held.ItemID] += quantity
			addInt64(remaining, -quantity)
		}
	}
	for _, held := range burn.Holdings {
		takeUnits(held, pending.listedQuantities[held.ItemID]-a.burnedQuantities[plannedStack{a.planTimestamp, uint64(held.ItemID)}])
	}
	for _, takesListed := range []bool{false, true} {
		for _, held := range burn.Holdings {
			if _, isListed := pending.listedQuantities[held.ItemID]; isListed == takesListed {
				takeUnits(held, held.Quantity)
			}
		}
	}
	for _, held := range burn.Holdings {
		if itemID := uint64(held.ItemID); quantities[held.ItemID] > 0 {
			parts = append(parts, stackBurn{itemID, a.stacks[itemID].version, quantities[held.ItemID]})
		}
	}
	return parts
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
	burnedQuantities, isDeleted := sumBurns(parts), map[uint64]bool{}
	for _, item := range items {
		isDeleted[item.Id] = burnedQuantities[item.Id] == item.Quantity
	}
	for _, item := range items {
		if isDeleted[item.ContainerId] && b.hasRoom() {
			b.MoveItem(b.account, item.Id, client.Destination{Account: b.account})
		}
	}
}
