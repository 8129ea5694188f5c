package correction

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func isMint(effect *meridianv1.Effect) bool {
	return effect.Type == itemMinted || effect.Type == moneyMinted
}

// readSupplyChange returns the change of effect, which mints or burns money.
func readSupplyChange(effect *meridianv1.Effect) moneyChange {
	change := moneyChange{walletKey{effect.Account, effect.Currency}, big.NewInt(effect.Amount)}
	if effect.Type == moneyBurned {
		change.amount.Neg(change.amount)
	}
	return change
}

func hasFaultyUnits(burned input) bool { return len(burned.lots) > 0 }

func hasCleanUnits(burned input) bool { return burned.getFaultyQuantity() < burned.quantity }

func (e *stackEdit) isSelectedMint(effect *meridianv1.Effect) bool {
	return e.isSelected && e.trace.selection.hasMint(effect)
}

// applyTransaction applies a transaction of the game that has a faulty mint or changes a faulty stack.
func (t *trace) applyTransaction(ctx context.Context, edit *stackEdit) error {
	storedIssuer, err := t.readStoredIssuer(ctx, edit.record)
	if err != nil {
		return err
	}
	edit.terms = readTerms(edit.record, storedIssuer)
	edit.isPlainMint, edit.createdContractID = edit.terms.isPlainMint(&t.selection), findFreeContract(edit.record)
	if err := edit.findCraft(ctx); err != nil {
		return err
	}
	if err := edit.applyEffects(ctx); err != nil {
		return err
	}
	if edit.craftOrigin == nil {
		edit.recordFaultyMoney()
	} else if err := edit.completeCraft(ctx); err != nil {
		return err
	}
	for _, burned := range edit.inputs {
		if quantity := burned.getFaultyQuantity(); edit.craftOrigin != nil {
			addInt64(&getOrCreate(t.flows, burned.itemType).crafted, quantity)
		} else if quantity > 0 {
			addInt64(&getOrCreate(t.flows, burned.itemType).consumed, quantity)
			addInt64(getOrCreate(t.consumingKinds, strings.Clone(edit.record.Kind)), quantity)
		}
	}
	for _, effect := range edit.record.Effects {
		edit.countMint(effect)
	}
	edit.claimConversion()
	edit.deferUpgrades()
	edit.recordTransfers()
	return nil
}

// findCraft sets craftOrigin if the transaction is a craft. An output can precede the inputs, so this needs a pass of its own.
func (e *stackEdit) findCraft(ctx context.Context) error {
	if !slices.Contains(e.trace.selection.CraftKinds, e.record.Kind) || !slices.ContainsFunc(e.record.Effects, isMint) {
		return nil
	}
	preview := stackEdit{trace: e.trace, record: e.record, copies: map[uint64]*stack{}}
	if err := preview.applyEffects(ctx); err != nil {
		return err
	}
	e.hasFaultyInput = slices.ContainsFunc(preview.inputs, hasFaultyUnits)
	if !e.hasFaultyInput && (!e.isSelected || e.terms.hasOnlyMints()) {
		return nil
	}
	sharingReason := e.trace.findConflictReason(getConversionKey(e.record))
	made := &origin{
		craft:           &craft{position: getPosition(e.record), moneyChanges: e.terms.moneyChanges, isShared: sharingReason != ""},
		permanentReason: cmp.Or(sharingReason, e.terms.findCraftDeferralReason()), isContested: sharingReason != "",
	}
	for _, burned := range preview.inputs {
		for _, faulty := range burned.lots {
			made.permanentReason, made.isContested = cmp.Or(made.permanentReason, faulty.origin.permanentReason), made.isContested || faulty.origin.isContested
		}
	}
	e.craftOrigin = e.trace.addOrigin(made)
	return nil
}

// findMintOrigin returns the origin of the faulty units that effect mints.
func (e *stackEdit) findMintOrigin(effect *meridianv1.Effect) *origin {
	holder := holderKey{effect.Account, effect.ItemType}
	if e.craftOrigin != nil {
		return e.trace.addOrigin(&origin{previous: e.craftOrigin, holder: holder})
	}
	if reason := e.findMintDeferralReason(effect); reason != "" {
		return e.trace.addOrigin(&origin{holder: holder, permanentReason: reason, isContested: e.trace.conflicts[getConversionKey(e.record)] != ""})
	}
	if e.trace.mintOrigins[holder] == nil {
		e.trace.mintOrigins[holder] = e.trace.addOrigin(&origin{holder: holder})
	}
	return e.trace.mintOrigins[holder]
}

// findMintDeferralReason returns "" if mint, in a transaction that is no craft, can be reversed.
func (e *stackEdit) findMintDeferralReason(mint *meridianv1.Effect) string {
	if reason := e.trace.findConflictReason(getConversionKey(e.record)); reason != "" || e.isPlainMint || isContractMint(mint, e.createdContractID) {
		return reason
	}
	return describeMintCost(e.record)
}

// completeCraft records the inputs and the outputs of the craft, and defers it unless they determine a share to reverse.
func (e *stackEdit) completeCraft(ctx context.Context) error {
	made, mintedMoney := e.craftOrigin.craft, walletAmounts{}
	var firstOutput *meridianv1.Effect
	var hasCleanMoney bool
	for _, effect := range e.record.Effects {
		if effect.Type == moneyBurned || effect.Type == moneyMinted && !e.isSelectedMint(effect) {
			made.legacyMoneyChanges = append(made.legacyMoneyChanges, readSupplyChange(effect))
		}
		if !isMint(effect) {
			continue
		}
		firstOutput = cmp.Or(firstOutput, effect)
		made.hasMixedOutputs = made.hasMixedOutputs || effect.ItemType != firstOutput.ItemType || !slices.Equal(effect.Attributes, firstOutput.Attributes)
		if addInt64(&made.outputQuantity, effect.Quantity); effect.Type == moneyMinted {
			mintedMoney.addAmount(effect.Account, effect.Currency, effect.Amount)
			hasCleanMoney = hasCleanMoney || !e.hasFaultyInput && !e.isSelectedMint(effect)
		}
	}
	made.inputs, made.mintedMoney, made.isVendorSale = e.inputs, mintedMoney.listChanges(), made.outputQuantity.Sign() == 0 && !e.isSelected
	hasUnitPrice := true
	if made.isVendorSale && slices.ContainsFunc(e.inputs, hasCleanUnits) {
		var err error
		if hasUnitPrice, err = e.hasEqualInputs(ctx); err != nil {
			return err
		}
	}
	burnsOwnOutput := func(burned input) bool {
		return slices.ContainsFunc(burned.lots, func(faulty lot) bool { return faulty.origin.isDerivedFrom(e.craftOrigin) })
	}
	var reason string
	switch {
	case e.record.Kind == kindJobDelivery && !e.hasFaultyInput:
		// Its reversal would restore the contract item in the escrow.
		reason = fmt.Sprintf("transaction %d delivers a job whose start is not faulty, so its inputs are unknown", e.record.TransactionId)
		made.isLegacyDeferral = len(e.inputs) == 1 && slices.ContainsFunc(e.record.Effects, func(effect *meridianv1.Effect) bool {
			return effect.Type == itemMinted && effect.Account != e.inputs[0].account
		})
	case !hasUnitPrice || hasCleanMoney || slices.ContainsFunc(e.inputs, burnsOwnOutput):
		reason = describeMissingPrice(e.record)
	}
	e.craftOrigin.permanentReason = cmp.Or(e.craftOrigin.permanentReason, reason)
	return nil
}

// isDerivedFrom reports whether o is the mint of an output of made, or only defers that.
func (o *origin) isDerivedFrom(made *origin) bool {
	for o.previous != nil && o.transfer == nil {
		o = o.previous
	}
	return o == made
}

// hasEqualInputs reports whether all inputs have one owner, one type and the same attributes.
func (e *stackEdit) hasEqualInputs(ctx context.Context) (bool, error) {
	first := e.inputs[0]
	var itemIDs []uint64
	for _, burned := range e.inputs {
		if burned.account != first.account || burned.itemType != first.itemType {
			return false, nil
		}
		itemIDs = append(itemIDs, burned.itemID)
	}
	if len(itemIDs) == 1 {
		return true, nil
	}
	if err := e.trace.loadAttributes(ctx, itemIDs); err != nil {
		return false, err
	}
	variants := map[string]bool{}
	for _, burned := range e.inputs {
		attributes, err := e.trace.findAttributes(burned.itemID, getPosition(e.record))
		if err != nil {
			return false, err
		}
		variants[attributes] = true
	}
	return len(variants) == 1, nil
}

// countMint counts effect if it mints faulty units or money.
func (e *stackEdit) countMint(effect *meridianv1.Effect) {
	t := e.trace
	if !e.isSelectedMint(effect) {
		if effect.Type == itemMinted && e.hasFaultyInput {
			addInt64(&getOrCreate(t.flows, effect.ItemType).produced, effect.Quantity)
		}
		return
	}
	if t.mintCount++; effect.Type == itemMinted {
		addInt64(&getOrCreate(t.flows, effect.ItemType).minted, effect.Quantity)
	} else {
		addInt64(getOrCreate(t.mintedMoney, effect.Currency), effect.Amount)
		isDeferred := e.craftOrigin == nil && e.findMintDeferralReason(effect) != ""
		t.selectedMints = append(t.selectedMints, selectedMint{readSupplyChange(effect), e.record.Timestamp, e.craftOrigin, isDeferred})
	}
}

// recordFaultyMoney makes the selected mints of money due, or defers them, in a transaction that is no craft.
func (e *stackEdit) recordFaultyMoney() {
	t, isFree := e.trace, map[uint32]bool{}
	for _, effect := range e.record.Effects {
		if effect.Type != moneyMinted || !e.isSelectedMint(effect) {
			continue
		}
		reason := e.findMintDeferralReason(effect)
		if isFree[effect.Currency] = reason == ""; reason != "" {
			deferral := Deferral{Account: ID(effect.Account), Currency: effect.Currency, Holding: Holding{Quantity: effect.Amount}, Reason: reason}
			t.deferredMoney = append(t.deferredMoney, deferredMint{deferral, e.record.Timestamp})
		}
	}
	for _, change := range e.terms.moneyChanges {
		if isFree[change.currency] {
			total := getOrCreate(t.chargeableMoney, change.walletKey)
			total.Add(total, change.amount)
		}
	}
}

// deferUpgrades defers the older faulty stacks whose attributes a craft kind has set, if any account may have given something for that.
func (e *stackEdit) deferUpgrades() {
	if !slices.Contains(e.trace.selection.CraftKinds, e.record.Kind) || e.terms.hasOnlyFreeUpgrades() {
		return
	}
	var upgradedIDs []uint64
	for _, effect := range e.record.Effects {
		// A later merge or split of the transaction passes the attributes on to another stack.
		switch {
		case effect.Type == itemAttributesSet && !e.terms.isMinted[effect.ItemId], effect.Type == itemMerged && slices.Contains(upgradedIDs, effect.RelatedItemId):
			upgradedIDs = append(upgradedIDs, effect.ItemId)
		case effect.Type == itemSplit && slices.Contains(upgradedIDs, effect.ItemId):
			upgradedIDs = append(upgradedIDs, effect.RelatedItemId)
		}
	}
	for _, itemID := range upgradedIDs {
		if upgraded := e.trace.stacks[itemID]; upgraded != nil {
			reason := fmt.Sprintf("transaction %d of kind %s has spent items or money on its attributes", e.record.TransactionId, e.record.Kind)
			e.trace.extendOrigins(&upgraded.holding, origin{permanentReason: reason})
		}
	}
}

// recordTransfers makes the transaction the origin of the faulty units that it has sent: as a gift, as a sale, or as a deferral.
func (e *stackEdit) recordTransfers() {
	terms := e.terms
	if len(terms.shipments) == 0 {
		return
	}
	recorded := &transfer{position: getPosition(e.record), legacySale: readLegacySale(e.record)}
	if e.craftOrigin == nil {
		recorded.quantity = terms.findSoldQuantity()
	}
	isSale := recorded.quantity > 0
	if isSale {
		recorded.moneyChanges = terms.moneyChanges
	}
	isGiftBySender := map[uint64]bool{}
	for _, sent := range terms.shipments {
		arrived := e.trace.stacks[sent.itemID]
		if arrived == nil {
			continue
		}
		event := origin{transfer: recorded, sender: sent.sender, holder: holderKey{sent.recipient, sent.itemType}}
		if _, isKnown := isGiftBySender[sent.sender]; !isKnown {
			isGiftBySender[sent.sender] = e.isPlainMint || terms.hasOnlyMints() || terms.isGift(terms.findParty(sent.sender))
		}
		// The reversal of a craft includes the payments for its outputs.
		if !isSale && !isGiftBySender[sent.sender] && (e.craftOrigin == nil || !sent.isMinted) {
			event.permanentReason, event.isUnpriced = describeMissingPrice(e.record), e.craftOrigin == nil
		}
		e.trace.extendOrigins(&arrived.holding, event)
	}
}
