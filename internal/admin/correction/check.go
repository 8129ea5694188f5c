package correction

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// asset is the units of one type, or the money of one currency, in an account. Account 0 stands for all accounts.
type asset struct {
	account            ID
	itemType, currency uint32
}

func (a asset) String() string {
	if a.currency != 0 {
		return fmt.Sprintf("currency %d of account %d", a.currency, a.account)
	}
	return fmt.Sprintf("item type %d of account %d", a.itemType, a.account)
}

func getAsset(effect *meridianv1.Effect) asset {
	return asset{ID(effect.Account), effect.ItemType, effect.Currency}
}

// assetTotals has a signed total for each asset.
type assetTotals map[asset]*big.Rat

func (t assetTotals) addAmount(key asset, amount *big.Rat) {
	total := getOrCreate(t, key)
	total.Add(total, amount)
}

func (t assetTotals) addInt64(key asset, amount int64) {
	t.addAmount(key, new(big.Rat).SetInt64(amount))
}

// getTotal returns a value that the caller must not modify.
func (t assetTotals) getTotal(key asset) *big.Rat {
	if t[key] == nil {
		return new(big.Rat)
	}
	return t[key]
}

// planChecker compares a plan with the feed. It uses no state and no rule of the trace, only the plan and the records that it names.
type planChecker struct {
	plan *Plan
	// unchecked has the reversals by transaction ID, until the feed reaches it.
	unchecked map[ID][]*Reversal
	// selected has the faulty mints outside the reversed crafts, and applied the net changes of the ticket's earlier corrections.
	selected, applied assetTotals
	// burnedStacks has the stacks that the steps burn from. The value is true from a stack's faulty mint until another is merged into it.
	burnedStacks map[uint64]bool
	// upgrades has, for such a stack, the transaction that has set its attributes at a cost.
	upgrades map[uint64]uint64
	// isApplied is true once the feed has had a correction of the ticket with all of the plan's selection.
	isApplied bool
}

// checkPlan reads the feed up to the position of plan, which is its timestamp and lastTransactionID. It fails unless
//   - each reversal takes only what its transaction gave, at most once, and returns the same share of what was given for it,
//   - no reversed transaction has an effect that its rule does not cover, and no burned stack has a paid upgrade,
//   - each account's step and earlier corrections are the sum of its reversals, and
//   - the burns are within the units that the balances state.
func checkPlan(ctx context.Context, ledger *client.Client, plan *Plan, lastTransactionID uint64) error {
	c := planChecker{plan: plan, unchecked: map[ID][]*Reversal{}, selected: assetTotals{}, applied: assetTotals{}, burnedStacks: map[uint64]bool{}, upgrades: map[uint64]uint64{}}
	for _, step := range plan.Steps {
		for held := range step.listHoldingQuantities() {
			c.burnedStacks[uint64(held.itemID)] = false
		}
	}
	for _, reversed := range plan.Reversals {
		if reversed.Rule != ruleMint && reversed.Rule != ruleRetained {
			c.unchecked[reversed.TransactionID] = append(c.unchecked[reversed.TransactionID], reversed)
		}
	}
	var violation error
	end := position{plan.Timestamp, lastTransactionID}
	request := &meridianv1.FeedRequest{StartTimestamp: plan.Selection.StartTimestamp, StopAtPresent: true, SkipImports: true}
	err := ledger.Feed(ctx, request, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			if violation == nil && !getPosition(record).isAfter(end) {
				violation = c.checkRecord(record)
			}
		}
		return violation
	})
	if err == nil {
		violation = c.checkTotals()
	}
	if violation != nil {
		return fmt.Errorf("the plan is refused, because it fails the check against the history: %w", violation)
	}
	return err
}

func (c *planChecker) checkRecord(record *meridianv1.TransactionRecord) error {
	if stored, isCorrection := parseMetadata(record, kindCorrection); isCorrection {
		if string(stored.Ticket) == c.plan.Ticket {
			own := c.plan.Selection.makeStoredSelection()
			c.isApplied = c.isApplied || stored.Selection.includes(&own)
			c.addCorrection(record)
		}
		return nil
	}
	reversals, selection := c.unchecked[ID(record.TransactionId)], &c.plan.Selection
	delete(c.unchecked, ID(record.TransactionId))
	isCraft := slices.ContainsFunc(reversals, func(reversed *Reversal) bool { return reversed.Rule == ruleCraft })
	if isCraft && !slices.Contains(selection.CraftKinds, record.Kind) {
		return fmt.Errorf("transaction %d is reversed as a craft, but has kind %s", record.TransactionId, record.Kind)
	}
	isSelected := record.Timestamp < selection.getEndTimestamp() && selection.matchesTransaction(record)
	if isSelected && !isCraft {
		c.addSelectedMints(record, slices.ContainsFunc(reversals, func(reversed *Reversal) bool { return reversed.Rule == ruleSale }))
	}
	c.trackUpgrades(record, isSelected)
	if len(reversals) == 0 {
		return nil
	}
	return checkReversals(record, reversals)
}

// addSelectedMints adds the mints of record to selected, for their accounts and for all, unless something was given for them that
// no reversal of a sale returns. Money may also be taken where record has paid it.
func (c *planChecker) addSelectedMints(record *meridianv1.TransactionRecord, isSale bool) {
	isMinted, contractID := map[uint32]bool{}, findFreeContract(record)
	isCovered := isSale || readTransactionEvidence(record).isFreeOfCost(&c.plan.Selection)
	for _, effect := range record.Effects {
		if c.plan.Selection.hasMint(effect) && (isCovered || isContractMint(effect, contractID)) {
			isMinted[effect.Currency] = true
			c.selected.addInt64(getAsset(effect), effect.Quantity+effect.Amount)
			c.selected.addInt64(asset{itemType: effect.ItemType, currency: effect.Currency}, effect.Quantity+effect.Amount)
		}
	}
	for _, effect := range record.Effects {
		if effect.Type == moneySent && isMinted[effect.Currency] {
			c.selected.addInt64(asset{account: ID(effect.Counterparty), currency: effect.Currency}, effect.Amount)
		}
	}
}

func (c *planChecker) addCorrection(record *meridianv1.TransactionRecord) {
	for _, effect := range record.Effects {
		switch effect.Type {
		case itemMinted, moneyMinted:
			c.applied.addInt64(getAsset(effect), effect.Quantity+effect.Amount)
		case itemBurned, moneyBurned:
			c.applied.addInt64(getAsset(effect), -effect.Quantity-effect.Amount)
		default:
		}
	}
}

func (c *planChecker) checkTotals() error {
	for transactionID := range c.unchecked {
		return fmt.Errorf("the history lacks transaction %d", transactionID)
	}
	for itemID, transactionID := range c.upgrades {
		return fmt.Errorf("it burns item %d, whose attributes transaction %d has set at a cost", itemID, transactionID)
	}
	// unexplained becomes the reversals minus the earlier corrections and the steps.
	unexplained := assetTotals{}
	for _, reversed := range c.plan.Reversals {
		if reversed.Rule == ruleRetained && !c.isApplied {
			return fmt.Errorf("it retains corrections, and ticket %q has none with this selection", c.plan.Ticket)
		}
		for _, adjustment := range reversed.Adjustments {
			key := adjustment.getAsset()
			if unexplained.addAmount(key, adjustment.Change); reversed.Rule != ruleMint {
				continue
			}
			for _, limited := range []asset{key, {itemType: key.itemType, currency: key.currency}} {
				if c.selected.addAmount(limited, adjustment.Change); adjustment.Change.Sign() > 0 || c.selected[limited].Sign() < 0 {
					return fmt.Errorf("the reversal of the mints of %v exceeds the selected mints for which nothing was given", key)
				}
			}
		}
	}
	for key, amount := range c.applied {
		unexplained.addAmount(key, new(big.Rat).Neg(amount))
	}
	for _, step := range c.plan.Steps {
		subtractStep(unexplained, step)
	}
	for key, amount := range unexplained {
		if amount.Sign() != 0 {
			return fmt.Errorf("the step differs by %s in %v from its reversals", amount.RatString(), key)
		}
	}
	return c.checkBalances()
}

// subtractStep subtracts the changes of step from totals. An amount of 2^63 - 1 leaves the rest to a later plan, so it covers any greater total.
func subtractStep(totals assetTotals, step Step) {
	limitedSigns := map[asset]int{}
	subtractAmount := func(key asset, amount int64) {
		if totals.addInt64(key, -amount); amount == math.MaxInt64 || amount == -math.MaxInt64 {
			limitedSigns[key] = big.NewInt(amount).Sign()
		}
	}
	for _, burn := range step.Burns {
		totals.addAmount(asset{account: step.Account, itemType: burn.ItemType}, new(big.Rat).SetInt(burn.Quantity.getInt()))
	}
	for _, wallet := range step.Wallets {
		subtractAmount(asset{account: step.Account, currency: wallet.Currency}, wallet.Amount)
	}
	for _, restored := range step.Restorations {
		subtractAmount(asset{account: step.Account, itemType: restored.ItemType}, restored.Quantity)
	}
	for _, chargeback := range step.ItemChargebacks {
		subtractAmount(asset{account: step.Account, itemType: chargeback.ItemType}, -chargeback.Quantity)
	}
	for key, sign := range limitedSigns {
		if totals[key].Sign() == sign {
			delete(totals, key)
		}
	}
}

// checkBalances requires that the steps burn no more of each item type than the summary has in stacks and books.
func (c *planChecker) checkBalances() error {
	held := assetTotals{}
	for _, balance := range c.plan.Balances {
		for _, text := range []string{balance.InStacks, balance.InBooks} {
			quantity, _ := new(big.Rat).SetString(text) // It is in decimal.
			held.addAmount(asset{itemType: balance.ItemType}, quantity)
		}
	}
	for itemType, totals := range c.plan.SumItems() {
		if limit := held.getTotal(asset{itemType: itemType}); new(big.Rat).SetInt(&totals.Burns).Cmp(limit) > 0 {
			return fmt.Errorf("the steps burn %v units of item type %d, and the summary has %s", &totals.Burns, itemType, limit.RatString())
		}
	}
	return nil
}
