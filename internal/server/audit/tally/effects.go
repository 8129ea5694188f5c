package tally

import (
	pb "github.com/dovetailforge/meridian/api/meridian/v1"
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
func (t *Tally) AddRecord(record *pb.TransactionRecord, direction Direction) {
	sign := int64(direction)
	for _, effect := range record.Effects {
		switch {
		case effect.Type == pb.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
			for index, itemType := range effect.Items.GetTypes() {
				minted := pb.Effect{Type: pb.EffectType_EFFECT_TYPE_ITEM_MINTED, ItemId: effect.ItemId + uint64(index), ItemType: itemType, Quantity: effect.Items.Quantities[index]}
				t.addItemEffect(&minted, record.Reason, sign)
			}
		case effect.ItemType != 0:
			t.addItemEffect(effect, record.Reason, sign)
		case effect.Currency != 0:
			t.addMoneyEffect(effect, record.Reason, sign)
		default:
			t.addBookEffect(effect, sign)
		}
	}
}

func (t *Tally) addMoneyEffect(effect *pb.Effect, reason uint32, sign int64) {
	asset, credit, debit := t.Currencies.getAsset(effect.Currency), makeInt128(sign*effect.Amount), makeInt128(-sign*effect.Amount)
	switch effect.Type {
	case pb.EffectType_EFFECT_TYPE_MONEY_MINTED:
		asset.Held.Add(credit)
		asset.addSupply(reason, Supply{Minted: credit})
	case pb.EffectType_EFFECT_TYPE_MONEY_BURNED:
		asset.Held.Add(debit)
		asset.addSupply(reason, Supply{Burned: credit})
	case pb.EffectType_EFFECT_TYPE_MONEY_RECEIVED, pb.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:
		asset.Held.Add(credit)
	case pb.EffectType_EFFECT_TYPE_MONEY_SENT, pb.EffectType_EFFECT_TYPE_MONEY_TO_MARKET:
		asset.Held.Add(debit)
	}
}

func (t *Tally) addItemEffect(effect *pb.Effect, reason uint32, sign int64) {
	asset, credit, debit := t.ItemTypes.getAsset(effect.ItemType), makeInt128(sign*effect.Quantity), makeInt128(-sign*effect.Quantity)
	switch effect.Type {
	case pb.EffectType_EFFECT_TYPE_ITEM_MINTED:
		asset.addSupply(reason, Supply{Minted: credit})
		fallthrough
	case pb.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
		asset.Held.Add(credit)
		t.addLiveItem(effect.ItemId, sign)
	case pb.EffectType_EFFECT_TYPE_ITEM_BURNED:
		asset.addSupply(reason, Supply{Burned: credit})
		fallthrough
	case pb.EffectType_EFFECT_TYPE_ITEM_TO_MARKET:
		if asset.Held.Add(debit); effect.Version == 0 {
			t.addLiveItem(effect.ItemId, -sign)
		}
	case pb.EffectType_EFFECT_TYPE_ITEM_RECEIVED, pb.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:
		asset.Held.Add(credit)
		t.HeldIDs.addID(effect.ItemId, sign)
	case pb.EffectType_EFFECT_TYPE_ITEM_SENT:
		asset.Held.Add(debit)
		t.HeldIDs.addID(effect.ItemId, -sign)
	case pb.EffectType_EFFECT_TYPE_ITEM_SPLIT:
		// The source's shard assigns the new ID, and the destination's shard holds the new stack.
		asset.Held.Add(debit)
		t.LiveIDs.addID(effect.RelatedItemId, sign)
	case pb.EffectType_EFFECT_TYPE_ITEM_MERGED:
		t.addLiveItem(effect.RelatedItemId, -sign)
	}
}

// addLiveItem counts an item that is created in an account, or with count -1 deleted from one.
func (t *Tally) addLiveItem(itemID uint64, count int64) {
	t.HeldIDs.addID(itemID, count)
	t.LiveIDs.addID(itemID, count)
}

func (t *Tally) addBookEffect(effect *pb.Effect, sign int64) {
	switch effect.Type {
	case pb.EffectType_EFFECT_TYPE_ORDER_FILLED:
		t.Currencies.getAsset(command.MarketCurrency).MarketFees.Add(makeInt128(sign * effect.Amount))
	case pb.EffectType_EFFECT_TYPE_PAYABLE_SETTLED:
		t.addEscrow(effect.Commodity, makeInt128(-sign*effect.Amount), makeInt128(-sign*effect.Quantity))
	case pb.EffectType_EFFECT_TYPE_ESCROW_CHANGED:
		t.addEscrow(effect.Commodity, makeInt128(sign*effect.Amount), makeInt128(sign*effect.Quantity))
	}
}

func (t *Tally) addEscrow(commodity uint32, money, quantity Int128) {
	t.Currencies.getAsset(command.MarketCurrency).Escrow.Add(money)
	t.ItemTypes.getAsset(commodity).Escrow.Add(quantity)
}
