package correction

import (
	"cmp"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// walletAmounts has a signed amount for each wallet.
type walletAmounts map[walletKey]*big.Int

func (w walletAmounts) addAmount(account uint64, currency uint32, amount int64) {
	addInt64(getOrCreate(w, walletKey{account, currency}), amount)
}

// listChanges returns the amounts that are not 0, by currency and then in ascending order.
func (w walletAmounts) listChanges() (listed []moneyChange) {
	for wallet, amount := range w {
		if amount.Sign() != 0 {
			listed = append(listed, moneyChange{wallet, amount})
		}
	}
	slices.SortFunc(listed, func(left, right moneyChange) int {
		return cmp.Or(cmp.Compare(left.currency, right.currency), left.amount.Cmp(right.amount), cmp.Compare(left.account, right.account))
	})
	return listed
}

// shipment is a stack that a transaction has left in another account than it was in or was created in.
type shipment struct {
	itemID, sender, recipient uint64
	itemType                  uint32
	quantity                  int64
	attributes                string
	isMinted                  bool
}

// termType classifies a term. Its zero value is in no rule's allow-list, so an effect type that readEffectTerm lacks defers the units.
type termType uint8

const (
	termUnknown termType = iota
	// The party of a mint is the one that has it at the end of the transaction.
	termItemMint
	termMoneyMint
	termItemBurn
	termMoneyBurn
	// The party of a shipment is its sender. termMintShipment sends a stack that has only units that the transaction has minted.
	termShipment
	termMintShipment
	// termPayment and termReceipt are the net payments of a party.
	termPayment
	termReceipt
	// termSetting sets a claim, draw locations, or the attributes of an item that the transaction neither mints nor sends.
	termSetting
)

// term is one thing that a party gives or gets in a transaction.
type term struct {
	termType termType
	party    uint64
	// recipient is set for a shipment, itemID for an item mint, and currency for money.
	recipient, itemID uint64
	currency          uint32
}

// transactionTerms is what each party of a transaction gives and gets, whether it is faulty or not.
type transactionTerms struct {
	contractRoles
	record    *meridianv1.TransactionRecord
	shipments []shipment
	// payments has the net payments, and moneyChanges those with the mints and burns.
	payments, moneyChanges []moneyChange
	// terms covers every effect of record that changes what an account has.
	terms []term
	// isMinted has the stacks with only units of this transaction's mints, and recipients the last account of each stack that is sent.
	isMinted   map[uint64]bool
	recipients map[uint64]uint64
	// hasTerm indexes terms by type and party. isRecipient has the parties that get a shipment.
	hasTerm     map[partyTerm]bool
	isRecipient map[uint64]bool
}

type partyTerm struct {
	termType termType
	party    uint64
}

func hasEffect(record *meridianv1.TransactionRecord, effectType meridianv1.EffectType) bool {
	return slices.ContainsFunc(record.Effects, func(effect *meridianv1.Effect) bool { return effect.Type == effectType })
}

func isShipment(effect *meridianv1.Effect) bool {
	return effect.Type == itemSent || effect.Type == itemSplit && effect.Counterparty != effect.Account
}

// readTerms passes storedIssuer to findContractRoles.
func readTerms(record *meridianv1.TransactionRecord, storedIssuer uint64) *transactionTerms {
	x := &transactionTerms{
		contractRoles: findContractRoles(record, storedIssuer), record: record, isMinted: findMintedStacks(record),
		recipients: map[uint64]uint64{}, hasTerm: map[partyTerm]bool{}, isRecipient: map[uint64]bool{},
	}
	x.shipments = listShipments(record, x.isMinted)
	for _, sent := range x.shipments {
		shipped := term{termType: termShipment, party: x.findParty(sent.sender), recipient: x.findParty(sent.recipient)}
		if x.recipients[sent.itemID], x.isRecipient[shipped.recipient] = sent.recipient, true; sent.isMinted {
			shipped.termType = termMintShipment
		}
		x.addTerm(shipped)
	}
	for _, effect := range record.Effects {
		if read, isTerm := x.readEffectTerm(effect); isTerm {
			x.addTerm(read)
		}
	}
	x.readMoneyEffects()
	return x
}

func (x *transactionTerms) addTerm(added term) {
	x.terms, x.hasTerm[partyTerm{added.termType, added.party}] = append(x.terms, added), true
}

// hasTermType reports whether any party has a term with one of termTypes.
func (x *transactionTerms) hasTermType(termTypes ...termType) bool {
	return slices.ContainsFunc(x.terms, func(listed term) bool { return slices.Contains(termTypes, listed.termType) })
}

// hasOnlyTerms reports whether isAllowed accepts every term.
func (x *transactionTerms) hasOnlyTerms(isAllowed func(term) bool) bool {
	return !slices.ContainsFunc(x.terms, func(listed term) bool { return !isAllowed(listed) })
}

// findMintedStacks returns the IDs of the stacks that record mints, or splits from those, except those that absorb another, which may have older units.
func findMintedStacks(record *meridianv1.TransactionRecord) map[uint64]bool {
	isMinted := map[uint64]bool{}
	for _, effect := range record.Effects {
		if effect.Type == itemMinted || effect.Type == itemMerged {
			isMinted[effect.ItemId] = effect.Type == itemMinted
		}
	}
	for _, effect := range record.Effects {
		if _, isListed := isMinted[effect.RelatedItemId]; effect.Type == itemSplit && !isListed {
			isMinted[effect.RelatedItemId] = isMinted[effect.ItemId]
		}
	}
	return isMinted
}

// listShipments follows each stack from its first account to its last, since a container can take it on to a third.
func listShipments(record *meridianv1.TransactionRecord, isMinted map[uint64]bool) (shipments []shipment) {
	type visit struct{ itemID, account uint64 }
	arrivalCounts, attributes := map[visit]int{}, map[uint64]string{}
	for _, effect := range record.Effects {
		switch itemID := cmp.Or(effect.RelatedItemId, effect.ItemId); {
		case isShipment(effect):
			arrivalCounts[visit{itemID, effect.Account}]--
			arrivalCounts[visit{itemID, effect.Counterparty}]++
		case effect.Type == itemReceived, effect.Type == itemSplitCreated:
			attributes[effect.ItemId] = string(effect.Attributes)
		}
	}
	recipients := map[uint64]uint64{}
	for visited, count := range arrivalCounts {
		if count > 0 {
			recipients[visited.itemID] = visited.account
		}
	}
	for _, effect := range record.Effects {
		if itemID := cmp.Or(effect.RelatedItemId, effect.ItemId); isShipment(effect) && arrivalCounts[visit{itemID, effect.Account}] < 0 {
			delete(arrivalCounts, visit{itemID, effect.Account})
			shipments = append(shipments, shipment{itemID, effect.Account, recipients[itemID], effect.ItemType, effect.Quantity, attributes[itemID], isMinted[itemID]})
		}
	}
	return shipments
}

// readEffectTerm returns the term of effect. isTerm is false if effect changes no account's assets, or is part of a shipment or a net payment.
func (x *transactionTerms) readEffectTerm(effect *meridianv1.Effect) (read term, isTerm bool) {
	party := x.findParty(effect.Account)
	switch effect.Type {
	case itemMinted:
		return term{termType: termItemMint, party: x.findParty(cmp.Or(x.recipients[effect.ItemId], effect.Account)), itemID: effect.ItemId}, true
	case moneyMinted:
		return term{termType: termMoneyMint, party: party, currency: effect.Currency}, true
	case itemBurned:
		return term{termType: termItemBurn, party: party}, effect != x.contractBurn
	case moneyBurned:
		return term{termType: termMoneyBurn, party: party, currency: effect.Currency}, true
	case itemAttributesSet:
		// The acceptance of a courier's contract records the shipment in the contract item.
		isContract := x.record.Kind == kindCourierAcceptance && effect.Account == x.escrow
		return term{termType: termSetting, party: party}, !isContract && !x.isMinted[effect.ItemId] && x.recipients[effect.ItemId] == 0
	case claimSet, drawLocationsSet:
		return term{termType: termSetting, party: party}, true
	case itemSent, itemReceived, itemSplit, itemSplitCreated, moneySent, moneyReceived, itemMoved, itemMerged, leaseGranted, leaseExtended, leaseReturned:
		return term{}, false
	default:
		return term{termType: termUnknown, party: party}, true
	}
}

func (x *transactionTerms) readMoneyEffects() {
	payments, netChanges := walletAmounts{}, walletAmounts{}
	for _, effect := range x.record.Effects {
		switch party := x.findParty(effect.Account); {
		case effect.Type == moneyMinted:
			netChanges.addAmount(party, effect.Currency, effect.Amount)
		case effect.Type == moneyBurned:
			netChanges.addAmount(party, effect.Currency, -effect.Amount)
		case effect.Type == moneySent && !x.isCourierPayment(effect):
			for _, amounts := range []walletAmounts{payments, netChanges} {
				amounts.addAmount(party, effect.Currency, -effect.Amount)
				amounts.addAmount(x.findParty(effect.Counterparty), effect.Currency, effect.Amount)
			}
		}
	}
	x.payments, x.moneyChanges = payments.listChanges(), netChanges.listChanges()
	for _, payment := range x.payments {
		paid := term{termType: termReceipt, party: payment.account, currency: payment.currency}
		if payment.amount.Sign() < 0 {
			paid.termType = termPayment
		}
		x.addTerm(paid)
	}
}
