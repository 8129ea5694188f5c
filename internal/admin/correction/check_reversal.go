package correction

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// moneyRoundingLimit bounds the difference between an adjustment of a wallet and its exact share.
const moneyRoundingLimit = 2

func (a Adjustment) getAsset() asset { return asset{a.Account, a.ItemType, a.Currency} }

// evidence is the effects of one transaction or fill, as totals.
type evidence struct {
	kind string
	// gained and lost have gross quantities, and minted and burned the part of those that no other account has lost or gained.
	gained, lost, minted, burned assetTotals
	// money has the net change of each wallet.
	money assetTotals
	// burnCounts has the number of burns of each asset, each of which is rounded.
	burnCounts map[asset]int64
	// mintedMoney has the gross mints of each wallet. isRecipient has the accounts that another has sent an item.
	mintedMoney assetTotals
	isRecipient map[ID]bool
	// setting is an effect that sets a claim, draw locations or an older item's attributes. unknown is one of a type that the check lacks.
	setting, unknown *meridianv1.Effect
}

func newEvidence(kind string) *evidence {
	return &evidence{
		kind: kind, gained: assetTotals{}, lost: assetTotals{}, minted: assetTotals{}, burned: assetTotals{}, money: assetTotals{},
		burnCounts: map[asset]int64{}, mintedMoney: assetTotals{}, isRecipient: map[ID]bool{},
	}
}

func readTransactionEvidence(record *meridianv1.TransactionRecord) *evidence {
	e, isNewOrSent := newEvidence(record.Kind), map[uint64]bool{}
	for _, effect := range record.Effects {
		if effect.Type == itemMinted || effect.Type == itemSent || effect.Type == itemSplitCreated {
			isNewOrSent[effect.ItemId] = true
		}
	}
	for _, effect := range record.Effects {
		switch key := getAsset(effect); effect.Type {
		case moneyMinted:
			e.money.addInt64(key, effect.Amount)
			e.mintedMoney.addInt64(key, effect.Amount)
		case moneyReceived:
			e.money.addInt64(key, effect.Amount)
		case moneyBurned, moneySent:
			e.money.addInt64(key, -effect.Amount)
		case itemMinted:
			e.gained.addInt64(key, effect.Quantity)
			e.minted.addInt64(key, effect.Quantity)
		case itemBurned:
			e.lost.addInt64(key, effect.Quantity)
			e.burned.addInt64(key, effect.Quantity)
			e.burnCounts[key]++
		case itemSent, itemSplit:
			if effect.Counterparty != effect.Account {
				e.lost.addInt64(key, effect.Quantity)
				e.gained.addInt64(asset{account: ID(effect.Counterparty), itemType: effect.ItemType}, effect.Quantity)
				e.isRecipient[ID(effect.Counterparty)] = true
			}
		case itemAttributesSet:
			if !isNewOrSent[effect.ItemId] && record.Kind != kindCourierAcceptance {
				e.setting = effect
			}
		case claimSet, drawLocationsSet:
			e.setting = effect
		case itemReceived, itemSplitCreated, itemMoved, itemMerged, leaseGranted, leaseExtended, leaseReturned:
		default:
			e.unknown = effect
		}
	}
	return e
}

func readFillEvidence(fill *meridianv1.Effect) *evidence {
	e, seller, buyer := newEvidence(""), ID(fill.Account), ID(fill.Counterparty)
	if fill.Side == meridianv1.Side_SIDE_BUY {
		seller, buyer = buyer, seller
	}
	e.lost.addInt64(asset{account: seller, itemType: fill.Commodity}, fill.Quantity)
	e.gained.addInt64(asset{account: buyer, itemType: fill.Commodity}, fill.Quantity)
	e.money.addInt64(asset{account: buyer, currency: command.MarketCurrency}, -fill.Price*fill.Quantity)
	e.money.addInt64(asset{account: seller, currency: command.MarketCurrency}, fill.Price*fill.Quantity-fill.Amount)
	if fill.Key != 0 {
		e.money.addInt64(asset{account: ID(fill.Key), currency: command.MarketCurrency}, fill.Amount)
	}
	return e
}

// checkReversals checks the reversals of record, of which each fill may have one, and a transaction one and a gift beside a craft.
func checkReversals(record *meridianv1.TransactionRecord, reversals []*Reversal) error {
	type subject struct {
		orderID ID
		isGift  bool
	}
	fills, isReversed := map[ID]*meridianv1.Effect{}, map[subject]bool{}
	for _, effect := range record.Effects {
		if effect.Type == orderFilled {
			fills[ID(effect.OrderId)] = effect
		}
	}
	isCraft := slices.ContainsFunc(reversals, func(reversed *Reversal) bool { return reversed.Rule == ruleCraft })
	for _, reversed := range reversals {
		var err error
		switch key := (subject{reversed.OrderID, isCraft && reversed.Rule == ruleGift}); {
		case isReversed[key]:
			err = errors.New("it is listed twice")
		case reversed.OrderID == 0:
			isReversed[key], err = true, readTransactionEvidence(record).checkReversal(reversed, isCraft)
		case fills[reversed.OrderID] == nil:
			err = fmt.Errorf("it has no fill of order %d", reversed.OrderID)
		default:
			isReversed[key], err = true, readFillEvidence(fills[reversed.OrderID]).checkReversal(reversed, false)
		}
		if err != nil {
			return fmt.Errorf("the reversal of transaction %d as a %s: %w", record.TransactionId, reversed.Rule, err)
		}
	}
	return nil
}

// checkReversal checks reversed. isCraft is true if the transaction is reversed as a craft, which covers what was given for its outputs.
func (e *evidence) checkReversal(reversed *Reversal, isCraft bool) error {
	taken, returned, money, netUnits := assetTotals{}, assetTotals{}, assetTotals{}, assetTotals{}
	for _, adjustment := range reversed.Adjustments {
		switch key := adjustment.getAsset(); {
		case key.currency != 0:
			money.addAmount(key, adjustment.Change)
			continue
		case adjustment.Change.Sign() < 0:
			taken.addAmount(key, new(big.Rat).Neg(adjustment.Change))
		default:
			returned.addAmount(key, adjustment.Change)
		}
		netUnits.addAmount(asset{itemType: adjustment.ItemType}, adjustment.Change)
	}
	gained, lost := e.minted, e.burned
	if reversed.Rule != ruleCraft {
		gained, lost = e.gained, e.lost
		if err := requireAtMost(netUnits, nil, "creates"); err != nil {
			return err
		} else if sumTotals(netUnits).Sign() != 0 {
			return errors.New("it destroys units")
		}
	}
	if err := errors.Join(requireAtMost(taken, gained, "takes"), requireAtMost(returned, lost, "returns")); err != nil {
		return err
	}
	switch {
	case reversed.Rule == ruleGift && len(money) > 0:
		return errors.New("it changes a wallet")
	case reversed.Rule == ruleGift && isCraft:
		return nil
	case reversed.Rule == ruleGift:
		return cmp.Or(e.checkNothingWasGiven(taken), e.checkGiftEffects(returned))
	case reversed.Share == nil || reversed.Share.Sign() <= 0 || reversed.Share.Cmp(big.NewRat(1, 1)) > 0:
		return fmt.Errorf("its share is %v, expected above 0 and at most 1", reversed.Share)
	case reversed.Rule == ruleSale:
		return errors.Join(e.checkSoldUnits(taken, reversed.Share), e.checkSaleEffects(taken, returned), e.checkMoney(money, reversed.Share))
	default:
		return errors.Join(e.checkCraftedUnits(taken, returned, reversed.Share), e.checkCraftEffects(), e.checkMoney(money, reversed.Share))
	}
}

func requireAtMost(totals, limits assetTotals, verb string) error {
	for key, total := range totals {
		if limit := limits.getTotal(key); total.Cmp(limit) > 0 {
			return fmt.Errorf("it %s %s of %v, expected at most %s", verb, total.RatString(), key, limit.RatString())
		}
	}
	return nil
}

func sumTotals(totals assetTotals) *big.Rat {
	sum := new(big.Rat)
	for _, total := range totals {
		sum.Add(sum, total)
	}
	return sum
}

// checkNothingWasGiven requires that no account of taken has less of anything after the transaction. A courier gets the collateral back later.
func (e *evidence) checkNothingWasGiven(taken assetTotals) error {
	isRecipient := map[ID]bool{}
	for key := range taken {
		isRecipient[key.account] = true
	}
	for key, quantity := range e.lost {
		if isRecipient[key.account] && quantity.Cmp(e.gained.getTotal(key)) > 0 {
			return fmt.Errorf("it does not return %v", key)
		}
	}
	for key, amount := range e.money {
		if isRecipient[key.account] && amount.Sign() < 0 && e.kind != kindCourierAcceptance {
			return fmt.Errorf("it does not refund %v", key)
		}
	}
	return nil
}

// checkSoldUnits requires that one buyer has got one item type, has given no item, and loses share of what it got.
func (e *evidence) checkSoldUnits(taken assetTotals, share *big.Rat) error {
	if len(taken) != 1 {
		return fmt.Errorf("it takes %d assets, expected one", len(taken))
	}
	for sold, quantity := range taken {
		netGains := e.computeNetUnits()
		for key, gain := range netGains {
			if key.account == sold.account && key != sold && gain.Sign() != 0 {
				return fmt.Errorf("its price is also for %v", key)
			}
		}
		if expected := new(big.Rat).Mul(netGains.getTotal(sold), share); quantity.Cmp(expected) != 0 {
			return fmt.Errorf("it takes %s of %v, and refunds %s", quantity.RatString(), sold, expected.RatString())
		}
	}
	return nil
}

// checkCraftedUnits requires that at most share of the outputs is taken, all of one type unless share is 1, and that share of each input returns.
func (e *evidence) checkCraftedUnits(taken, returned assetTotals, share *big.Rat) error {
	if limit := new(big.Rat).Mul(sumTotals(e.minted), share); sumTotals(taken).Cmp(limit) > 0 {
		return fmt.Errorf("it takes %s outputs, and returns the inputs of %s", sumTotals(taken).RatString(), limit.RatString())
	}
	outputTypes := map[uint32]bool{}
	for key := range e.minted {
		outputTypes[key.itemType] = true
	}
	if len(outputTypes) > 1 && !share.IsInt() {
		return fmt.Errorf("it reverses a part of %d output types", len(outputTypes))
	}
	for key, quantity := range e.burned {
		if expected := new(big.Rat).Mul(quantity, share); exceedsLimit(new(big.Rat).Sub(expected, returned.getTotal(key)), e.burnCounts[key]) {
			return fmt.Errorf("it returns %s of %v, expected %s", returned.getTotal(key).RatString(), key, expected.RatString())
		}
	}
	return nil
}

// exceedsLimit reports whether the absolute value of difference is at least limit.
func exceedsLimit(difference *big.Rat, limit int64) bool {
	return difference.Abs(difference).Cmp(new(big.Rat).SetInt64(limit)) >= 0
}

// checkMoney requires that adjusted undoes share of each wallet's change, and of each currency's supply. An exchange's escrow pays for
// its issuer, so there an account may only be charged less or refunded more.
func (e *evidence) checkMoney(adjusted assetTotals, share *big.Rat) error {
	differences := assetTotals{}
	for key, amount := range adjusted {
		differences.addAmount(key, amount)
		differences.addAmount(asset{currency: key.currency}, amount)
	}
	for key, amount := range e.money {
		undone := new(big.Rat).Mul(amount, share)
		differences.addAmount(key, undone)
		differences.addAmount(asset{currency: key.currency}, undone)
	}
	isEscrow := map[ID]bool{}
	for key := range e.burned {
		isEscrow[key.account] = e.kind == kindExchangeAcceptance
	}
	for key, difference := range differences {
		switch {
		case key.account == 0 && exceedsLimit(new(big.Rat).Set(difference), 1):
			return fmt.Errorf("it changes the supply of currency %d by %s more than its share", key.currency, difference.RatString())
		case key.account == 0, e.kind == kindExchangeAcceptance && (difference.Sign() > 0 || isEscrow[key.account]):
		case exceedsLimit(new(big.Rat).Set(difference), moneyRoundingLimit):
			return fmt.Errorf("it changes %v by %s more than its share", key, difference.RatString())
		}
	}
	return nil
}
