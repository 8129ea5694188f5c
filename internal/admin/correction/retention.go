package correction

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
)

// A deferral means that nothing more is done. What a correction with the same selection has done to units or money that are deferred
// now, by later rules or for another ticket, is retained: the plan neither mints them again nor takes back what was returned for them.

// timedMoneyChange is a moneyChange with the timestamp of its transaction.
type timedMoneyChange struct {
	moneyChange
	timestamp int64
}

// hasLegacyCorrection reports whether a plan with rule version 0 and the same selection, from timestamp or later, has corrected account.
func (t *trace) hasLegacyCorrection(account uint64, timestamp int64) bool {
	return t.corrections[account] != nil && t.corrections[account].legacyPlanTimestamp >= timestamp
}

// isRetainedVendorSale reports whether the craft source is a deferred sale to a vendor that rule version 0 has charged back.
func (t *trace) isRetainedVendorSale(source *origin) bool {
	made := source.craft
	return made.isVendorSale && source.deferralReason != "" && !source.hasLegacyDeferral && slices.ContainsFunc(made.mintedMoney, func(minted moneyChange) bool {
		return t.hasLegacyCorrection(minted.account, made.position.timestamp)
	})
}

// retainCorrectedUnits repeats the last pass with the retained corrections. No rule covers their past, so the entries stay
// those of the last pass, and one with ruleRetained has the difference.
func (r *reversal) retainCorrectedUnits() {
	if !slices.ContainsFunc(r.correctedLots, func(corrected correctedLot) bool {
		return corrected.hasSameSelection && corrected.origin.deferralReason != ""
	}) &&
		!slices.ContainsFunc(r.origins, func(source *origin) bool { return source.craft != nil && r.isRetainedVendorSale(source) }) {
		return
	}
	coveredEntries := r.entries
	r.includesRetained = true
	r.reverseOrigins()
	differences := sumAdjustments(r.entries)
	for key, covered := range sumAdjustments(coveredEntries) {
		differences.addAmount(key, covered.Neg(covered))
	}
	r.entries = coveredEntries
	for _, key := range slices.SortedFunc(maps.Keys(differences), func(left, right asset) int {
		return cmp.Or(cmp.Compare(left.account, right.account), cmp.Compare(left.itemType, right.itemType), cmp.Compare(left.currency, right.currency))
	}) {
		if differences[key].Sign() != 0 {
			entry := r.getEntry(reversalKey{rule: ruleRetained})
			entry.Adjustments = append(entry.Adjustments, Adjustment{key.account, key.itemType, key.currency, differences[key]})
		}
	}
}

func sumAdjustments(entries map[reversalKey]*Reversal) assetTotals {
	totals := assetTotals{}
	for _, entry := range entries {
		for _, adjustment := range entry.Adjustments {
			totals.addAmount(adjustment.getAsset(), adjustment.Change)
		}
	}
	return totals
}

// retainChargebacks lowers what is due to each account by its deferred mints of money. Rule version 0 has charged back every selected
// mint, as far as its wallet sufficed, and no other money of a craft whose outputs it did not burn.
func (r *reversal) retainChargebacks() {
	charged := walletAmounts{}
	for _, minted := range r.deferredMoney {
		if r.hasLegacyCorrection(uint64(minted.Account), minted.timestamp) {
			charged.addAmount(uint64(minted.Account), minted.Currency, minted.Quantity)
		}
	}
	for _, source := range r.origins {
		if source.craft == nil || source.deferralReason == "" || source.undoneQuantity.Sign() != 0 {
			continue
		}
		for _, minted := range source.craft.selectedMoney {
			if r.hasLegacyCorrection(minted.account, source.craft.position.timestamp) {
				total := getOrCreate(charged, minted.walletKey)
				total.Add(total, minted.amount)
			}
		}
	}
	taken, unexplained := r.computeLegacyChargebacks(charged)
	for _, minted := range charged.listChanges() {
		// The other chargebacks may have become due only later, so they count only if the wallet cannot have sufficed.
		if taken[minted.walletKey].Cmp(minted.amount) < 0 {
			minted.amount = unexplained[minted.walletKey]
		}
		if minted.amount.Sign() > 0 {
			r.reverseMoney(r.getEntry(reversalKey{rule: ruleRetained}), []moneyChange{minted}, big.NewRat(1, 1))
		}
	}
}

// computeLegacyChargebacks returns what the plans of rule version 0 have taken from each of wallets before their refunds, and the part
// of it that no reversal of an earlier transaction explains. Those plans recorded only the net change, and took no more than a wallet held.
func (r *reversal) computeLegacyChargebacks(wallets walletAmounts) (taken, unexplained walletAmounts) {
	taken, unexplained = walletAmounts{}, walletAmounts{}
	for wallet := range wallets {
		applied, total := r.corrections[wallet.account], getOrCreate(taken, wallet)
		for planTimestamp, planChanges := range applied.byPlan {
			if change := planChanges[changeKey{changeType: changeWallet, asset: wallet.currency}]; change != nil && planTimestamp <= applied.legacyPlanTimestamp {
				total.Sub(total, change)
			}
		}
		unexplained[wallet] = new(big.Int).Set(total)
	}
	addReversal := func(wallet walletKey, timestamp int64, change *big.Int) {
		if taken[wallet] == nil || !r.hasLegacyCorrection(wallet.account, timestamp) {
			return
		}
		if unexplained[wallet].Add(unexplained[wallet], change); change.Sign() > 0 {
			taken[wallet].Add(taken[wallet], change)
		}
	}
	for key, entry := range r.entries {
		for _, adjustment := range entry.Adjustments {
			// An entry with ruleMint sums the mints of all times.
			if adjustment.ItemType == 0 && key.rule != ruleMint {
				addReversal(walletKey{uint64(adjustment.Account), adjustment.Currency}, key.position.timestamp, adjustment.Change.Num())
			}
		}
	}
	for _, minted := range r.chargeableMints {
		addReversal(minted.walletKey, minted.timestamp, new(big.Int).Neg(minted.amount))
	}
	return taken, unexplained
}
