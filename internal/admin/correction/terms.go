package correction

import (
	"cmp"
	"maps"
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

// transactionTerms is what each party of a transaction gives and gets, whether it is faulty or not.
type transactionTerms struct {
	contractRoles
	record    *meridianv1.TransactionRecord
	shipments []shipment
	// payments has the net payments, and moneyChanges those with the mints and burns.
	payments, moneyChanges []moneyChange
	// hasCost has the parties that lose money, burn an item or send one that the transaction has not minted. losesMoney has the first of these.
	hasCost, losesMoney map[uint64]bool
	// hasNetCost is hasCost without the money that the transaction's own mints cover, such as the tax on a bounty.
	hasNetCost map[uint64]bool
	// hasProceeds has the parties that another has sent an item or money. hasOutput has those that end with a mint.
	hasProceeds, hasOutput map[uint64]bool
	// hasConversion is true if it mints money, burns an item, or mints one that it does not send.
	hasConversion bool
	// hasOtherChange is true if it sets a claim, or the attributes of an item that it neither mints nor sends.
	hasOtherChange bool
}

func hasEffect(record *meridianv1.TransactionRecord, effectType meridianv1.EffectType) bool {
	return slices.ContainsFunc(record.Effects, func(effect *meridianv1.Effect) bool { return effect.Type == effectType })
}

func isShipment(effect *meridianv1.Effect) bool {
	return effect.Type == itemSent || effect.Type == itemSplit && effect.Counterparty != effect.Account
}

func readTerms(record *meridianv1.TransactionRecord) *transactionTerms {
	terms := &transactionTerms{
		contractRoles: findContractRoles(record), record: record, shipments: listShipments(record),
		hasCost: map[uint64]bool{}, losesMoney: map[uint64]bool{}, hasProceeds: map[uint64]bool{}, hasOutput: map[uint64]bool{},
	}
	terms.readItemEffects()
	terms.hasNetCost = maps.Clone(terms.hasCost)
	terms.readMoneyEffects()
	for _, change := range terms.moneyChanges {
		if change.amount.Sign() < 0 {
			terms.hasNetCost[change.account] = true
		}
	}
	return terms
}

// listShipments follows each stack from its first account to its last, since a container can take it on to a third.
func listShipments(record *meridianv1.TransactionRecord) (shipments []shipment) {
	type visit struct{ itemID, account uint64 }
	arrivalCounts, attributes, isMinted := map[visit]int{}, map[uint64]string{}, map[uint64]bool{}
	for _, effect := range record.Effects {
		switch itemID := cmp.Or(effect.RelatedItemId, effect.ItemId); {
		case isShipment(effect):
			arrivalCounts[visit{itemID, effect.Account}]--
			arrivalCounts[visit{itemID, effect.Counterparty}]++
		case effect.Type == itemReceived, effect.Type == itemSplitCreated:
			attributes[effect.ItemId] = string(effect.Attributes)
		case effect.Type == itemMinted:
			isMinted[effect.ItemId] = true
		}
	}
	recipients := map[uint64]uint64{}
	for visited, count := range arrivalCounts {
		if count > 0 {
			recipients[visited.itemID] = visited.account
		}
	}
	for _, effect := range record.Effects {
		if effect.Type == itemMerged {
			// A minted stack that has absorbed another has older units too.
			delete(isMinted, effect.ItemId)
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

func (x *transactionTerms) readItemEffects() {
	recipients, isMinted := map[uint64]uint64{}, map[uint64]bool{}
	for _, sent := range x.shipments {
		recipients[sent.itemID], x.hasProceeds[x.findParty(sent.recipient)] = sent.recipient, true
		if !sent.isMinted {
			x.hasCost[x.findParty(sent.sender)] = true
		}
	}
	for _, effect := range x.record.Effects {
		switch effect.Type {
		case itemMinted:
			isMinted[effect.ItemId], x.hasOutput[cmp.Or(recipients[effect.ItemId], effect.Account)] = true, true
			x.hasConversion = x.hasConversion || recipients[effect.ItemId] == 0
		case itemBurned:
			if effect != x.contractBurn {
				x.hasCost[x.findParty(effect.Account)], x.hasConversion = true, true
			}
		case itemAttributesSet:
			x.hasOtherChange = x.hasOtherChange || !isMinted[effect.ItemId] && recipients[effect.ItemId] == 0
		case meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET, meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET:
			x.hasOtherChange = true
		default:
		}
	}
}

func (x *transactionTerms) readMoneyEffects() {
	payments, netChanges := walletAmounts{}, walletAmounts{}
	for _, effect := range x.record.Effects {
		switch party := x.findParty(effect.Account); {
		case effect.Type == moneyMinted:
			netChanges.addAmount(party, effect.Currency, effect.Amount)
			x.hasOutput[party], x.hasConversion = true, true
		case effect.Type == moneyBurned:
			netChanges.addAmount(party, effect.Currency, -effect.Amount)
			x.hasCost[party], x.losesMoney[party] = true, true
		case effect.Type == moneySent && !x.isCourierPayment(effect):
			for _, amounts := range []walletAmounts{payments, netChanges} {
				amounts.addAmount(party, effect.Currency, -effect.Amount)
				amounts.addAmount(x.findParty(effect.Counterparty), effect.Currency, effect.Amount)
			}
		}
	}
	x.payments, x.moneyChanges = payments.listChanges(), netChanges.listChanges()
	for _, payment := range x.payments {
		if payment.amount.Sign() < 0 {
			x.hasCost[payment.account], x.losesMoney[payment.account] = true, true
		} else {
			x.hasProceeds[payment.account] = true
		}
	}
}
