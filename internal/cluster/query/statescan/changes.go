package statescan

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	effects "github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// rowKey identifies a wallet, an item, an order, a claim or an account's frozen flag.
type rowKey struct {
	kind        rowKind
	account, id uint64
}

type rowKind uint8

const (
	kindWallet rowKind = iota
	kindItem
	kindOrder
	kindClaim
	kindFrozen
)

// row is any row of a StateBatch. It exists while amount is not 0.
type row struct {
	// amount is a balance, a quantity, or 1 for a claim or a frozen account.
	amount int64
	// asset is an item's type or an order's commodity.
	asset, market uint32
	// container is an item's container, or a claim's holder.
	container, version uint64
	attributes         []byte
	side               meridianv1.Side
	price, expireTime  int64
}

// change is what the transactions between a checkpoint's closed timestamp and the cut do to one row.
//
// The checkpoint has some of them, and not always the earliest, because deposits commute. So the amount is the stored one plus
// the changes that the checkpoint lacks. Every other field has the value of the last effect that sets it, included or not.
type change struct {
	// set has the sum of the missing amounts, or with isAmountSet the final one.
	set                                                        row
	isAmountSet, isContainerSet, areAttributesSet, areTermsSet bool
	// stored has the checkpoint's rows. An item that came back before its departure was applied has two.
	stored []row
}

type changeTable map[rowKey]*change

func (t changeTable) getChange(kind rowKind, account, id uint64) *change {
	key := rowKey{kind, account, id}
	if t[key] == nil {
		t[key] = &change{}
	}
	return t[key]
}

// addEffect must be called in the serial order. sign is 0 if the checkpoint includes the effect, and otherwise 1.
func (t changeTable) addEffect(effect *meridianv1.Effect, sign int64) {
	// There is no default, so that the linter asks for each new type.
	switch effect.Type {
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:
		t.getChange(kindWallet, effect.Account, uint64(effect.Currency)).set.amount += sign * effect.Amount
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED, meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT, meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET:
		t.getChange(kindWallet, effect.Account, uint64(effect.Currency)).set.amount -= sign * effect.Amount
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED,
		meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
		t.changeItem(effect, sign*effect.Quantity).setContainer(effect.ContainerId).setAttributes(effect.Attributes)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT,
		meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET:
		t.changeItem(effect, -sign*effect.Quantity)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED:
		t.changeItem(effect, 0).setContainer(effect.ContainerId)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET:
		t.changeItem(effect, 0).setAttributes(effect.Attributes)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED:
		t.changeItem(effect, sign*effect.Quantity)
		t.getChange(kindItem, effect.Account, effect.RelatedItemId).set.amount -= sign * effect.Quantity
	case meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
		for minted := range effects.ExpandImport(effect) {
			t.addEffect(minted, sign)
		}
	case meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET:
		t.getChange(kindClaim, effect.Account, effect.Key).setContainer(effect.Counterparty).setExistence(effect.Counterparty != 0)
	case meridianv1.EffectType_EFFECT_TYPE_ACCOUNT_FROZEN:
		t.getChange(kindFrozen, effect.Account, 0).setExistence(effect.Flag)
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED:
		order := t.getChange(kindOrder, effect.Account, effect.OrderId)
		order.set = row{amount: order.set.amount + sign*effect.Quantity, asset: effect.Commodity, market: effect.Market, side: effect.Side, price: effect.Price, expireTime: effect.ExpireTime}
		order.areTermsSet = true
	case meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED, meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED, meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED,
		meridianv1.EffectType_EFFECT_TYPE_ORDER_REDUCED:
		t.getChange(kindOrder, effect.Account, effect.OrderId).set.amount -= sign * effect.Quantity
	case meridianv1.EffectType_EFFECT_TYPE_UNSPECIFIED, meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED, meridianv1.EffectType_EFFECT_TYPE_LEASE_EXTENDED,
		meridianv1.EffectType_EFFECT_TYPE_LEASE_RETURNED, meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED, meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET,
		meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED, meridianv1.EffectType_EFFECT_TYPE_EXPIRY_REPORTED, meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED,
		meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED, meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED, meridianv1.EffectType_EFFECT_TYPE_BOOK_HALTED,
		meridianv1.EffectType_EFFECT_TYPE_BROKER_FEE_PAID, meridianv1.EffectType_EFFECT_TYPE_BOOK_FEES_SET:
		// These change no row of a StateBatch.
	}
}

func (t changeTable) changeItem(effect *meridianv1.Effect, quantity int64) *change {
	item := t.getChange(kindItem, effect.Account, effect.ItemId)
	item.set.amount, item.set.asset, item.set.version, item.areTermsSet = item.set.amount+quantity, effect.ItemType, effect.Version, true
	return item
}

func (t changeTable) listKeys() []rowKey {
	return slices.SortedFunc(maps.Keys(t), func(left, right rowKey) int {
		return cmp.Or(cmp.Compare(left.kind, right.kind), cmp.Compare(left.account, right.account), cmp.Compare(left.id, right.id))
	})
}

func (c *change) setContainer(container uint64) *change {
	c.set.container, c.isContainerSet = container, true
	return c
}

func (c *change) setAttributes(attributes []byte) {
	c.set.attributes, c.areAttributesSet = attributes, true
}

func (c *change) setExistence(exists bool) {
	if c.set.amount, c.isAmountSet = 0, true; exists {
		c.set.amount = 1
	}
}

// addStoredRow ignores a row that it has, because a page may be read twice.
func (c *change) addStoredRow(stored row) {
	if !slices.ContainsFunc(c.stored, func(known row) bool { return known.version == stored.version }) {
		stored.attributes = bytes.Clone(stored.attributes)
		c.stored = append(c.stored, stored)
	}
}

// computeRow returns the row at the cut.
func (c *change) computeRow() (result row) {
	amount := c.set.amount
	for _, stored := range c.stored {
		if amount += stored.amount; stored.version >= result.version {
			result = stored
		}
	}
	if result.amount = amount; c.isAmountSet {
		result.amount = c.set.amount
	}
	if c.areTermsSet {
		result.asset, result.version = c.set.asset, c.set.version
		result.market, result.side, result.price, result.expireTime = c.set.market, c.set.side, c.set.price, c.set.expireTime
	}
	if c.isContainerSet {
		result.container = c.set.container
	}
	if c.areAttributesSet {
		result.attributes = c.set.attributes
	}
	return result
}
