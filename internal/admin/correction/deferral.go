package correction

import (
	"cmp"
	"fmt"
	"slices"
)

// Deferral is faulty units or money that are due, and that no step corrects because that would cost a player clean assets.
type Deferral struct {
	Account ID `json:"account"`
	// One of ItemType and Currency is set. For money, Quantity is the amount.
	ItemType uint32 `json:"item_type,omitempty"`
	Currency uint32 `json:"currency,omitempty"`
	Holding
	Reason string `json:"reason"`
}

// deferredMint is the deferral of the money that a transaction has minted at timestamp.
type deferredMint struct {
	Deferral
	timestamp int64
}

// findDeferralReason returns why the faulty units of h must stay untouched, or "".
func (h *holding) findDeferralReason() (reason string) {
	for _, faulty := range h.lots {
		reason = cmp.Or(reason, faulty.origin.deferralReason, faulty.origin.catalogReason)
	}
	return reason
}

// visitCorrectableHoldings is visitHoldings without the deferred ones.
func (t *trace) visitCorrectableHoldings(visit func(held Holding, account uint64, itemType uint32, units *holding)) {
	t.visitHoldings(func(held Holding, account uint64, itemType uint32, units *holding) {
		if units.findDeferralReason() == "" {
			visit(held, account, itemType, units)
		}
	})
}

// listDeferrals returns the deferred holdings, money and earlier burns, and the faulty inputs of the crafts that are shared, or deferred sales to a vendor.
func (t *trace) listDeferrals() []Deferral {
	var deferrals []Deferral
	for _, minted := range t.deferredMoney {
		minted.Reason = t.describeLegacyChargeback(minted.timestamp) + minted.Reason
		deferrals = append(deferrals, minted.Deferral)
	}
	t.visitHoldings(func(held Holding, account uint64, itemType uint32, units *holding) {
		if reason := units.findDeferralReason(); reason != "" {
			deferrals = append(deferrals, Deferral{Account: ID(account), ItemType: itemType, Holding: held, Reason: reason})
		}
	})
	for _, corrected := range t.correctedLots {
		if reason := corrected.origin.deferralReason; reason != "" {
			held := Holding{ItemID: ID(corrected.itemID), Quantity: corrected.quantity}
			outcome := "burned earlier, and restored; "
			if corrected.hasSameSelection {
				outcome = "burned earlier, and not restored; "
			}
			deferrals = append(deferrals, Deferral{Account: ID(corrected.account), ItemType: corrected.itemType, Holding: held, Reason: outcome + reason})
		}
	}
	for _, source := range t.origins {
		if reason := cmp.Or(source.deferralReason, source.catalogReason); source.craft != nil && reason != "" {
			if len(source.craft.mintedMoney) > 0 {
				reason = t.describeLegacyChargeback(source.craft.position.timestamp) + reason
			}
			deferrals = source.craft.appendDeferrals(deferrals, reason, source.undoneQuantity.Sign() != 0)
		}
	}
	slices.SortStableFunc(deferrals, func(left, right Deferral) int {
		return cmp.Or(cmp.Compare(left.Account, right.Account), cmp.Compare(left.ItemID, right.ItemID), cmp.Compare(left.OrderID, right.OrderID))
	})
	return deferrals
}

// appendDeferrals appends what the deferred holdings do not show of a deferred craft. isReversed is true if it was corrected before the deferral.
func (c *craft) appendDeferrals(deferrals []Deferral, reason string, isReversed bool) []Deferral {
	for _, burned := range c.inputs {
		if quantity := burned.getFaultyQuantity(); quantity > 0 && (c.isShared || c.isVendorSale) {
			held := Holding{ItemID: ID(burned.itemID), Quantity: quantity}
			deferrals = append(deferrals, Deferral{Account: ID(burned.account), ItemType: burned.itemType, Holding: held, Reason: "input of a craft; " + reason})
		}
	}
	if c.isVendorSale || isReversed {
		return deferrals
	}
	for _, minted := range c.mintedMoney {
		amount := Holding{Quantity: clampToInt64(minted.amount)}
		deferrals = append(deferrals, Deferral{Account: ID(minted.account), Currency: minted.currency, Holding: amount, Reason: reason})
	}
	return deferrals
}

// propagateDeferrals sets the reasons of each origin, from its own and from those that it derives from. craftReasons has further ones.
func (t *trace) propagateDeferrals(craftReasons map[*craft]string) {
	for _, source := range t.origins {
		source.deferralReason, source.catalogReason = cmp.Or(source.permanentReason, craftReasons[source.craft]), ""
		if source.contract != nil {
			source.deferralReason = cmp.Or(source.deferralReason, source.contract.deferralReason)
		}
		if source.transfer != nil {
			source.catalogReason = t.findRetiredCurrency(source.transfer.moneyChanges)
		}
		if source.previous != nil {
			source.inheritReasons(source.previous)
		}
		if source.craft != nil {
			t.propagateToCraft(source)
		}
	}
}

func (o *origin) inheritReasons(earlier *origin) {
	o.deferralReason, o.catalogReason = cmp.Or(o.deferralReason, earlier.deferralReason), cmp.Or(o.catalogReason, earlier.catalogReason)
}

func (t *trace) propagateToCraft(source *origin) {
	made := source.craft
	source.catalogReason = t.findRetiredCurrency(made.moneyChanges)
	for _, burned := range made.inputs {
		if !made.isVendorSale && hasCleanUnits(burned) && !t.findItemRule(burned.itemType).IsDefined {
			source.catalogReason = fmt.Sprintf("the catalog lacks item type %d, an input of transaction %d to restore", burned.itemType, made.position.transactionID)
		}
		for _, faulty := range burned.lots {
			source.inheritReasons(faulty.origin)
		}
	}
	// No burn shows that a craft without outputs is reversed. A catalog must not undo that, so it defers only those that no correction
	// of the account has followed under an earlier catalog.
	if made.outputQuantity.Sign() == 0 && slices.ContainsFunc(made.mintedMoney, func(minted moneyChange) bool {
		applied := t.corrections[minted.account]
		return applied != nil && applied.positionBeforeCatalog.isAfter(made.position)
	}) {
		source.catalogReason = ""
	}
}

// findRetiredCurrency returns a reason if the reversal of moneyChanges would mint a currency that the catalog lacks.
func (t *trace) findRetiredCurrency(moneyChanges []moneyChange) string {
	for _, change := range moneyChanges {
		if change.amount.Sign() < 0 && !t.findCurrencyRule(change.currency).IsDefined {
			return fmt.Sprintf("the catalog lacks currency %d, which is to be refunded", change.currency)
		}
	}
	return ""
}
