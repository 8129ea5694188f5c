package checker

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// The flows of a transaction that must each sum to zero.
const (
	flowPayment = iota
	flowItemTransfer
	flowSplit
	flowMarketMoney
	flowMarketGoods
	flowSettlement
	flowCount
)

var flowNames = [flowCount]string{"payments", "item transfers", "splits", "a book's money", "a book's goods", "settlements"}

// flowSums holds, for each flow, a sum of amounts that are weighted by an odd hash of what flows between
// whom. It is zero if every amount that leaves one place arrives at the other.
type flowSums [flowCount]uint64

func (f *flowSums) add(flow int, amount int64, keys ...uint64) {
	weight := uint64(1)
	for _, key := range keys {
		weight = mixBits(weight + key)
	}
	f[flow] += (weight | 1) * uint64(amount)
}

// checkConservation checks that the effects of one transaction create and destroy nothing, except by
// mint, burn and fee. It needs neither the request nor any state.
func (p *preparer) checkConservation(s *step) {
	var sums flowSums
	for _, effect := range s.record.Effects {
		isSigned := effect.Type == escrowChanged
		if !isSigned && (effect.Amount < 0 || effect.Quantity < 0) || isMoneyEffect(effect) && effect.Amount == 0 {
			p.reportStep(PromiseConservation, s, "effect {%v} has an amount that is not positive", effect)
		}
		if isBookEffect(effect) {
			sums.addBookEffect(effect)
		} else {
			sums.addAccountEffect(effect, s.record.Kind == kindSettlement)
		}
	}
	for flow, sum := range sums {
		if sum != 0 {
			p.reportStep(PromiseConservation, s, "%s do not balance in %v", flowNames[flow], s.record.Effects)
		}
	}
}

func (f *flowSums) addAccountEffect(effect *meridianv1.Effect, isSettlement bool) {
	account, other, itemType, bookKey := effect.Account, effect.Counterparty, uint64(effect.ItemType), uint64(getBookID(effect))
	switch effect.Type {
	case moneySent:
		f.add(flowPayment, effect.Amount, account, other, uint64(effect.Currency))
	case moneyReceived:
		f.add(flowPayment, -effect.Amount, other, account, uint64(effect.Currency))
	case itemSent:
		f.add(flowItemTransfer, effect.Quantity, account, other, effect.ItemId, itemType, effect.Version)
	case itemReceived:
		f.add(flowItemTransfer, -effect.Quantity, other, account, effect.ItemId, itemType, effect.Version)
	case itemSplit:
		f.add(flowSplit, effect.Quantity, account, other, effect.ItemId, effect.RelatedItemId, itemType)
	case itemSplitCreated:
		f.add(flowSplit, -effect.Quantity, other, account, effect.RelatedItemId, effect.ItemId, itemType)
	case moneyToMarket, moneyFromMarket:
		f.add(flowMarketMoney, getMoneyChange(effect), bookKey, uint64(effect.Currency))
		if isSettlement {
			f.add(flowSettlement, effect.Amount, account, bookKey, 0)
		}
	case itemToMarket:
		f.add(flowMarketGoods, -effect.Quantity, bookKey, itemType)
	case itemFromMarket:
		f.add(flowMarketGoods, effect.Quantity, bookKey, itemType)
		if isSettlement {
			f.add(flowSettlement, effect.Quantity, account, bookKey, 1)
		}
	}
}

// addBookEffect adds the growth of the book's escrow, payables included, and the burned fees.
func (f *flowSums) addBookEffect(effect *meridianv1.Effect) {
	var money, goods int64
	orderMoney, orderGoods := getEscrow(effect.Side, effect.Price, effect.Quantity)
	bookKey := uint64(getBookID(effect))
	switch effect.Type {
	case orderRested:
		money, goods = orderMoney, orderGoods
	case orderCancelled, orderReduced:
		money, goods = -orderMoney, -orderGoods
	case orderFilled:
		proceedsMoney, proceedsGoods := getMakerProceeds(effect)
		money, goods = proceedsMoney-orderMoney+effect.Amount, proceedsGoods-orderGoods
	case payableDeferred, brokerFeePaid:
		money, goods = effect.Amount, effect.Quantity
	case payableSettled:
		money, goods = -effect.Amount, -effect.Quantity
		f.add(flowSettlement, money, effect.Account, bookKey, 0)
		f.add(flowSettlement, goods, effect.Account, bookKey, 1)
	}
	f.add(flowMarketMoney, money, bookKey, marketCurrency)
	f.add(flowMarketGoods, goods, bookKey, uint64(effect.Commodity))
}

// checkEffectTypes checks that one of the ledger's own transactions does only what its kind allows.
func (p *preparer) checkEffectTypes(s *step) {
	for _, effect := range s.record.Effects {
		var expectedKind string
		switch effect.Type {
		case payableSettled, moneyFromMarket, itemFromMarket, fillReported, expiryReported, itemSplit, itemSplitCreated:
			expectedKind = kindSettlement
		case orderExpired:
			if expectedKind = kindExpiry; s.record.Kind == kindFreezeCancellation {
				continue
			}
		case catalogEnforced:
			expectedKind = kindEnforceCatalog
		case sessionRevoked:
			expectedKind = kindRevocation
		}
		if s.record.Kind != expectedKind {
			p.reportStep(PromiseConservation, s, "its kind does not allow the effect {%v}", effect)
		}
	}
}
