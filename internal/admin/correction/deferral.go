package correction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

// Deferral is faulty units that are due, and that no step corrects because that would cost a player clean assets.
type Deferral struct {
	Account  ID     `json:"account"`
	ItemType uint32 `json:"item_type"`
	Holding
	Reason string `json:"reason"`
}

// findDeferralReason returns why the faulty units of held must stay untouched, or "".
func (t *trace) findDeferralReason(held Holding, units *holding) string {
	if contractID := t.contractIDs[uint64(held.ItemID)]; contractID != 0 {
		return fmt.Sprintf("contract %d is open; plan again after it has ended", contractID)
	}
	return units.findDeferralReason()
}

func (h *holding) findDeferralReason() (reason string) {
	for _, faulty := range h.lots {
		reason = cmp.Or(reason, faulty.origin.deferralReason)
	}
	return reason
}

// visitCorrectableHoldings is visitHoldings without the deferred ones.
func (t *trace) visitCorrectableHoldings(visit func(held Holding, account uint64, itemType uint32, units *holding)) {
	t.visitHoldings(func(held Holding, account uint64, itemType uint32, units *holding) {
		if t.findDeferralReason(held, units) == "" {
			visit(held, account, itemType, units)
		}
	})
}

// listDeferrals returns the deferred holdings, and the faulty inputs of the crafts that are shared, or deferred and without outputs.
func (t *trace) listDeferrals() (deferrals []Deferral) {
	t.visitHoldings(func(held Holding, account uint64, itemType uint32, units *holding) {
		if reason := t.findDeferralReason(held, units); reason != "" {
			deferrals = append(deferrals, Deferral{ID(account), itemType, held, reason})
		}
	})
	for _, source := range t.derivedOrigins {
		if source.craft == nil || !source.craft.isShared && !source.isDeferredVendorSale() {
			continue
		}
		for _, burned := range source.craft.inputs {
			if quantity := burned.getFaultyQuantity(); quantity > 0 {
				held := Holding{ItemID: ID(burned.itemID), Quantity: quantity}
				deferrals = append(deferrals, Deferral{ID(burned.account), burned.itemType, held, "input of a craft; " + source.deferralReason})
			}
		}
	}
	slices.SortFunc(deferrals, func(left, right Deferral) int {
		return cmp.Or(cmp.Compare(left.Account, right.Account), cmp.Compare(left.ItemID, right.ItemID), cmp.Compare(left.OrderID, right.OrderID))
	})
	return deferrals
}

func (o *origin) isDeferredVendorSale() bool {
	return o.deferralReason != "" && o.craft != nil && o.craft.outputQuantity.Sign() == 0
}

// propagateDeferrals defers each origin that derives from a deferred one.
func (t *trace) propagateDeferrals() {
	for _, source := range t.derivedOrigins {
		if source.sale != nil {
			source.deferralReason = cmp.Or(source.deferralReason, source.sale.previous.deferralReason)
			continue
		}
		for _, burned := range source.craft.inputs {
			source.deferralReason = cmp.Or(source.deferralReason, burned.findDeferralReason())
		}
	}
}

// recordTicket keeps the selection of a registration, or of a correction whose registration precedes the trace.
func (t *trace) recordTicket(stored metadata, isRegistration bool) {
	if stored.Ticket == t.ticket {
		own := t.selection.makeStoredSelection()
		t.isRegistered = t.isRegistered || stored.Selection.includes(&own)
	} else if isRegistration || t.otherTraces[stored.Ticket] == nil {
		selection := stored.Selection.Selection
		if stored.Selection.HasItemHash {
			// The list is unknown, so any item may be faulty.
			selection.ItemIDs, selection.Currencies = nil, nil
		}
		t.otherTraces[stored.Ticket] = newEmptyTrace(t.ledger, stored.Ticket, selection)
		t.otherTraces[stored.Ticket].isAuxiliary = true
	}
}

// checkSharedCrafts fails if a craft has faulty units of this ticket and of another, since each would restore the other's inputs
// as clean ones. If this selection is registered too, neither ticket can be widened to both, so the craft is deferred instead.
func (t *trace) checkSharedCrafts(ctx context.Context) error {
	if len(t.conversions) == 0 {
		return nil
	}
	for _, ticket := range slices.Sorted(maps.Keys(t.otherTraces)) {
		if err := t.compareCrafts(ctx, ticket); err != nil {
			return err
		}
	}
	return nil
}

func (t *trace) compareCrafts(ctx context.Context, ticket tickets.ID) error {
	other := t.otherTraces[ticket]
	if err := other.catchUp(ctx, func(int64) {}); err != nil {
		return fmt.Errorf("trace ticket %q for shared crafts: %w", ticket, err)
	}
	for shared, own := range t.conversions {
		switch otherOrigin, isShared := other.conversions[shared]; {
		case !isShared || own == nil && otherOrigin == nil:
		case !t.isRegistered:
			return fmt.Errorf("transaction %d is a craft with faulty units of this selection and of ticket %q: widen the flags of that ticket to both incidents, and use it instead",
				shared.transactionID, ticket)
		case own != nil:
			own.craft.isShared, own.deferralReason = true, fmt.Sprintf("transaction %d also has faulty units of ticket %q", shared.transactionID, ticket)
		}
	}
	return nil
}
