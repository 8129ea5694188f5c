package correction

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Each rule here lists what a transaction may have, so an effect that it does not expect defers the units.

func describeMissingPrice(record *meridianv1.TransactionRecord) string {
	return fmt.Sprintf("transaction %d of kind %s has no unit price to refund", record.TransactionId, record.Kind)
}

// hasOnlyKeys reports whether accounts has no key but first and second.
func hasOnlyKeys(accounts map[uint64]bool, first, second uint64) bool {
	for account := range maps.Keys(accounts) {
		if account != first && account != second {
			return false
		}
	}
	return true
}

// isGift reports whether nobody has given anything for sent.
func (x *transactionTerms) isGift(sent shipment) bool {
	sender := x.findParty(sent.sender)
	return !x.hasCost[x.findParty(sent.recipient)] && !x.hasProceeds[sender] && hasOnlyKeys(x.losesMoney, sender, sender)
}

// findSoldQuantity returns the units of all shipments if they are alike and the transaction is their sale. Otherwise it returns 0.
func (x *transactionTerms) findSoldQuantity() (quantity int64) {
	first := x.shipments[0]
	for _, sent := range x.shipments {
		if sent.sender != first.sender || sent.recipient != first.recipient || sent.itemType != first.itemType || sent.attributes != first.attributes ||
			sent.quantity > math.MaxInt64-quantity {
			return 0
		}
		quantity += sent.quantity
	}
	if !x.losesMoney[x.findParty(first.recipient)] || !x.hasOnlyPrice(x.findParty(first.sender), x.findParty(first.recipient)) {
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
	return proceedsBeyondFees.Sign() > 0 && hasOnlyKeys(x.losesMoney, seller, buyer) && !x.hasConversion && !x.hasOtherChange
}

// findCraftDeferralReason returns "" if the reversal of the burns, mints and payments of a craft undoes all that its parties have exchanged.
func (x *transactionTerms) findCraftDeferralReason() string {
	record := x.record
	// A job's tools return to their owner.
	isJob := record.Kind == kindJobStart || record.Kind == kindJobDelivery
	isForeignPayment := func(payment moneyChange) bool {
		return payment.amount.Sign() < 0 && !x.hasOutput[payment.account] && (record.Kind != kindJobStart || payment.account != record.Actor)
	}
	var cause string
	switch {
	case !isJob && slices.ContainsFunc(x.shipments, func(sent shipment) bool { return !sent.isMinted }):
		cause = "sends items to another account"
	case slices.ContainsFunc(x.payments, isForeignPayment):
		cause = "has a payment by an account that gets no output"
	case x.hasOtherChange && (len(x.payments) > 0 || hasEffect(record, moneyMinted)):
		cause = "sets a claim or attributes, which its money may be for"
	default:
		return ""
	}
	return fmt.Sprintf("transaction %d of kind %s is a craft that also %s", record.TransactionId, record.Kind, cause)
}

// findMintDeferralReason returns "" if the account of mint has given nothing for it, in a transaction that is no craft.
func (x *transactionTerms) findMintDeferralReason(mint *meridianv1.Effect) string {
	record, hasCost := x.record, x.hasNetCost[mint.Account] || mint.Type == moneyMinted && x.hasCost[mint.Account]
	if record.Kind != kindJobDelivery && (!hasCost || findCreatedContract(record) != 0) {
		return ""
	}
	return fmt.Sprintf("account %d has given items or money for the mint of transaction %d; to return those, add %s to --craft-kind", mint.Account, record.TransactionId, record.Kind)
}

// isFreeMoney reports whether each change in currency is a share of the transaction's mints, for which its account has given nothing.
func (x *transactionTerms) isFreeMoney(currency uint32) bool {
	hasCost := func(change moneyChange) bool { return change.currency == currency && x.hasNetCost[change.account] }
	// A payment is no tax if its account has got something else for it.
	hasBought := func(payment moneyChange) bool {
		return payment.amount.Sign() < 0 && (x.hasNetCost[payment.account] || x.hasProceeds[payment.account] || x.hasOtherChange)
	}
	return x.record.Kind != kindJobDelivery && x.escrow == 0 && !slices.ContainsFunc(x.moneyChanges, hasCost) && !slices.ContainsFunc(x.payments, hasBought) &&
		!slices.ContainsFunc(x.record.Effects, func(effect *meridianv1.Effect) bool {
			return effect.Type == moneyMinted && effect.Currency == currency && x.hasNetCost[effect.Account]
		})
}
