package correction

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// These checks require that a reversed transaction has no effect beyond its rule. They judge each account's net changes, not the terms of rules.go.

// computeNetUnits returns the net change of the units of each type in each account.
func (e *evidence) computeNetUnits() assetTotals {
	netUnits := assetTotals{}
	for key, gained := range e.gained {
		netUnits.addAmount(key, gained)
	}
	for key, lost := range e.lost {
		netUnits.addAmount(key, new(big.Rat).Neg(lost))
	}
	return netUnits
}

// computeNetChanges is computeNetUnits with the wallets.
func (e *evidence) computeNetChanges() assetTotals {
	netChanges := e.computeNetUnits()
	maps.Copy(netChanges, e.money)
	return netChanges
}

// isContractStep reports whether an escrow may pay, or burn a contract item, beside the two parties.
func (e *evidence) isContractStep() bool {
	return e.kind == kindExchangeAcceptance || e.kind == kindCourierAcceptance || e.kind == kindCourierDelivery
}

// requireNoEffect fails for the first of effects that is not nil.
func requireNoEffect(effects ...*meridianv1.Effect) error {
	for _, effect := range effects {
		if effect != nil {
			return fmt.Errorf("it does not cover the effect %v on account %d", effect.Type, effect.Account)
		}
	}
	return nil
}

func listAccounts(totals assetTotals) map[ID]bool {
	accounts := map[ID]bool{}
	for key := range totals {
		accounts[key.account] = true
	}
	return accounts
}

// isFreeOfCost reports whether nothing is burned or set, and no account has less of an asset than before plus its clean mints of money.
func (e *evidence) isFreeOfCost(selection *Selection) bool {
	for key, change := range e.computeNetChanges() {
		if change.Sign() < 0 || key.currency != 0 && !selection.hasCurrency(key.currency) && change.Cmp(e.mintedMoney.getTotal(key)) < 0 {
			return false
		}
	}
	return len(e.burned) == 0 && e.setting == nil && e.unknown == nil
}

// checkGiftEffects requires that only the senders, which are the accounts of returned, lose anything, that they gain nothing for it, and that only recipients keep a mint.
func (e *evidence) checkGiftEffects(returned assetTotals) error {
	if err := requireNoEffect(e.setting, e.unknown); err != nil || e.isContractStep() {
		return err
	}
	isSender, netChanges := listAccounts(returned), e.computeNetChanges()
	if !slices.ContainsFunc(slices.Collect(maps.Values(netChanges)), func(change *big.Rat) bool { return change.Sign() < 0 }) {
		return nil
	}
	for key, change := range netChanges {
		isMinted := e.minted[key] != nil || e.mintedMoney[key] != nil
		if change.Sign() < 0 && !isSender[key.account] || change.Sign() > 0 && (isSender[key.account] || isMinted && !e.isRecipient[key.account]) {
			return fmt.Errorf("it does not cover the change of %s in %v", change.RatString(), key)
		}
	}
	return nil
}

// checkSaleEffects requires that no money is minted, and that only the sold type changes, in the seller's and the buyer's account.
func (e *evidence) checkSaleEffects(taken, returned assetTotals) error {
	if err := requireNoEffect(e.setting, e.unknown); err != nil {
		return err
	}
	for key := range e.mintedMoney {
		return fmt.Errorf("it does not cover the mint of %v", key)
	}
	for key, change := range e.computeNetUnits() {
		if change.Sign() != 0 && taken[key] == nil && returned[key] == nil && !e.isContractStep() {
			return fmt.Errorf("it does not cover the change of %s in %v", change.RatString(), key)
		}
	}
	return nil
}

// checkCraftEffects requires that only a job sends older items, and that no account gains money in a craft that sets a claim or attributes.
func (e *evidence) checkCraftEffects() error {
	for key, change := range e.money {
		if change.Sign() > 0 && e.setting != nil && !e.isContractStep() {
			return fmt.Errorf("%v may be for a setting: %w", key, requireNoEffect(e.setting))
		}
	}
	for key, change := range e.computeNetUnits() {
		if new(big.Rat).Add(change, e.burned.getTotal(key)).Sign() < 0 && e.kind != kindJobStart && e.kind != kindJobDelivery {
			return fmt.Errorf("it does not cover the transfer of %v", key)
		}
	}
	return requireNoEffect(e.unknown)
}

// trackUpgrades updates burnedStacks and upgrades. It covers only stacks that are faulty by their own mint, since any other may have been clean at the time.
func (c *planChecker) trackUpgrades(record *meridianv1.TransactionRecord, isSelected bool) {
	var upgradedIDs []uint64
	for _, effect := range record.Effects {
		if effect.Type == itemAttributesSet && c.burnedStacks[effect.ItemId] {
			upgradedIDs = append(upgradedIDs, effect.ItemId)
		}
	}
	if len(upgradedIDs) > 0 && slices.Contains(c.plan.Selection.CraftKinds, record.Kind) {
		hasCost := hasEffect(record, claimSet) || hasEffect(record, itemBurned)
		for _, change := range readTransactionEvidence(record).computeNetChanges() {
			hasCost = hasCost || change.Sign() < 0
		}
		for _, itemID := range upgradedIDs {
			if hasCost && findContractRoles(record, 0).escrow == 0 {
				c.upgrades[itemID] = record.TransactionId
			}
		}
	}
	for _, effect := range record.Effects {
		if _, isBurned := c.burnedStacks[effect.ItemId]; isBurned && (effect.Type == itemMinted || effect.Type == itemMerged) {
			c.burnedStacks[effect.ItemId] = isSelected && c.plan.Selection.hasMint(effect)
			delete(c.upgrades, effect.ItemId)
		}
	}
}
