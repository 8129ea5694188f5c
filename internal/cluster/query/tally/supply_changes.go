package tally

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// SupplyKey identifies a faucet or a sink. Exactly one of Currency and ItemType is set.
type SupplyKey struct {
	Currency, ItemType uint32
	Kind               string
	Reason             uint32
}

// SupplyChanges holds what a set of records minted and burned.
type SupplyChanges map[SupplyKey]Supply

// AddRecord adds the mints, burns and market fees of record.
func (c SupplyChanges) AddRecord(record *meridianv1.TransactionRecord) {
	add := func(currency, itemType uint32, minted, burned int64) {
		if minted != 0 || burned != 0 {
			c.add(SupplyKey{currency, itemType, record.Kind, record.Reason}, Supply{makeInt128(minted), makeInt128(burned)})
		}
	}
	for _, effect := range record.Effects {
		switch effect.Type { //nolint:exhaustive // The other effects move assets, and change no supply.
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED:
			add(effect.Currency, 0, effect.Amount, 0)
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED:
			add(effect.Currency, 0, 0, effect.Amount)
		case meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED, meridianv1.EffectType_EFFECT_TYPE_BROKER_FEE_PAID:
			add(command.MarketCurrency, 0, 0, getBurnedFee(effect))
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED:
			add(0, effect.ItemType, effect.Quantity, 0)
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:
			add(0, effect.ItemType, 0, effect.Quantity)
		case meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
			for index, itemType := range effect.Items.GetTypes() {
				add(0, itemType, effect.Items.Quantities[index], 0)
			}
		}
	}
}

func (c SupplyChanges) add(key SupplyKey, added Supply) {
	added.Add(c[key])
	c[key] = added
}

// Encode returns the changes in the form that AddEncoded takes.
func (c SupplyChanges) Encode() ([]byte, error) { return encodeTotals(c) }

// AddEncoded adds the changes that Encode returned to c.
func (c SupplyChanges) AddEncoded(encoded []byte) error {
	other, err := decodeTotals[SupplyChanges](encoded)
	for key, supply := range other {
		c.add(key, supply)
	}
	return err
}
