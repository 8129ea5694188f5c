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

// listDeferredCraftMoney returns the money that the deferred craft source has minted for accounts with a legacy correction, which may
// have charged it back. It is empty for any other origin.
func (r *reversal) listDeferredCraftMoney(source *origin) []moneyChange {
	made := source.craft
	if made == nil || source.deferralReason == "" || source.undoneQuantity.Sign() != 0 || r.retainedVendorSales[made] != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(made.mintedMoney), func(minted moneyChange) bool {
		return !r.hasLegacyCorrection(minted.account, made.position.timestamp)
	})
}

// listDeferredMoney returns the deferred mints of the accounts with a legacy correction. Rule version 0 charged back all of certain,
// as far as a wallet sufficed. It may have deferred the crafts of possible too.
func (r *reversal) listDeferredMoney() (certain, possible walletAmounts) {
	certain, possible = walletAmounts{}, walletAmounts{}
	for _, minted := range r.deferredMoney {
		if r.hasLegacyCorrection(uint64(minted.Account), minted.timestamp) {
			certain.addAmount(uint64(minted.Account), minted.Currency, minted.Quantity)
			possible.addAmount(uint64(minted.Account), minted.Currency, minted.Quantity)
		}
	}
	for _, source := range r.origins {
		for _, minted := range r.listDeferredCraftMoney(source) {
			total := getOrCreate(possible, minted.walletKey)
			total.Add(total, minted.amount)
		}
	}
	return certain, possible
}

// dropUnprovenVendorSales removes the retained sales to a vendor from whose wallets the legacy corrections have taken less than the last
// pass needs, since rule version 0 may have deferred those too. It reports whether there were any.
func (r *reversal) dropUnprovenVendorSales() bool {
	wallets, previousCount := walletAmounts{}, len(r.retainedVendorSales)
	for _, prices := range r.retainedVendorSales {
		for _, price := range prices {
			getOrCreate(wallets, price.walletKey)
		}
	}
	certain, _ := r.listDeferredMoney()
	_, unexplained := r.computeLegacyChargebacks(wallets)
	maps.DeleteFunc(r.retainedVendorSales, func(_ *craft, prices []moneyChange) bool {
		return slices.ContainsFunc(prices, func(price moneyChange) bool {
			return unexplained[price.walletKey].Cmp(getOrCreate(certain, price.walletKey)) < 0
		})
	})
	return len(r.retainedVendorSales) < previousCount
}

// retainCorrectedUnits repeats the last pass with the retained corrections. No rule covers their past, so the entries stay
// those of the last pass, and one with ruleRetained has the difference.
func (r *reversal) retainCorrectedUnits() {
	for _, source := range r.origins {
		if prices := r.listDeferredCraftMoney(source); len(prices) > 0 && source.craft.isVendorSale {
			r.retainedVendorSales[source.craft] = prices
		}
	}
	if len(r.retainedVendorSales) == 0 && !slices.ContainsFunc(r.correctedLots, func(corrected correctedLot) bool {
		return corrected.hasSameSelection && corrected.origin.deferralReason != ""
	}) {
		return
	}
	coveredEntries := r.entries
	r.includesRetained = true
	for r.reverseOrigins(); r.dropUnprovenVendorSales(); {
		r.reverseOrigins()
	}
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

// retainChargebacks lowers what is due to each account by its deferred mints of money, as far as rule version 0 has charged them back.
func (r *reversal) retainChargebacks() {
	certain, possible := r.listDeferredMoney()
	taken, unexplained := r.computeLegacyChargebacks(possible)
	for _, minted := range possible.listChanges() {
		minted.amount = slices.MinFunc([]*big.Int{minted.amount, unexplained[minted.walletKey]}, (*big.Int).Cmp)
		// The other chargebacks may have become due only later, so they do not lower what was certainly charged.
		if amount := certain[minted.walletKey]; amount != nil && taken[minted.walletKey].Cmp(amount) >= 0 && amount.Cmp(minted.amount) > 0 {
			minted.amount = amount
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
