package correction

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// These are transaction kinds of client/contract.
const (
	kindExchangeOffer       = "exchange_offer"
	kindExchangeAcceptance  = "exchange_acceptance"
	kindCourierOffer        = "courier_offer"
	kindCourierAcceptance   = "courier_acceptance"
	kindCourierCancellation = "courier_cancellation"
	kindJobDelivery         = "job_delivery"
	kindJobStart            = "job_start"
)

// trackContracts follows the faulty stacks into and out of contracts, after the trace has applied record.
func (t *trace) trackContracts(record *meridianv1.TransactionRecord) {
	createdID := findCreatedContract(record)
	for _, effect := range record.Effects {
		switch {
		case t.stacks[effect.ItemId] == nil:
		case createdID != 0 && (effect.Type == itemSent || effect.ItemId == createdID):
			t.contractIDs[effect.ItemId], t.contractItems[createdID] = createdID, append(t.contractItems[createdID], effect.ItemId)
		case effect.Type == itemSent && record.Kind != kindCourierAcceptance:
			delete(t.contractIDs, effect.ItemId)
		}
	}
	for _, effect := range record.Effects {
		if effect.Type == itemBurned && t.contractItems[effect.ItemId] != nil {
			t.endContract(effect.ItemId, record)
		}
	}
}

// findCreatedContract returns the ID of the contract item that record mints, or 0.
func findCreatedContract(record *meridianv1.TransactionRecord) uint64 {
	if record.Kind != kindExchangeOffer && record.Kind != kindCourierOffer && record.Kind != kindJobStart {
		return 0
	}
	for _, effect := range record.Effects {
		var stored struct{ Kind string }
		if effect.Type == itemMinted && json.Unmarshal(effect.Attributes, &stored) == nil && strings.HasPrefix(record.Kind, stored.Kind+"_") {
			return effect.ItemId
		}
	}
	return 0
}

// endContract releases the stacks that record, the last step of contractID, has not sent. They are those of a courier who keeps the package.
func (t *trace) endContract(contractID uint64, record *meridianv1.TransactionRecord) {
	hasPayment := slices.ContainsFunc(record.Effects, func(effect *meridianv1.Effect) bool { return effect.Type == moneySent })
	for _, itemID := range t.contractItems[contractID] {
		if t.contractIDs[itemID] != contractID {
			continue
		}
		if delete(t.contractIDs, itemID); record.Kind == kindCourierCancellation && hasPayment {
			t.recordUnpricedSale(itemID, record)
		}
	}
	delete(t.contractItems, contractID)
}

// deferCleanJob defers the outputs of a job's delivery whose contract item is clean. Reversing it would restore that item in the escrow.
func (e *stackEdit) deferCleanJob() {
	if e.record.Kind != kindJobDelivery || e.hasFaultyInput || len(e.inputs) != 1 {
		return
	}
	if slices.ContainsFunc(e.record.Effects, func(effect *meridianv1.Effect) bool {
		return effect.Type == itemMinted && effect.Account != e.inputs[0].account
	}) {
		e.craftOrigin.deferralReason = fmt.Sprintf("transaction %d delivers a job whose start is not faulty, so its inputs are unknown", e.record.TransactionId)
	}
}

// applyExchange records the acceptance of an item exchange. It has a unit price if all its stacks have one type and one recipient.
func (t *trace) applyExchange(record *meridianv1.TransactionRecord, shipments []*meridianv1.Effect) {
	terms, isBarter, hasOneType := sale{seller: shipments[0].Account, buyer: shipments[0].Counterparty}, false, true
	for _, shipment := range shipments {
		isBarter, hasOneType = isBarter || shipment.Counterparty != terms.buyer, hasOneType && shipment.ItemType == shipments[0].ItemType
		terms.quantity += shipment.Quantity
		// An overflow leaves the exchange without a unit price.
		hasOneType = hasOneType && terms.quantity > 0
	}
	// The escrow sends the issuer's goods and reward, so the acceptor's side gives the net price.
	isActorBuyer := terms.buyer == record.Actor
	for _, payment := range record.Effects {
		if payment.Type != moneySent || payment.Account == payment.Counterparty {
			continue
		}
		if terms.currency = payment.Currency; (payment.Account == record.Actor) != isActorBuyer {
			terms.value -= payment.Amount
		} else if terms.value += payment.Amount; isActorBuyer {
			terms.seller = payment.Counterparty
		}
	}
	for _, shipment := range shipments {
		switch itemID := cmp.Or(shipment.RelatedItemId, shipment.ItemId); {
		case t.stacks[itemID] == nil, !isBarter && terms.value <= 0:
		case isBarter || !hasOneType:
			t.recordUnpricedSale(itemID, record)
		default:
			t.recordSale(&t.stacks[itemID].holding, terms)
		}
	}
}

// recordUnpricedSale defers the faulty units of itemID, for which their holder has paid in record an amount that the trace cannot determine.
func (t *trace) recordUnpricedSale(itemID uint64, record *meridianv1.TransactionRecord) {
	sold := t.stacks[itemID]
	if sold == nil {
		return
	}
	t.recordSale(&sold.holding, sale{quantity: 1})
	for _, faulty := range sold.lots {
		faulty.origin.deferralReason = fmt.Sprintf("transaction %d of kind %s has no unit price to refund", record.TransactionId, record.Kind)
	}
}
