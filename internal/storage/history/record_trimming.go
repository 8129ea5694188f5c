package history

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// KeepEffects removes the effects of record that isKept rejects, and reports whether any is left.
func KeepEffects(record *meridianv1.TransactionRecord, isKept func(*meridianv1.Effect) bool) bool {
	record.Effects = slices.DeleteFunc(record.Effects, func(candidate *meridianv1.Effect) bool { return !isKept(candidate) })
	return len(record.Effects) > 0
}

// ClearActorFields removes the fields that only the actor's shard stores, so that a result does not
// depend on which accounts share a shard.
func ClearActorFields(record *meridianv1.TransactionRecord) {
	SetCommonFields(record, record, record.Effects)
}

// SetCommonFields replaces record with effects and the fields of source that every shard stores.
func SetCommonFields(record, source *meridianv1.TransactionRecord, effects []*meridianv1.Effect) {
	*record = meridianv1.TransactionRecord{
		Timestamp: source.Timestamp, TransactionId: source.TransactionId, Actor: source.Actor, RequestId: source.RequestId,
		Kind: source.Kind, Reason: source.Reason, Effects: effects,
	}
}

// TrimToSlots keeps what belongs to slots, and reports whether anything is left. After a split, both shards have the earlier
// records, and each reports its own share of them.
func TrimToSlots(record *meridianv1.TransactionRecord, slots command.SlotRange) bool {
	if record.Result != nil && !slots.Contains(command.AccountSlot(record.Actor)) {
		ClearActorFields(record)
	}
	return KeepEffects(record, func(found *meridianv1.Effect) bool { return slots.Contains(GetEffectSlot(found)) }) || record.Result != nil
}

// GetEffectSlot returns the slot whose shard stores found.
func GetEffectSlot(found *meridianv1.Effect) command.Slot {
	switch {
	case effect.IsOnBook(found.Type):
		return command.BookSlot(found.Commodity)
	case found.Type == meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED:
		return command.Slot(found.FirstSlot)
	}
	return command.AccountSlot(found.Account)
}
