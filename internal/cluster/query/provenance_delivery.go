package query

import (
	"context"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// isSettledStack reports whether found, an effect of record, creates a stack that a settlement delivered.
func isSettledStack(record *meridianv1.TransactionRecord, found *meridianv1.Effect) bool {
	return record.Actor == 0 && found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET
}

// findSettledGoods returns the effect on the book from which the settlement at position made stack, or nil. It has the
// order's container, which may differ from that of stack.
func (s *Service) findSettledGoods(ctx context.Context, position history.Position, stack *meridianv1.Effect) (*meridianv1.Effect, error) {
	listEffects := func(to target, effectType meridianv1.EffectType) ([]*meridianv1.Effect, error) {
		_, parts, err := s.queryRecords(ctx, to, shardRequest{operation: operationFindPart, before: position})
		if len(parts) == 0 {
			return nil, err
		}
		history.KeepEffects(parts[0], func(found *meridianv1.Effect) bool {
			return found.Type == effectType && found.Account == stack.Account && command.GetBookID(found) == command.GetBookID(stack) && found.Quantity > 0
		})
		return parts[0].Effects, nil
	}
	// The book's shard commits a settlement first. Both shards apply its operations in the same order.
	goods, err := listEffects(makeSlotTarget(command.BookSlot(stack.Commodity)), meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED)
	index := 0
	if len(goods) > 1 {
		var stacks []*meridianv1.Effect
		stacks, err = listEffects(makeAccountTarget(stack.Account), meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET)
		index = slices.IndexFunc(stacks, func(found *meridianv1.Effect) bool { return found.ItemId == stack.ItemId })
	}
	if index < 0 || index >= len(goods) {
		return nil, err
	}
	return goods[index].CloneVT(), nil
}

// newPurchasesTrace returns the trace of what made goods payable, or nil if its record does not say that. A settlement takes
// all that is payable for a container at the timestamp in goods.Key, but at most maxQuantity.
func newPurchasesTrace(goods *meridianv1.Effect) *trace {
	if goods.GetKey() == 0 || goods.Quantity == maxQuantity {
		return nil
	}
	return &trace{
		traceKey: traceKey{kind: tracePurchases, subject: uint64(command.GetBookID(goods)), account: goods.Account, container: goods.ContainerId, settledThrough: int64(goods.Key)},
		before:   history.Position{Timestamp: int64(goods.Key) + 1}, missingQuantity: goods.Quantity,
	}
}
