package query

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// The trim functions reduce a record to what concerns one subject, and report whether anything is left.

func trimToAccount(record *meridianv1.TransactionRecord, account uint64) bool {
	if record.Actor != account {
		history.ClearActorFields(record)
	}
	return history.KeepEffects(record, func(found *meridianv1.Effect) bool { return found.Account == account && !effect.IsOnBook(found.Type) }) ||
		record.Result != nil
}

func trimToBook(record *meridianv1.TransactionRecord, book command.BookID) bool {
	history.ClearActorFields(record)
	return history.KeepEffects(record, func(found *meridianv1.Effect) bool {
		return command.GetBookID(found) == book && effect.IsOnBook(found.Type)
	})
}

// trimToPurchases keeps the effects that make goods payable to account for container: the fills of its resting buy orders,
// the expiries of its sell orders, and the deferrals of its own action, with the sell orders that those goods came from.
func trimToPurchases(record *meridianv1.TransactionRecord, book command.BookID, account, container uint64) bool {
	if !trimToBook(record, book) {
		return false
	}
	isOwn := func(found *meridianv1.Effect) bool { return found.Account == account && found.ContainerId == container }
	isDeferral := func(found *meridianv1.Effect) bool {
		return found.Type == meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED && isOwn(found) && found.Quantity > 0
	}
	isDeferred := slices.ContainsFunc(record.Effects, isDeferral)
	return history.KeepEffects(record, func(found *meridianv1.Effect) bool {
		if found.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED {
			return isOwn(found) && found.Side == meridianv1.Side_SIDE_SELL
		}
		return found.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED && isOwn(found) && found.Side == meridianv1.Side_SIDE_BUY ||
			isDeferral(found) || isDeferred && isSellOrderRemoval(found) && (found.Account != account || isOwn(found))
	})
}

// isSellOrderRemoval reports whether found takes goods out of a resting sell order.
func isSellOrderRemoval(found *meridianv1.Effect) bool {
	return found.Side == meridianv1.Side_SIDE_SELL && found.Type != meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED
}

// trimToPlacement reports whether record is one of the sorted transactionIDs, and keeps the stack that it offered for sale.
func trimToPlacement(record *meridianv1.TransactionRecord, transactionIDs ...uint64) bool {
	history.KeepEffects(record, func(found *meridianv1.Effect) bool {
		return found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET
	})
	_, isListed := slices.BinarySearch(transactionIDs, record.TransactionId)
	return isListed
}

// trimToItem keeps the actor's fields, and drops an import's list of items.
func trimToItem(record *meridianv1.TransactionRecord, itemID uint64) bool {
	return history.KeepEffects(record, func(found *meridianv1.Effect) bool {
		if found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED {
			itemCount := uint64(len(found.Items.GetTypes()))
			found.Items = nil
			return itemID-found.ItemId < itemCount
		}
		return slices.Contains(listEffectItems(found), itemID)
	})
}

// joinParts returns one of two parts of a transaction, with the effects of both and the actor's fields.
func joinParts(first, second *meridianv1.TransactionRecord) *meridianv1.TransactionRecord {
	effects := append(first.Effects, second.Effects...) //nolint:gocritic // Either part may receive the effects.
	if second.Result != nil {
		first = second
	}
	first.Effects = effects
	return first
}

// intersectSlots returns the slots in both ranges, which overlap.
func intersectSlots(left, right command.SlotRange) command.SlotRange {
	return command.SlotRange{First: max(left.First, right.First), Last: min(left.Last, right.Last)}
}
