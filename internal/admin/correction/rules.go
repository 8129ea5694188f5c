package correction

import (
	"fmt"
	"math"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Each rule here is an allow-list over the terms of all parties of a transaction, so any other term defers the units.

func describeMissingPrice(record *meridianv1.TransactionRecord) string {
	return fmt.Sprintf("transaction %d of kind %s has no unit price to refund", record.TransactionId, record.Kind)
}

// isGift reports whether the party sender gets nothing, and no other party gives anything. Only a recipient may get a mint.
func (x *transactionTerms) isGift(sender uint64) bool {
	return x.hasOnlyTerms(func(listed term) bool {
		switch listed.termType {
		case termShipment, termItemBurn, termMoneyBurn, termPayment:
			return listed.party == sender
		case termItemMint, termMoneyMint:
			return listed.party != sender && x.isRecipient[listed.party]
		case termReceipt:
			return listed.party != sender
		default:
			return listed.termType == termMintShipment
		}
	})
}

// findSoldQuantity returns the units of all shipments if they are alike and the transaction is their sale. Otherwise it returns 0.
func (x *transactionTerms) findSoldQuantity() (quantity int64) {
	if len(x.shipments) == 0 {
		return 0
	}
	first := x.shipments[0]
	for _, sent := range x.shipments {
		if sent.sender != first.sender || sent.recipient != first.recipient || sent.itemType != first.itemType || sent.attributes != first.attributes ||
			sent.quantity > math.MaxInt64-quantity {
			return 0
		}
		quantity += sent.quantity
	}
	seller, buyer := x.findParty(first.sender), x.findParty(first.recipient)
	if !x.hasTerm[partyTerm{termPayment, buyer}] || !x.hasOnlyPrice(seller, buyer) {
		return 0
	}
	return quantity
}

// hasOnlyPrice reports whether the transaction has, beside its shipments, only a price in one currency, and fees of seller and buyer.
// What third accounts get is a fee only if it is less than what the seller gets.
func (x *transactionTerms) hasOnlyPrice(seller, buyer uint64) bool {
	proceedsBeyondFees := new(big.Int)
	for _, payment := range x.payments {
		switch {
		case payment.currency != x.payments[0].currency:
			return false
		case payment.account == seller:
			proceedsBeyondFees.Add(proceedsBeyondFees, payment.amount)
		case payment.account != buyer:
			proceedsBeyondFees.Sub(proceedsBeyondFees, payment.amount)
		}
	}
	return proceedsBeyondFees.Sign() > 0 && x.hasOnlyTerms(func(listed term) bool {
		switch listed.termType {
		case termShipment, termMintShipment, termReceipt:
			return true
		case termPayment, termMoneyBurn:
			return listed.party == seller || listed.party == buyer
		default:
			return listed.termType == termItemMint && x.recipients[listed.itemID] != 0
		}
	})
}

// findCraftDeferralReason returns "" if the reversal of the burns, mints and payments of a craft undoes all that its parties have exchanged.
func (x *transactionTerms) findCraftDeferralReason() string {
	movesMoney := x.hasTermType(termPayment, termMoneyMint)
	for _, listed := range x.terms {
		if cause := x.findCraftDeferralCause(listed, movesMoney); cause != "" {
			return fmt.Sprintf("transaction %d of kind %s is a craft that also %s", x.record.TransactionId, x.record.Kind, cause)
		}
	}
	return ""
}

// findCraftDeferralCause returns "" if a craft may have the term listed.
func (x *transactionTerms) findCraftDeferralCause(listed term, movesMoney bool) (cause string) {
	isAllowed, isJobStart := false, x.record.Kind == kindJobStart
	switch listed.termType {
	case termItemMint, termMoneyMint, termItemBurn, termMoneyBurn, termMintShipment, termReceipt:
		isAllowed = true
	case termShipment:
		// A job's tools go to the account that gets the contract item, and return from the one that burns it.
		cause = "sends items to another account"
		isAllowed = isJobStart && x.hasTerm[partyTerm{termItemMint, listed.recipient}] || x.record.Kind == kindJobDelivery && x.hasTerm[partyTerm{termItemBurn, listed.party}]
	case termPayment:
		cause = "has a payment by an account that gets no output"
		isAllowed = x.hasTerm[partyTerm{termItemMint, listed.party}] || x.hasTerm[partyTerm{termMoneyMint, listed.party}] || isJobStart && listed.party == x.record.Actor
	case termSetting:
		cause, isAllowed = "sets a claim or attributes, which its money may be for", !movesMoney
	default:
		cause = "has an effect that no rule covers"
	}
	if isAllowed {
		return ""
	}
	return cause
}

// hasOnlyMints reports whether the transaction only mints, and sends what it has minted.
func (x *transactionTerms) hasOnlyMints() bool {
	return x.hasOnlyTerms(func(listed term) bool {
		return listed.termType == termItemMint || listed.termType == termMoneyMint || listed.termType == termMintShipment
	})
}

// isPlainMint reports whether nobody has given anything for the mints, apart from a price that the reversal of their sale returns, and
// from a tax: a payment or a burn out of the payer's own mint of a currency that selection has.
func (x *transactionTerms) isPlainMint(selection *Selection) bool {
	switch {
	case x.record.Kind == kindJobDelivery || x.escrow != 0:
		return false
	case x.hasOnlyMints():
		return true
	case x.hasTermType(termMintShipment) && x.findSoldQuantity() > 0:
		return !x.hasTermType(termShipment)
	}
	return !slices.ContainsFunc(x.moneyChanges, func(change moneyChange) bool { return change.amount.Sign() < 0 }) && x.hasOnlyTerms(func(listed term) bool {
		switch listed.termType {
		case termItemMint, termMoneyMint, termMintShipment, termReceipt:
			return true
		case termPayment, termMoneyBurn:
			return selection.hasCurrency(listed.currency) && x.hasTerm[partyTerm{termMoneyMint, listed.party}]
		default:
			return false
		}
	})
}

// hasOnlyFreeUpgrades reports whether the transaction only sets attributes and mints, so that nobody has given anything for the attributes.
func (x *transactionTerms) hasOnlyFreeUpgrades() bool {
	return !hasEffect(x.record, claimSet) && !hasEffect(x.record, drawLocationsSet) && x.hasOnlyTerms(func(listed term) bool {
		return listed.termType == termSetting || listed.termType == termItemMint || listed.termType == termMoneyMint || listed.termType == termMintShipment
	})
}

func describeMintCost(record *meridianv1.TransactionRecord) string {
	return fmt.Sprintf("an account may have given something for the mints of transaction %d; to return its items and money, add %s to --craft-kind", record.TransactionId, record.Kind)
}
