package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// groupKey identifies an account or a book. The other field is 0.
type groupKey struct {
	account uint64
	book    command.BookID
}

func compareGroupKeys(left, right groupKey) int {
	return cmp.Or(cmp.Compare(left.account, right.account), cmp.Compare(left.book, right.book))
}

// effectGroups has the effects that the traces report of one transaction.
type effectGroups map[groupKey]*effectGroup

type effectGroup struct {
	// effects is in execution order unless hasMultipleTraces is set.
	effects           []*meridianv1.Effect
	hasMultipleTraces bool
}

// addEffects adds the effects of one trace, which are all on one account or book.
func (g effectGroups) addEffects(effects []*meridianv1.Effect) {
	key := groupKey{account: effects[0].Account}
	if effect.IsOnBook(effects[0].Type) {
		key = groupKey{book: command.GetBookID(effects[0])}
	}
	// One effect stands for all the items of an import.
	if group := g[key]; group == nil {
		g[key] = &effectGroup{effects: effects}
	} else if effects[0].Type != meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED {
		group.effects, group.hasMultipleTraces = append(group.effects, effects...), true
	}
}

// orderEffects returns the effects of groups, which belong to record, in an order that does not depend on that of the traces.
func (s *Service) orderEffects(ctx context.Context, record *meridianv1.TransactionRecord, groups effectGroups) (_ []*meridianv1.Effect, err error) {
	var sequences [][]*meridianv1.Effect
	for _, key := range slices.SortedFunc(maps.Keys(groups), compareGroupKeys) {
		effects := groups[key].effects
		if groups[key].hasMultipleTraces {
			if effects, err = s.restoreExecutionOrder(ctx, record, effects); err != nil {
				return nil, err
			}
		}
		sequences = append(sequences, effects)
	}
	return interleaveEffects(sequences), nil
}

// effectKey identifies effects of one transaction. A trace reports all the effects with one key, or none.
type effectKey struct {
	effectType                              meridianv1.EffectType
	account, itemID, relatedItemID, orderID uint64
}

func makeEffectKey(found *meridianv1.Effect) effectKey {
	return effectKey{found.Type, found.Account, found.ItemId, found.RelatedItemId, found.OrderId}
}

// restoreExecutionOrder returns effects, which record has on one account or book, in their stored order. An effect that two
// traces report appears once.
func (s *Service) restoreExecutionOrder(ctx context.Context, record *meridianv1.TransactionRecord, effects []*meridianv1.Effect) ([]*meridianv1.Effect, error) {
	stored, err := s.readStoredEffects(ctx, record, effects)
	if err != nil {
		return nil, err
	}
	// The flag that loadCreation sets is not stored.
	flags := make(map[effectKey]bool, len(effects))
	for _, found := range effects {
		flags[makeEffectKey(found)] = found.Flag
	}
	ordered := make([]*meridianv1.Effect, 0, len(effects))
	for _, found := range stored {
		if flag, isReported := flags[makeEffectKey(found)]; isReported {
			found.Flag = flag
			// The copy releases the reply, which may be large.
			ordered = append(ordered, found.CloneVT())
		}
	}
	return ordered, nil
}

// readStoredEffects returns the effects that record has on the book of effects, or else on their items.
func (s *Service) readStoredEffects(ctx context.Context, record *meridianv1.TransactionRecord, effects []*meridianv1.Effect) ([]*meridianv1.Effect, error) {
	first, position := effects[0], history.GetPosition(record)
	to := makeAccountTarget(first.Account)
	request := shardRequest{operation: operationListItems, before: getBoundIncluding(record), minTimestamp: record.Timestamp, limit: 1}
	if effect.IsOnBook(first.Type) {
		to, request.operation, request.key = makeSlotTarget(history.GetEffectSlot(first)), operationListBook, uint64(command.GetBookID(first))
	} else {
		for _, found := range effects {
			request.keys = append(request.keys, found.ItemId)
		}
		slices.Sort(request.keys)
		request.keys = slices.Compact(request.keys)
	}
	_, parts, err := s.queryRecords(ctx, to, request)
	if err != nil {
		return nil, err
	}
	if len(parts) == 0 || history.GetPosition(parts[0]) != position {
		return nil, newError(meridianv1.Code_CODE_UNAVAILABLE, "the shard of slot %d did not return transaction %d, which it listed before", to.slot, record.TransactionId)
	}
	return parts[0].Effects, nil
}

// transferKey identifies an item, or the new stack of a split, that leaves sourceAccount.
type transferKey struct {
	itemID, sourceAccount uint64
	isSplit               bool
}

// getDepartureKey returns the transfer that found starts, if it starts one.
func getDepartureKey(found *meridianv1.Effect) (_ transferKey, isDeparture bool) {
	if found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT {
		return transferKey{found.RelatedItemId, found.Account, true}, true
	}
	return transferKey{found.ItemId, found.Account, false}, found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT
}

// interleaveEffects merges sequences, and keeps the order of each. It takes the head with the lowest rankEffect, and the first of equal ones.
func interleaveEffects(sequences [][]*meridianv1.Effect) (effects []*meridianv1.Effect) {
	isDeparturePending := map[transferKey]bool{}
	for _, found := range slices.Concat(sequences...) {
		if key, isDeparture := getDepartureKey(found); isDeparture {
			isDeparturePending[key] = true
		}
	}
	for {
		if sequences = slices.DeleteFunc(sequences, func(sequence []*meridianv1.Effect) bool { return len(sequence) == 0 }); len(sequences) <= 1 {
			return append(effects, slices.Concat(sequences...)...)
		}
		next := slices.MinFunc(sequences, func(left, right []*meridianv1.Effect) int {
			return cmp.Compare(rankEffect(left[0], isDeparturePending), rankEffect(right[0], isDeparturePending))
		})[0]
		index := slices.IndexFunc(sequences, func(sequence []*meridianv1.Effect) bool { return sequence[0] == next })
		effects, sequences[index] = append(effects, next), sequences[index][1:]
		if key, isDeparture := getDepartureKey(next); isDeparture {
			delete(isDeparturePending, key)
		}
	}
}

// rankEffect orders the effects of different accounts and the book so that units leave their source before they reach their
// destination: an offer precedes the book's effects, those and burns precede a new stack, and a departure precedes its arrival.
func rankEffect(found *meridianv1.Effect, isDeparturePending map[transferKey]bool) int {
	const (
		rankReady = iota
		rankBook
		rankCreation
		rankBlocked
	)
	switch found.Type {
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
		return rankCreation
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:
		if isDeparturePending[transferKey{found.ItemId, found.Counterparty, found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED}] {
			return rankBlocked
		}
	}
	if effect.IsOnBook(found.Type) {
		return rankBook
	}
	return rankReady
}
