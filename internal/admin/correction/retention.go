package correction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
)

// A deferral means that nothing more is done. What a correction with the same selection has done to units or money that are deferred
// now, by later rules or for another ticket, is retained: the plan neither mints them again nor takes back what was returned for them.

// describeLegacyChargeback returns the start of the reason for deferred money that was minted at timestamp. It is empty unless a plan with
// rule version 0 and the same selection has followed, which may have charged the money back without any net change of its wallet.
func (t *trace) describeLegacyChargeback(timestamp int64) string {
	for _, applyTimestamp := range t.legacyApplyTimestamps {
		if applyTimestamp >= timestamp {
			return "what was charged back earlier is not returned; "
		}
	}
	return ""
}

// retainCorrectedUnits repeats the last pass with the retained corrections. No rule covers their past, so the entries stay
// those of the last pass, and one with ruleRetained has the difference.
func (r *reversal) retainCorrectedUnits() {
	if !slices.ContainsFunc(r.correctedLots, func(corrected correctedLot) bool {
		return corrected.hasSameSelection && corrected.origin.deferralReason != ""
	}) {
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

// amountRange is the amounts from low to high.
type amountRange struct{ low, high *big.Int }

func getMin(left, right *big.Int) *big.Int {
	return slices.MinFunc([]*big.Int{left, right}, (*big.Int).Cmp)
}

func getMax(left, right *big.Int) *big.Int {
	return slices.MaxFunc([]*big.Int{left, right}, (*big.Int).Cmp)
}

// clampAmount returns the amount in the range that is nearest to amount.
func (a amountRange) clampAmount(amount *big.Int) *big.Int {
	return getMax(a.low, getMin(a.high, amount))
}

func (a amountRange) containsAmount(amount *big.Int) bool {
	return a.clampAmount(amount).Cmp(amount) == 0
}

func (a amountRange) isExact() bool { return a.low.Cmp(a.high) == 0 }

// signedBounds has the least and the greatest sum of the positive, and of the negative, terms of a sum.
type signedBounds struct{ minCredit, maxCredit, minDebit, maxDebit big.Int }

func (s *signedBounds) getNetRange() amountRange {
	return amountRange{new(big.Int).Add(&s.minCredit, &s.minDebit), new(big.Int).Add(&s.maxCredit, &s.maxDebit)}
}

// legacyParts divides what a legacy plan has found due for one key into the parts that the present rules cover and defer.
type legacyParts struct {
	covered, deferred signedBounds
	// unpricedRefund is the deferred refund of the retained burns. The account may be owed that even if its step was not applied.
	unpricedRefund big.Int
	// termCount bounds the difference from the plan's own rounding.
	termCount int64
}

// addPart adds a term between certain and possible, which has the same sign and is at least as far from 0.
func (l *legacyParts) addPart(isDeferred bool, certain, possible *big.Int) {
	bounds := &l.covered
	if l.termCount++; isDeferred {
		bounds = &l.deferred
	}
	if possible.Sign() > 0 {
		bounds.minCredit.Add(&bounds.minCredit, certain)
		bounds.maxCredit.Add(&bounds.maxCredit, possible)
	} else {
		bounds.minDebit.Add(&bounds.minDebit, possible)
		bounds.maxDebit.Add(&bounds.maxDebit, certain)
	}
}

func (l *legacyParts) hasDeferredPart() bool {
	return l.deferred.maxCredit.Sign() != 0 || l.deferred.minDebit.Sign() != 0
}

// getNetRange returns the range of the plan's net change.
func (l *legacyParts) getNetRange() amountRange {
	covered, deferred := l.covered.getNetRange(), l.deferred.getNetRange()
	return amountRange{covered.low.Add(covered.low, deferred.low), covered.high.Add(covered.high, deferred.high)}
}

// mayAddUpTo reports whether the plan's net change can have been amount.
func (l *legacyParts) mayAddUpTo(amount *big.Int) bool {
	return new(big.Int).Sub(l.getNetRange().clampAmount(amount), amount).CmpAbs(big.NewInt(l.termCount)) <= 0
}

// findPartialRange returns the range of the deferred part of applied, a net change that may have any share of each part.
func (l *legacyParts) findPartialRange(applied *big.Int) amountRange {
	return l.limitToDeferredPart(amountRange{new(big.Int).Sub(applied, &l.covered.maxCredit), new(big.Int).Sub(applied, &l.covered.minDebit)})
}

// findRetainedRange returns the range of the deferred part of applied, the net change that the plan has made.
func (l *legacyParts) findRetainedRange(applied *big.Int) amountRange {
	if least := l.getNetRange().clampAmount(new(big.Int)); applied.CmpAbs(least) < 0 || applied.Sign()*least.Sign() < 0 {
		// A short wallet or an operator has lowered the net change, at the expense of any part.
		return l.findPartialRange(applied)
	}
	// The deferred part is whole, as far as the covered parts in the plan leave room for that.
	subtractCovered := func(covered *big.Int) *big.Int { return new(big.Int).Sub(applied, covered) }
	deferred := l.deferred.getNetRange()
	return l.limitToDeferredPart(amountRange{
		amountRange{subtractCovered(&l.covered.maxCredit), subtractCovered(&l.covered.maxDebit)}.clampAmount(deferred.low),
		amountRange{subtractCovered(&l.covered.minCredit), subtractCovered(&l.covered.minDebit)}.clampAmount(deferred.high),
	})
}

func (l *legacyParts) limitToDeferredPart(retained amountRange) amountRange {
	if retained.isExact() {
		// The record decides it, also where the plan has rounded differently.
		return retained
	}
	possible := amountRange{&l.deferred.minDebit, &l.deferred.maxCredit}
	return amountRange{possible.clampAmount(retained.low), possible.clampAmount(retained.high)}
}

// findRetainedRanges returns the range of the deferred part of each net change that the legacy plans with the same selection have made.
func (r *reversal) findRetainedRanges(ctx context.Context) (map[accountChangeKey]amountRange, error) {
	ranges := map[accountChangeKey]amountRange{}
	for _, timestamp := range slices.Sorted(maps.Keys(r.legacyApplyTimestamps)) {
		plan, err := r.computeLegacyPlan(ctx, timestamp)
		if err != nil {
			return nil, err
		}
		for key, parts := range plan.parts {
			corrections := cmp.Or(r.corrections[key.account], &accountCorrections{})
			applied := cmp.Or(corrections.legacyTotal[key.changeKey], new(big.Int))
			switch net := parts.getNetRange(); {
			case !parts.hasDeferredPart() || timestamp < corrections.legacyPlanTimestamp:
			case timestamp == corrections.legacyPlanTimestamp, net.isExact() && net.containsAmount(applied):
				ranges[key] = parts.findRetainedRange(applied)
			default:
				// The account has no record of this plan. Its step was not applied, or it had none since its parts cancelled out.
				retained, hasRange := ranges[key]
				if !hasRange && corrections.legacyTotal != nil && corrections.legacyPlanTimestamp == 0 {
					// Plans with narrower flags have had some of the parts.
					retained = parts.findPartialRange(applied)
				} else if !hasRange {
					retained = amountRange{new(big.Int), &parts.unpricedRefund}
				}
				if netted := parts.findRetainedRange(applied); parts.mayAddUpTo(applied) {
					retained = amountRange{getMin(retained.low, netted.low), getMax(retained.high, netted.high)}
				}
				ranges[key] = retained
			}
		}
	}
	return ranges, nil
}

// retainLegacyChanges adds the deferred parts of the legacy plans' changes to what is due, from which all earlier changes have been subtracted.
// Where the record gives only a range, it leaves what is due in every case, and defers the rest.
func (r *reversal) retainLegacyChanges(ctx context.Context) error {
	ranges, err := r.findRetainedRanges(ctx)
	if err != nil {
		return err
	}
	for _, key := range slices.SortedFunc(maps.Keys(ranges), func(left, right accountChangeKey) int {
		return cmp.Or(cmp.Compare(left.account, right.account), left.compareKey(right.changeKey))
	}) {
		bounds := ranges[key]
		retained := bounds.clampAmount(new(big.Int).Neg(cmp.Or(r.due[key.account][key.changeKey], new(big.Int))))
		adjustment := Adjustment{Account: ID(key.account), Currency: key.asset, Change: new(big.Rat).SetInt(retained)}
		if key.changeType == changeRestoration {
			adjustment.ItemType, adjustment.Currency = key.asset, 0
		}
		if retained.Sign() != 0 {
			r.addChange(key.account, key.changeKey, retained)
			entry := r.getEntry(reversalKey{rule: ruleRetained})
			entry.Adjustments = append(entry.Adjustments, adjustment)
		}
		if !bounds.isExact() {
			low, high := new(big.Int).Sub(bounds.low, retained), new(big.Int).Sub(bounds.high, retained)
			r.undecided = append(r.undecided, Deferral{
				Account: adjustment.Account, ItemType: adjustment.ItemType, Currency: adjustment.Currency, Holding: Holding{Quantity: clampToInt64(new(big.Int).Sub(high, low))},
				Reason: fmt.Sprintf("beyond its step, a change between %+d and %+d is due: an earlier release recorded only its net change, a part of which is deferred now", low, high),
			})
		}
	}
	return nil
}
