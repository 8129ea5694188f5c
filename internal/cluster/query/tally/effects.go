package tally

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Direction says whether a record is applied or undone.
type Direction int64

// The directions.
const (
	Forward  Direction = 1
	Backward Direction = -1
)

// AddRecord changes the tally as the effects of record change a shard's rows, or in the opposite direction.
func (t *Tally) AddRecord(record *meridianv1.TransactionRecord, direction Direction) {
	sign := int64(direction)
	for _, effect := range record.Effects {
		// There is no default, so that the linter asks for each new type. The caller rejects unknown ones.
		switch effect.Type {
		case meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
			for index, itemType := range effect.Items.GetTypes() {
				minted := meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, ItemId: effect.ItemId + uint64(index), ItemType: itemType, Quantity: effect.Items.Quantities[index]}
				t.addItemEffect(&minted, record.Reason, sign)
			}
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT,
			meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED,
			meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED, meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET, meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
			t.addItemEffect(effect, record.Reason, sign)
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED, meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT,
			meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET, meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:
			t.addMoneyEffect(effect, record.Reason, sign)
		case meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED, meridianv1.EffectType_EFFECT_TYPE_BROKER_FEE_PAID:
			t.Currencies.getAsset(command.MarketCurrency).MarketFees.Add(makeInt128(sign * getBurnedFee(effect)))
		case meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED:
			t.addEscrow(effect.Commodity, makeInt128(-sign*effect.Amount), makeInt128(-sign*effect.Quantity))
		case meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED:
			t.addEscrow(effect.Commodity, makeInt128(sign*effect.Amount), makeInt128(sign*effect.Quantity))
		case meridianv1.EffectType_EFFECT_TYPE_UNSPECIFIED, meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET,
			meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET, meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED, meridianv1.EffectType_EFFECT_TYPE_LEASE_EXTENDED,
			meridianv1.EffectType_EFFECT_TYPE_LEASE_RETURNED, meridianv1.EffectType_EFFECT_TYPE_ACCOUNT_FROZEN, meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED,
			meridianv1.EffectType_EFFECT_TYPE_BOOK_FEES_SET, meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED, meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED, meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED,
			meridianv1.EffectType_EFFECT_TYPE_ORDER_REDUCED, meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED, meridianv1.EffectType_EFFECT_TYPE_BOOK_HALTED,
			meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET, meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED, meridianv1.EffectType_EFFECT_TYPE_EXPIRY_REPORTED,
			meridianv1.EffectType_EFFECT_TYPE_CATALOG_PUBLISHED, meridianv1.EffectType_EFFECT_TYPE_CATALOG_ENFORCED:
			// These change no total.
		}
	}
}

// getBurnedFee returns what a fill or a broker fee burned. A fee with a recipient stays in the book's escrow.
func getBurnedFee(effect *meridianv1.Effect) int64 {
	if effect.Key != 0 {
		return 0
	}
	return effect.Amount
}

func (t *Tally) addMoneyEffect(effect *meridianv1.Effect, reason uint32, sign int64) {
	asset, credit, debit := t.Currencies.getAsset(effect.Currency), makeInt128(sign*effect.Amount), makeInt128(-sign*effect.Amount)
	switch effect.Type {
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED:
		asset.Held.Add(credit)
		asset.addSupply(reason, Supply{Minted: credit})
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED:
		asset.Held.Add(debit)
		asset.addSupply(reason, Supply{Burned: credit})
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:
		asset.Held.Add(credit)
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT, meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET:
		asset.Held.Add(debit)
	default:
		panic(fmt.Sprintf("tally: effect type %d is not one of money", effect.Type))
	}
}

func (t *Tally) addItemEffect(effect *meridianv1.Effect, reason uint32, sign int64) {
	asset, credit, debit := t.ItemTypes.getAsset(effect.ItemType), makeInt128(sign*effect.Quantity), makeInt128(-sign*effect.Quantity)
	switch effect.Type {
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED:
		asset.addSupply(reason, Supply{Minted: credit})
		fallthrough
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
		asset.Held.Add(credit)
		t.addLiveItem(effect.ItemId, sign)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:
		asset.addSupply(reason, Supply{Burned: credit})
		fallthrough
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET:
		if asset.Held.Add(debit); effect.Version == 0 {
			t.addLiveItem(effect.ItemId, -sign)
		}
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:
		asset.Held.Add(credit)
		t.HeldIDs.addID(effect.ItemId, sign)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT:
		asset.Held.Add(debit)
		t.HeldIDs.addID(effect.ItemId, -sign)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT:
		// The source's shard assigns the new ID, and the destination's shard holds the new stack.
		asset.Held.Add(debit)
		t.LiveIDs.addID(effect.RelatedItemId, sign)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED:
		t.addLiveItem(effect.RelatedItemId, -sign)
	default:
		panic(fmt.Sprintf("tally: effect type %d is not one of an item", effect.Type))
	}
}

// addLiveItem counts an item that is created in an account, or with count -1 deleted from one.
func (t *Tally) addLiveItem(itemID uint64, count int64) {
	t.HeldIDs.addID(itemID, count)
	t.LiveIDs.addID(itemID, count)
}

func (t *Tally) addEscrow(commodity uint32, money, quantity Int128) {
	t.Currencies.getAsset(command.MarketCurrency).Escrow.Add(money)
	t.ItemTypes.getAsset(commodity).Escrow.Add(quantity)
}
