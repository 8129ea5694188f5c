package correction

import (
	"context"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Rule version 0, that of release 57a4dd7e, priced each transaction by its record alone, and this file has those prices. No record says
// which units a plan had, so each part of a plan is known only as a range.

// legacySale is the price that rule version 0 gave quantity units of a transfer. It is the zero value for what that took for a gift.
type legacySale struct {
	seller, buyer        uint64
	currency             uint32
	quantity, value, fee int64
	// isDeferred is true for an exchange without a unit price.
	isDeferred bool
}

// readLegacySale returns a sale if record sends one stack, whose recipient pays the sender once, or if it accepts an exchange.
func readLegacySale(record *meridianv1.TransactionRecord) legacySale {
	shipments := slices.DeleteFunc(slices.Clone(record.Effects), func(effect *meridianv1.Effect) bool { return !isShipment(effect) })
	first := shipments[0]
	sold := legacySale{seller: first.Account, buyer: first.Counterparty}
	if record.Kind == kindExchangeAcceptance {
		return readLegacyExchange(record, shipments, sold)
	}
	payments := slices.DeleteFunc(slices.Clone(record.Effects), func(effect *meridianv1.Effect) bool {
		return effect.Type != moneySent || effect.Account != sold.buyer || effect.Counterparty != sold.seller
	})
	if len(shipments) != 1 || len(payments) != 1 {
		return legacySale{}
	}
	sold.currency, sold.quantity, sold.value = payments[0].Currency, first.Quantity, payments[0].Amount
	return sold
}

// readLegacyExchange completes sold. Its price is the net amount of all the acceptor's payments.
func readLegacyExchange(record *meridianv1.TransactionRecord, shipments []*meridianv1.Effect, sold legacySale) legacySale {
	isBarter, hasOneType, isActorBuyer := false, true, sold.buyer == record.Actor
	for _, sent := range shipments {
		sold.quantity += sent.Quantity
		isBarter, hasOneType = isBarter || sent.Counterparty != sold.buyer, hasOneType && sent.ItemType == shipments[0].ItemType && sold.quantity > 0
	}
	for _, payment := range record.Effects {
		if payment.Type != moneySent || payment.Account == payment.Counterparty {
			continue
		}
		if sold.currency = payment.Currency; (payment.Account == record.Actor) != isActorBuyer {
			sold.value -= payment.Amount
		} else if sold.value += payment.Amount; isActorBuyer {
			sold.seller = payment.Counterparty
		}
	}
	if isBarter || !hasOneType || sold.value <= 0 {
		return legacySale{isDeferred: isBarter || sold.value > 0}
	}
	return sold
}

// selectedMint is a selected mint of money, all of which rule version 0 charged back from the account that got it.
type selectedMint struct {
	moneyChange
	timestamp int64
	// craftOrigin is nil outside a craft, where isDeferred says whether the present rules defer the mint.
	craftOrigin *origin
	isDeferred  bool
}

// accountChangeKey identifies a wallet, or the restorations of one type with equal attributes in an account.
type accountChangeKey struct {
	account uint64
	changeKey
}

// legacyUnits counts the units of one origin whose past a legacy plan has reversed.
type legacyUnits struct {
	// minCovered is a lower bound of those that the present rules account for. The others have ended in a deferred sale to a vendor.
	minCovered, minDeferred, maxDeferred big.Rat
	// isDeferred is true if the plan deferred all of them, and mayBeDeferred if the record does not decide that.
	isDeferred, mayBeDeferred bool
}

// addUnits adds share of added. Rule version 0 rounded the sum of the covered and the deferred units down, so each of them may be a fraction.
func (u *legacyUnits) addUnits(added *legacyUnits, share *big.Rat) {
	u.maxDeferred.Add(&u.maxDeferred, new(big.Rat).Mul(&added.maxDeferred, share))
	if sum := new(big.Rat).Add(&added.minCovered, &added.minDeferred); sum.Sign() != 0 {
		roundedShare := new(big.Rat).SetInt(getShare(big.NewInt(1), new(big.Rat).Mul(sum, share)))
		roundedShare.Quo(roundedShare, sum)
		u.minCovered.Add(&u.minCovered, new(big.Rat).Mul(&added.minCovered, roundedShare))
		u.minDeferred.Add(&u.minDeferred, new(big.Rat).Mul(&added.minDeferred, roundedShare))
	}
}

func (u *legacyUnits) inheritDeferrals(earlier *legacyUnits) {
	u.isDeferred, u.mayBeDeferred = u.isDeferred || earlier.isDeferred, u.mayBeDeferred || earlier.mayBeDeferred
}

// legacyPlan has the bounds of what the plan of rule version 0 with timestamp, and the ticket's earlier ones, have found due together.
type legacyPlan struct {
	*reversal
	// Its apply traced again, and did the lesser of each step and of what was due then. So it may have included transactions up to applyTimestamp.
	timestamp, applyTimestamp int64
	units                     map[*origin]*legacyUnits
	parts                     map[accountChangeKey]*legacyParts
	// inputs awaits the attributes of its items.
	inputs []legacyInput
}

// legacyInput is an input with clean units of the craft source.
type legacyInput struct {
	input
	source *origin
}

// computeLegacyPlan needs the undone quantities of the last pass of r.
func (r *reversal) computeLegacyPlan(ctx context.Context, timestamp int64) (*legacyPlan, error) {
	p := &legacyPlan{reversal: r, timestamp: timestamp, applyTimestamp: r.legacyApplyTimestamps[timestamp], units: map[*origin]*legacyUnits{}, parts: map[accountChangeKey]*legacyParts{}}
	for _, source := range r.origins {
		p.markDeferrals(source)
	}
	for _, corrected := range r.correctedLots {
		if corrected.legacyPlanTimestamp != 0 && corrected.legacyPlanTimestamp <= timestamp {
			covered := &p.units[corrected.origin].minCovered
			covered.Add(covered, new(big.Rat).SetInt64(corrected.quantity))
		}
	}
	for _, source := range slices.Backward(r.origins) {
		if source.craft != nil {
			p.addCraft(source)
		} else if source.previous != nil {
			p.units[source.previous].addUnits(p.units[source], big.NewRat(1, 1))
			p.addSale(source)
		}
	}
	for _, minted := range r.selectedMints {
		isDeferred := minted.isDeferred || minted.craftOrigin != nil && r.isDeferredCraft(minted.craftOrigin)
		amount := new(big.Int).Neg(minted.amount)
		p.addPart(minted.getChangeKey(), minted.timestamp, isDeferred, amount, amount)
	}
	return p, p.addInputs(ctx)
}

func (w walletKey) getChangeKey() accountChangeKey {
	return accountChangeKey{w.account, changeKey{changeType: changeWallet, asset: w.currency}}
}

// isDeferredCraft reports whether a deferral has left all of the craft source unreversed.
func (r *reversal) isDeferredCraft(source *origin) bool {
	return (source.deferralReason != "" || source.catalogReason != "") && r.findCraftShare(source).Sign() == 0
}

// markDeferrals sets the flags of source, after those of the origins that it refers to.
func (p *legacyPlan) markDeferrals(source *origin) {
	units := getOrCreate(p.units, source)
	// Rule version 0 followed a courier's goods only by their stacks, and deferred a craft that another ticket shared by its own trace.
	units.mayBeDeferred = source.contract != nil && source.contract.deferralReason != ""
	if sent := source.transfer; sent != nil {
		units.isDeferred = sent.legacySale.isDeferred && sent.position.timestamp <= p.timestamp
	}
	if source.previous != nil {
		units.inheritDeferrals(p.units[source.previous])
	}
	if made := source.craft; made != nil {
		units.isDeferred, units.mayBeDeferred = made.isLegacyDeferral, made.outputQuantity.Sign() != 0 && p.isClaimedByOtherTicket(made)
		for _, burned := range made.inputs {
			for _, faulty := range burned.lots {
				units.inheritDeferrals(p.units[faulty.origin])
			}
		}
	}
}

func (t *trace) isClaimedByOtherTicket(made *craft) bool {
	for _, other := range t.otherTraces {
		if _, isClaimed := other.conversions[claimKey{made.position, conversionIndex, 0}]; isClaimed {
			return true
		}
	}
	return false
}

// addPart adds a term for the transaction at timestamp, as far as the plan or its apply can have seen that.
func (p *legacyPlan) addPart(key accountChangeKey, timestamp int64, isDeferred bool, certain, possible *big.Int) {
	if timestamp <= p.timestamp {
		getOrCreate(p.parts, key).addPart(isDeferred, certain, possible)
	} else if timestamp <= p.applyTimestamp {
		getOrCreate(p.parts, key).addPart(isDeferred, new(big.Int), possible)
	}
}

// addShares adds the part of amount for units, which are among arrivedQuantity of the total units that amount is for.
func (p *legacyPlan) addShares(key accountChangeKey, at position, amount *big.Int, units *legacyUnits, arrivedQuantity, total *big.Int) {
	getPart := func(quantity *big.Rat) *big.Int {
		return getShare(amount, new(big.Rat).Quo(quantity, new(big.Rat).SetInt(total)))
	}
	p.addPart(key, at.timestamp, false, getPart(&units.minCovered), new(big.Int).Sub(getPart(new(big.Rat).SetInt(arrivedQuantity)), getPart(&units.maxDeferred)))
	p.addPart(key, at.timestamp, true, getPart(&units.minDeferred), getPart(&units.maxDeferred))
}

func (p *legacyPlan) addSale(source *origin) {
	sent, units := source.transfer, p.units[source]
	if sent == nil || sent.legacySale.quantity == 0 || units.isDeferred {
		return
	}
	sold, arrivedQuantity := sent.legacySale, big.NewInt(source.arrivedQuantity)
	if source.isUnpriced {
		// The retained burns have no price in the present rules, so their refunds are deferred.
		retained := &source.undoneQuantity
		certain := slices.MinFunc([]*big.Rat{retained, &units.minCovered}, (*big.Rat).Cmp)
		units.minDeferred.Add(&units.minDeferred, certain)
		units.maxDeferred.Add(&units.maxDeferred, retained)
		units.minCovered.Sub(&units.minCovered, certain)
		refund := &getOrCreate(p.parts, walletKey{sold.buyer, sold.currency}.getChangeKey()).unpricedRefund
		refund.Add(refund, getShare(big.NewInt(sold.value), new(big.Rat).Quo(retained, big.NewRat(sold.quantity, 1))))
	}
	p.addShares(walletKey{sold.buyer, sold.currency}.getChangeKey(), sent.position, big.NewInt(sold.value), units, arrivedQuantity, big.NewInt(sold.quantity))
	p.addShares(walletKey{sold.seller, sold.currency}.getChangeKey(), sent.position, big.NewInt(sold.fee-sold.value), units, arrivedQuantity, big.NewInt(sold.quantity))
}

// addCraft adds the share of the outputs of source that the plan has reversed. Without outputs, it has reversed the faulty share of the inputs.
func (p *legacyPlan) addCraft(source *origin) {
	made, units := source.craft, p.units[source]
	if units.isDeferred {
		return
	}
	quantity, total := &made.outputQuantity, &made.outputQuantity
	if total.Sign() == 0 {
		quantity, total = made.sumInputs()
		certain := new(big.Int)
		if made.position.timestamp <= p.timestamp && !units.mayBeDeferred {
			certain = quantity
		}
		if p.isDeferredCraft(source) && made.position.timestamp <= p.applyTimestamp {
			units.minDeferred.SetInt(certain)
			units.maxDeferred.SetInt(quantity)
		} else {
			units.minCovered.SetInt(certain)
		}
	} else if p.findCraftShare(source).Cmp(big.NewRat(1, 1)) == 0 {
		// The present rules reverse all of it, and its past, also for the outputs that are deferred.
		units.minCovered.Add(&units.minCovered, &units.minDeferred)
		units.minDeferred.SetInt64(0)
		units.maxDeferred.SetInt64(0)
	}
	if quantity.Sign() == 0 {
		return
	}
	for _, burned := range made.inputs {
		for _, faulty := range burned.lots {
			p.units[faulty.origin].addUnits(units, new(big.Rat).SetFrac(big.NewInt(faulty.quantity), quantity))
		}
		if made.position.timestamp <= p.applyTimestamp && made.outputQuantity.Sign() != 0 && hasCleanUnits(burned) {
			p.inputs = append(p.inputs, legacyInput{burned, source})
		}
	}
	for _, change := range made.legacyMoneyChanges {
		p.addShares(change.getChangeKey(), made.position, new(big.Int).Neg(change.amount), units, quantity, total)
	}
}

// addInputs adds the restorations of each account and item type that has a deferred one. The others need no lookup of their attributes.
func (p *legacyPlan) addInputs(ctx context.Context) error {
	hasDeferral := map[holderKey]bool{}
	for _, burned := range p.inputs {
		if p.units[burned.source].maxDeferred.Sign() != 0 {
			hasDeferral[holderKey{burned.account, burned.itemType}] = true
		}
	}
	p.inputs = slices.DeleteFunc(p.inputs, func(burned legacyInput) bool { return !hasDeferral[holderKey{burned.account, burned.itemType}] })
	var itemIDs []uint64
	for _, burned := range p.inputs {
		itemIDs = append(itemIDs, burned.itemID)
	}
	if err := p.loadAttributes(ctx, itemIDs); err != nil {
		return err
	}
	for _, burned := range p.inputs {
		made := burned.source.craft
		attributes, err := p.findAttributes(burned.itemID, made.position)
		if err != nil {
			return err
		}
		key, cleanQuantity := accountChangeKey{burned.account, changeKey{changeRestoration, burned.itemType, attributes}}, burned.quantity-burned.getFaultyQuantity()
		p.addShares(key, made.position, big.NewInt(cleanQuantity), p.units[burned.source], &made.outputQuantity, &made.outputQuantity)
	}
	return nil
}
