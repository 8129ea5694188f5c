package main

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// tracedStack replays the effects on one descendant, to count its units that come from the traced item. Units have no
// identity, so the others leave a stack first, as in a correction.
type tracedStack struct {
	itemID uint64
	isRoot bool
	// remaining has the effects that are not yet replayed.
	remaining               []stackEffect
	tracedCount, otherCount int64
	isReplaying             bool
	// outflows has the traced units that have left the stack.
	outflows map[outflowKey]int64
}

type stackEffect struct {
	*meridianv1.Effect
	transactionID uint64
}

// outflowKey names the stack that has received units, or with an itemID of 0 their burn.
type outflowKey struct{ transactionID, itemID uint64 }

// getChange returns the change of the quantity of itemID by e. For a decrease, it also returns where the units go, if that is a stack or a burn.
func (e stackEffect) getChange(itemID uint64) (change int64, destination outflowKey) {
	switch isSubject := e.ItemId == itemID; {
	case e.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED && e.RelatedItemId == itemID:
		return -e.Quantity, outflowKey{e.transactionID, e.ItemId}
	case !isSubject:
	case e.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT:
		return -e.Quantity, outflowKey{e.transactionID, e.RelatedItemId}
	case e.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:
		return -e.Quantity, outflowKey{transactionID: e.transactionID}
	case e.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET:
		return -e.Quantity, outflowKey{}
	case e.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED, e.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED,
		e.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED:
		return e.Quantity, outflowKey{}
	}
	return 0, outflowKey{}
}

// unitTracer replays each stack only as far as another needs, which follows the order of the operations inside a transaction too.
type unitTracer struct {
	stacks map[uint64]*tracedStack
	// inputs has the stacks that each transaction burns from.
	inputs map[uint64][]*tracedStack
}

// setTracedQuantities sets TracedQuantity in rows, which describe descendants. The first is the traced item.
func setTracedQuantities(descendants []*client.Descendant, rows []descendantRow) {
	t := unitTracer{map[uint64]*tracedStack{}, map[uint64][]*tracedStack{}}
	for index, descendant := range descendants {
		stack := &tracedStack{itemID: descendant.ItemID, isRoot: index == 0, otherCount: rows[index].Quantity, outflows: map[outflowKey]int64{}}
		for _, record := range descendant.Records {
			for _, effect := range record.Effects {
				added := stackEffect{effect, record.TransactionId}
				change, _ := added.getChange(stack.itemID)
				if stack.remaining, stack.otherCount = append(stack.remaining, added), stack.otherCount-change; effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED {
					t.inputs[record.TransactionId] = append(t.inputs[record.TransactionId], stack)
				}
			}
		}
		// The quantity was read after the records, and may have fallen meanwhile.
		if stack.otherCount = max(0, stack.otherCount); stack.isRoot {
			stack.tracedCount, stack.otherCount = stack.otherCount, 0
		}
		t.stacks[stack.itemID] = stack
	}
	for index := range rows {
		stack := t.stacks[rows[index].ItemID]
		t.replayUntil(stack, func() bool { return false })
		rows[index].TracedQuantity = min(stack.tracedCount, rows[index].Quantity)
	}
}

func (t *unitTracer) replayUntil(stack *tracedStack, isDone func() bool) {
	// A stack that is being replayed has passed every effect that precedes the caller's.
	if stack.isReplaying {
		return
	}
	for stack.isReplaying = true; len(stack.remaining) > 0 && !isDone(); stack.remaining = stack.remaining[1:] {
		switch change, destination := stack.remaining[0].getChange(stack.itemID); {
		case change < 0:
			leavingCount := min(stack.tracedCount, max(0, -change-stack.otherCount))
			stack.tracedCount, stack.otherCount = stack.tracedCount-leavingCount, max(0, stack.otherCount+change)
			stack.outflows[destination] += leavingCount
		case change > 0 && stack.isRoot:
			stack.tracedCount += change
		case change > 0:
			arrivingCount := t.countArrivingUnits(stack.remaining[0])
			stack.tracedCount, stack.otherCount = stack.tracedCount+arrivingCount, stack.otherCount+change-arrivingCount
		}
	}
	stack.isReplaying = false
}

// countArrivingUnits returns the traced units of a merge, a split or a mint. All products of a traced input count.
func (t *unitTracer) countArrivingUnits(arrival stackEffect) int64 {
	if arrival.Type != meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED {
		return t.countOutflow(t.stacks[arrival.RelatedItemId], outflowKey{arrival.transactionID, arrival.ItemId})
	}
	for _, input := range t.inputs[arrival.transactionID] {
		if t.countOutflow(input, outflowKey{transactionID: arrival.transactionID}) > 0 {
			return arrival.Quantity
		}
	}
	return 0
}

// countOutflow returns 0 if source is nil, or if its records lack that outflow.
func (t *unitTracer) countOutflow(source *tracedStack, destination outflowKey) int64 {
	if source == nil {
		return 0
	}
	t.replayUntil(source, func() bool {
		count, isReplayed := source.outflows[destination]
		// One transaction may burn from a stack several times.
		return isReplayed && (destination.itemID != 0 || count > 0 || source.remaining[0].transactionID != destination.transactionID)
	})
	return source.outflows[destination]
}
