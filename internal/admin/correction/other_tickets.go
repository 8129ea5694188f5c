package correction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

// Each ticket's trace takes the units of the others for clean ones. That gives each unit and each payment one ticket, unless
//   - units leave a holding, and the tickets together claim more than remains, since each has let the others' units leave first, or
//   - one ticket reverses a craft in which another has inputs or mints.
//
// So each trace records those claims, and checkOtherTickets compares them.

// claimKey identifies a division of a holding by its effect and its parcel, or with conversionIndex a whole transaction.
type claimKey struct {
	position                 position
	effectIndex, parcelIndex int
}

const conversionIndex = -1

func getConversionKey(record *meridianv1.TransactionRecord) claimKey {
	return claimKey{getPosition(record), conversionIndex, 0}
}

// remainder is what a division leaves in a holding. quantity is 0 if the trace does not know it.
type remainder struct{ faultyQuantity, quantity int64 }

// conversion describes a transaction that mints, and that has a ticket's inputs or mints.
type conversion struct {
	// isExclusive is true for a craft whose clean inputs the ticket restores. A sale to a vendor charges back only the ticket's share.
	isExclusive, isVendorSale, hasSelectedMint, hasInputs bool
}

func (c conversion) excludes(other conversion) bool {
	return c.isExclusive || c.isVendorSale && other.hasSelectedMint
}

func (t *trace) claimRemainder(key claimKey, rest remainder) {
	if rest.faultyQuantity > 0 {
		t.remainders[key] = rest
	}
}

// divideHolding takes quantity units from source. If another ticket may own some of its faulty units, it defers all of them.
func (t *trace) divideHolding(source *holding, quantity int64, key claimKey) holding {
	if len(t.conflicts) > 0 && quantity < source.quantity {
		reason := t.findConflictReason(key)
		if index := slices.IndexFunc(source.lots, func(held lot) bool { return held.origin.isContested }); index >= 0 {
			reason = source.lots[index].origin.permanentReason
		}
		for index, held := range source.lots {
			if reason != "" && !held.origin.isContested {
				source.lots[index].origin = t.addOrigin(&origin{previous: held.origin, permanentReason: reason, isContested: true})
			}
		}
	}
	taken := source.takeUnits(quantity)
	t.claimRemainder(key, remainder{source.getFaultyQuantity(), source.quantity})
	return taken
}

func (e *stackEdit) claimConversion() {
	if e.isSelected || slices.ContainsFunc(e.inputs, hasFaultyUnits) && slices.ContainsFunc(e.record.Effects, isMint) {
		isVendorSale := e.craftOrigin != nil && e.craftOrigin.craft.isVendorSale
		e.trace.conversions[getConversionKey(e.record)] = conversion{e.craftOrigin != nil && !isVendorSale, isVendorSale, e.isSelected, len(e.inputs) > 0}
	}
}

// findConflictReason returns "" unless another ticket shares the claim key.
func (t *trace) findConflictReason(key claimKey) string {
	if ticket := t.conflicts[key]; ticket != "" {
		return fmt.Sprintf("transaction %d also has faulty units of ticket %q", key.position.transactionID, ticket)
	}
	return ""
}

// checkOtherTickets fails if another ticket shares a claim. If this selection is registered too, neither ticket can be widened to
// both, so it repeats the trace with the units of those claims deferred.
func (t *trace) checkOtherTickets(ctx context.Context) error {
	for {
		if err := t.loadEarlierTickets(ctx); err != nil || len(t.otherTraces) == 0 {
			return err
		}
		conflicts, err := t.findConflicts(ctx)
		if err != nil {
			return err
		}
		maps.DeleteFunc(conflicts, func(key claimKey, _ tickets.ID) bool { return t.conflicts[key] != "" })
		if len(conflicts) == 0 {
			return nil
		}
		if len(t.ownPositions) == 0 {
			first := slices.MinFunc(slices.Collect(maps.Keys(conflicts)), func(left, right claimKey) int { return left.position.compare(right.position) })
			return fmt.Errorf("transaction %d divides or converts faulty units of this selection and of ticket %q: widen the flags of that ticket to both incidents, and use it instead",
				first.position.transactionID, conflicts[first])
		}
		maps.Copy(conflicts, t.conflicts)
		*t = *newEmptyTrace(t.ledger, t.ticket, t.selection)
		t.conflicts = conflicts
		if err := t.catchUp(ctx, func(int64) {}); err != nil {
			return err
		}
	}
}

// findConflicts brings the other traces to the present, and returns a ticket for each claim that is shared.
func (t *trace) findConflicts(ctx context.Context) (map[claimKey]tickets.ID, error) {
	conflicts, unclaimedQuantities := map[claimKey]tickets.ID{}, map[claimKey]int64{}
	ranges := t.listClaimRanges()
	if err := t.catchUpOtherTraces(ctx, ranges); err != nil {
		return nil, err
	}
	for _, claims := range ranges {
		other, ticket := claims.claimant, claims.claimant.ticket
		for key, claimed := range other.conversions {
			if own, isShared := t.conversions[key]; isShared && claims.containsKey(key) && (own.excludes(claimed) || claimed.excludes(own)) {
				conflicts[key] = ticket
			}
		}
		for key, claimed := range other.remainders {
			own, isShared := t.remainders[key]
			if !isShared || !claims.containsKey(key) {
				continue
			}
			unclaimed, isKnown := unclaimedQuantities[key]
			if !isKnown {
				unclaimed = cmp.Or(own.quantity, claimed.quantity) - own.faultyQuantity
			}
			if unclaimed < claimed.faultyQuantity {
				conflicts[key] = ticket
			}
			unclaimedQuantities[key] = max(0, unclaimed-claimed.faultyQuantity)
		}
	}
	return conflicts, nil
}
