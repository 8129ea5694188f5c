package economy

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// A filtered page examines at most minExaminedItemCount items, plus examinedItemsPerResult for each that it may return.
const (
	minExaminedItemCount   = 256
	examinedItemsPerResult = 8
)

// addMatchingItemsToView adds a page of an OperationReadInventory that has a filter.
func (a account) addMatchingItemsToView(operation *command.Operation, isLeaseLive bool, view *meridianv1.AccountView) {
	view.ItemCount, view.Version = a.itemCount, a.inventoryVersion
	afterItemID, hasContainer, itemLimit := operation.Item, operation.Key != 0, int(operation.Amount)
	// No item has an ID with placeholderBit, and the index has other entries under such keys.
	if afterItemID == math.MaxUint64 || operation.Container&placeholderBit != 0 {
		return
	}
	remainingCount := minExaminedItemCount + examinedItemsPerResult*itemLimit
	examineItem := func(cursor paged.Cursor) bool {
		key := cursor.Key()
		isMatch := (operation.Asset == 0 || cursor.Type() == operation.Asset) && (!hasContainer || key.Low == operation.Container)
		if remainingCount == 0 || isMatch && len(view.Items) == itemLimit {
			view.HasMoreItems, view.NextAfterItemId = true, key.High-1
			return false
		}
		if remainingCount--; isMatch {
			a.addItemToView(cursor, isLeaseLive, view)
		}
		return a.economy.meter.Charge(work.ExaminedRow)
	}
	if operation.Container == 0 || !a.hasLinks {
		a.getItems().Ascend(paged.Key{High: afterItemID + 1}, paged.Key{High: math.MaxUint64}, examineItem)
		return
	}
	first, last := paged.Key{High: operation.Container, Low: afterItemID + 1}, paged.Key{High: operation.Container, Low: math.MaxUint64}
	a.getIndex().Ascend(first, last, func(link paged.Cursor) bool { return examineItem(a.mustFindItem(link.Key().Low)) })
}
