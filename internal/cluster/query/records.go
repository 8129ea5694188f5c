package query

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// The trim functions reduce a record to what concerns one subject, and report whether anything is left.

func keepEffects(record *meridianv1.TransactionRecord, isKept func(*meridianv1.Effect) bool) bool {
	record.Effects = slices.DeleteFunc(record.Effects, func(candidate *meridianv1.Effect) bool { return !isKept(candidate) })
	return len(record.Effects) > 0
}

// clearActorFields removes the fields that only the actor's shard stores, so that a result does not
// depend on which accounts share a shard.
func clearActorFields(record *meridianv1.TransactionRecord) {
	setCommonFields(record, record, record.Effects)
}

// setCommonFields replaces record with effects and the fields of source that every shard stores.
func setCommonFields(record, source *meridianv1.TransactionRecord, effects []*meridianv1.Effect) {
	*record = meridianv1.TransactionRecord{
		Timestamp: source.Timestamp, TransactionId: source.TransactionId, Actor: source.Actor, RequestId: source.RequestId,
		Kind: source.Kind, Reason: source.Reason, Effects: effects,
	}
}

func trimToAccount(record *meridianv1.TransactionRecord, account uint64) bool {
	if record.Actor != account {
		clearActorFields(record)
	}
	return keepEffects(record, func(found *meridianv1.Effect) bool { return found.Account == account && !effect.IsOnBook(found.Type) }) ||
		record.Result != nil
}

func trimToBook(record *meridianv1.TransactionRecord, commodity uint32) bool {
	clearActorFields(record)
	return keepEffects(record, func(found *meridianv1.Effect) bool {
		return found.Commodity == commodity && effect.IsOnBook(found.Type)
	})
}

// trimToPurchases keeps the effects that make goods payable to account for container: the fills of its resting buy orders,
// the expiries of its sell orders, and the deferrals of its own action, with the sell orders that those goods came from.
func trimToPurchases(record *meridianv1.TransactionRecord, commodity uint32, account, container uint64) bool {
	if !trimToBook(record, commodity) {
		return false
	}
	isOwn := func(found *meridianv1.Effect) bool { return found.Account == account && found.ContainerId == container }
	isDeferral := func(found *meridianv1.Effect) bool {
		return found.Type == meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED && isOwn(found) && found.Quantity > 0
	}
	isDeferred := slices.ContainsFunc(record.Effects, isDeferral)
	return keepEffects(record, func(found *meridianv1.Effect) bool {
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
	keepEffects(record, func(found *meridianv1.Effect) bool {
		return found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET
	})
	_, isListed := slices.BinarySearch(transactionIDs, record.TransactionId)
	return isListed
}

// trimToItem keeps the actor's fields, and drops an import's list of items.
func trimToItem(record *meridianv1.TransactionRecord, itemID uint64) bool {
	return keepEffects(record, func(found *meridianv1.Effect) bool {
		if found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED {
			itemCount := uint64(len(found.Items.GetTypes()))
			found.Items = nil
			return itemID-found.ItemId < itemCount
		}
		return slices.Contains(listEffectItems(found), itemID)
	})
}

// trimToSlots keeps what belongs to slots. After a split, both shards have the earlier records, and
// each reports its own share of them.
func trimToSlots(record *meridianv1.TransactionRecord, slots command.SlotRange) bool {
	if record.Result != nil && !slots.Contains(command.AccountSlot(record.Actor)) {
		clearActorFields(record)
	}
	return keepEffects(record, func(found *meridianv1.Effect) bool { return slots.Contains(getEffectSlot(found)) }) || record.Result != nil
}

func getEffectSlot(found *meridianv1.Effect) command.Slot {
	switch {
	case effect.IsOnBook(found.Type):
		return command.BookSlot(found.Commodity)
	case found.Type == meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED:
		return command.Slot(found.FirstSlot)
	}
	return command.AccountSlot(found.Account)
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
