package correction

import (
	"cmp"
	"context"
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
	kindCourierDelivery     = "courier_delivery"
	kindCourierCancellation = "courier_cancellation"
	kindJobDelivery         = "job_delivery"
	kindJobStart            = "job_start"
)

// contractState is a contract that faulty units have entered. It is part of their origin, so it follows them through every later split, merge, sale and craft.
type contractState struct {
	// deferralReason is empty once the contract has released its goods.
	deferralReason string
}

// trackContracts follows the faulty units into and out of contracts, after the trace has applied record.
func (t *trace) trackContracts(record *meridianv1.TransactionRecord) {
	createdID := findCreatedContract(record)
	for _, effect := range record.Effects {
		if entered := t.stacks[effect.ItemId]; createdID != 0 && entered != nil && (effect.Type == itemSent || effect.ItemId == createdID) {
			state := getOrCreate(t.openContracts, createdID)
			state.deferralReason = fmt.Sprintf("contract %d is open; plan again after it has ended", createdID)
			t.extendOrigins(&entered.holding, origin{contract: state})
		}
		if ended := t.openContracts[effect.ItemId]; ended != nil && effect.Type == itemBurned {
			delete(t.openContracts, effect.ItemId)
			// A cancellation that returns no goods leaves them with the courier, who has paid the collateral for them.
			if ended.deferralReason = ""; record.Kind == kindCourierCancellation && hasEffect(record, moneySent) && !hasEffect(record, itemSent) {
				ended.deferralReason = describeMissingPrice(record)
			}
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

// findFreeContract is findCreatedContract for an offer. It returns 0 for a job, whose contract item costs the inputs and the fee.
func findFreeContract(record *meridianv1.TransactionRecord) uint64 {
	if record.Kind == kindJobStart {
		return 0
	}
	return findCreatedContract(record)
}

// isContractMint reports whether mint creates the contract item contractID or a courier's package in it, neither of which is paid for.
func isContractMint(mint *meridianv1.Effect, contractID uint64) bool {
	return contractID != 0 && mint.Type == itemMinted && (mint.ItemId == contractID || mint.ContainerId == contractID)
}

// contractRoles describes the escrow in a step of a contract that has more than one party.
type contractRoles struct {
	// contractBurn ends the contract, and costs no player anything.
	contractBurn *meridianv1.Effect
	// In an exchange, escrow acts for issuer. Otherwise issuer is 0, and the escrow's payments are a courier's collateral and reward.
	escrow, issuer uint64
}

// isContractBurn reports whether effect may end the contract of which record is a step.
func isContractBurn(record *meridianv1.TransactionRecord, effect *meridianv1.Effect) bool {
	return effect.Account != record.Actor && effect.Type == itemBurned && effect.Quantity == 1
}

// readStoredIssuer returns the issuer in the terms of the exchange that record accepts, or 0. It reads them only if record
// has payments that leave the issuer in doubt, such as a tax.
func (t *trace) readStoredIssuer(ctx context.Context, record *meridianv1.TransactionRecord) (uint64, error) {
	if record.Kind != kindExchangeAcceptance || !hasEffect(record, moneySent) {
		return 0, nil
	}
	index := slices.IndexFunc(record.Effects, func(effect *meridianv1.Effect) bool { return isContractBurn(record, effect) })
	if roles := findContractRoles(record, 0); index < 0 || roles.issuer != roles.escrow {
		return 0, nil
	}
	// An escrow that is paid has income of its own, so it does not only act for the issuer.
	if slices.ContainsFunc(record.Effects, func(effect *meridianv1.Effect) bool {
		return effect.Type == moneySent && effect.Counterparty == record.Effects[index].Account
	}) {
		return 0, nil
	}
	found, err := t.readAttributeChanges(ctx, record.Effects[index].ItemId)
	var stored struct {
		Kind  string
		Terms struct{ Issuer uint64 }
	}
	if len(found) == 0 || json.Unmarshal([]byte(found[0].attributes), &stored) != nil || stored.Kind != "exchange" {
		return 0, err
	}
	return stored.Terms.Issuer, err
}

// findContractRoles returns the zero value unless record is such a step. storedIssuer is the result of readStoredIssuer, or 0.
func findContractRoles(record *meridianv1.TransactionRecord, storedIssuer uint64) (roles contractRoles) {
	if record.Kind != kindExchangeAcceptance && record.Kind != kindCourierAcceptance && record.Kind != kindCourierDelivery {
		return roles
	}
	counterparties := map[uint64]bool{}
	for _, effect := range record.Effects {
		switch isActor := effect.Account == record.Actor; {
		case isActor && (effect.Type == moneySent || isShipment(effect)):
			counterparties[effect.Counterparty], roles.issuer = true, effect.Counterparty
		case isActor:
		case record.Kind == kindCourierAcceptance && effect.Type == itemSent:
			roles.escrow = effect.Account
		case record.Kind != kindCourierAcceptance && isContractBurn(record, effect):
			roles.contractBurn, roles.escrow = effect, effect.Account
		}
	}
	// In these steps the escrow gets no item, and nobody else but the actor and the issuer pays.
	if slices.ContainsFunc(record.Effects, func(effect *meridianv1.Effect) bool {
		isPayment := effect.Type == moneySent || effect.Type == moneyBurned
		return isShipment(effect) && effect.Counterparty == roles.escrow || isPayment && !slices.Contains([]uint64{record.Actor, roles.escrow, storedIssuer}, effect.Account)
	}) {
		return contractRoles{}
	}
	if record.Kind != kindExchangeAcceptance {
		roles.issuer = 0
	} else if storedIssuer != 0 || len(counterparties) != 1 {
		roles.issuer = cmp.Or(storedIssuer, roles.escrow)
	}
	return roles
}

// findParty returns the account for which account acts.
func (r contractRoles) findParty(account uint64) uint64 {
	if account == r.escrow {
		return cmp.Or(r.issuer, account)
	}
	return account
}

// isCourierPayment reports whether payment is a collateral or a reward, neither of which is a price of the goods.
func (r contractRoles) isCourierPayment(payment *meridianv1.Effect) bool {
	if r.contractBurn == nil {
		return r.issuer == 0 && payment.Counterparty == r.escrow
	}
	return r.issuer == 0 && payment.Account == r.escrow
}
