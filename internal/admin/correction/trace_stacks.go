package correction

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// stackEdit applies the item effects of one transaction to the stacks of a trace.
type stackEdit struct {
	trace  *trace
	record *meridianv1.TransactionRecord
	// copies, if it is not nil, receives the changes instead of the trace.
	copies map[uint64]*stack
	// isSelected is true if the transaction has a faulty mint. A correction of the trace's ticket
	// burns the faulty units first. craftOrigin is set for a craft.
	isSelected, hasFaultyInput, isOwnCorrection bool
	craftOrigin                                 *origin
	// terms is nil for a correction and for a record of a book.
	terms *transactionTerms
	// isPlainMint and createdContractID are set with terms.
	isPlainMint       bool
	createdContractID uint64

	// inputs receives what the transaction burns.
	inputs []input
}

// findStack returns nil if itemID has no faulty units.
func (e *stackEdit) findStack(itemID uint64) *stack {
	found := e.trace.stacks[itemID]
	if e.copies == nil {
		return found
	}
	if _, isCopied := e.copies[itemID]; !isCopied && found != nil {
		copied := *found
		copied.holding, e.copies[itemID] = found.clone(), &copied
	}
	return e.copies[itemID]
}

// setStack stores updated, or forgets itemID if that has no faulty units.
func (e *stackEdit) setStack(itemID uint64, updated *stack) {
	if updated != nil && len(updated.lots) == 0 {
		updated = nil
	}
	switch {
	case e.copies != nil:
		e.copies[itemID] = updated
	case updated == nil:
		delete(e.trace.stacks, itemID)
	default:
		e.trace.stacks[itemID] = updated
	}
}

func (e *stackEdit) createStack(itemID, account uint64, itemType uint32, units holding) {
	e.setStack(itemID, &stack{holding: units, account: account, version: 1, itemType: itemType})
}

// applyEffects applies a transaction that uses no book. Only the effects on one account are in order, but those that
// name a stack all precede its departure.
func (e *stackEdit) applyEffects(ctx context.Context) error {
	for index, effect := range e.record.Effects {
		switch effect.Type {
		case itemMinted:
			if e.hasFaultyInput || e.isSelected && e.trace.selection.hasMint(effect) {
				minted := lot{e.findMintOrigin(effect), effect.Quantity}
				e.createStack(effect.ItemId, effect.Account, effect.ItemType, holding{effect.Quantity, []lot{minted}})
			}
		case itemMerged:
			e.mergeStacks(effect)
		case itemBurned, itemSplit:
			taken, err := e.takeUnits(ctx, index)
			if err != nil {
				return err
			}
			if effect.Type == itemSplit {
				e.createStack(effect.RelatedItemId, effect.Counterparty, effect.ItemType, taken)
			} else {
				e.inputs = append(e.inputs, input{taken, effect.Account, effect.ItemId, effect.ItemType})
			}
		default:
		}
	}
	e.updateOwners()
	return nil
}

// updateOwners sets the account and the version of each stack that the transaction has changed.
func (e *stackEdit) updateOwners() {
	for _, effect := range e.record.Effects {
		changed := e.findStack(effect.ItemId)
		if changed == nil {
			continue
		}
		if changed.version = effect.Version; effect.Type == itemSent {
			// A container can take the stack on to a third account. This gives the last one in any order of the effects.
			changed.account ^= effect.Account ^ effect.Counterparty
		}
	}
}

func (e *stackEdit) mergeStacks(merge *meridianv1.Effect) {
	added, target := holding{quantity: merge.Quantity}, e.findStack(merge.ItemId)
	if source := e.findStack(merge.RelatedItemId); source != nil {
		added.lots = source.lots
		e.setStack(merge.RelatedItemId, nil)
	}
	if target == nil {
		target = &stack{account: merge.Account, itemType: merge.ItemType}
	}
	target.addUnits(added)
	e.setStack(merge.ItemId, target)
}

// takeUnits returns the units that the effect at index takes from its stack.
func (e *stackEdit) takeUnits(ctx context.Context, index int) (taken holding, err error) {
	effect := e.record.Effects[index]
	source := e.findStack(effect.ItemId)
	if source == nil {
		return holding{quantity: effect.Quantity}, nil
	}
	defer e.setStack(effect.ItemId, source)
	switch {
	case e.isOwnCorrection:
		// Wider flags may have found deferred units in the stack, which this correction was not planned for.
		slices.SortStableFunc(source.lots, func(left, right lot) int {
			return cmp.Compare(min(len(left.origin.permanentReason), 1), min(len(right.origin.permanentReason), 1))
		})
		taken = source.takeParts(effect.Quantity, effect.Quantity)
		e.trace.claimRemainder(claimKey{getPosition(e.record), index, 0}, remainder{faultyQuantity: source.getFaultyQuantity()})
		return taken, nil
	case effect.Version == 0:
		source.quantity = effect.Quantity
	default:
		if source.quantity, err = e.trace.findQuantityAfter(ctx, effect.ItemId, getPosition(e.record)); err != nil {
			return holding{}, err
		}
		source.quantity -= sumQuantityChanges(e.record.Effects[index:], effect.ItemId)
	}
	if faultyQuantity := source.getFaultyQuantity(); source.quantity < max(faultyQuantity, effect.Quantity) {
		return holding{}, fmt.Errorf("item %d has %d units, expected at least its %d faulty ones and the %d taken", effect.ItemId, source.quantity, faultyQuantity, effect.Quantity)
	}
	return e.trace.divideHolding(&source.holding, effect.Quantity, claimKey{getPosition(e.record), index, 0}), nil
}
