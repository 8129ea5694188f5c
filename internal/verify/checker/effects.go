package checker

import (
	"fmt"
	"hash/maphash"
	"reflect"
	"strings"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	moneyMinted       = meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED
	moneyBurned       = meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED
	moneySent         = meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT
	moneyReceived     = meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED
	moneyToMarket     = meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET
	moneyFromMarket   = meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET
	itemMinted        = meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED
	itemBurned        = meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED
	itemMoved         = meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED
	itemSent          = meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT
	itemReceived      = meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED
	itemSplit         = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT
	itemSplitCreated  = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED
	itemMerged        = meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED
	itemAttributesSet = meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET
	itemToMarket      = meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET
	itemFromMarket    = meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET
	itemsImported     = meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED
	claimSet          = meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET
	leaseGranted      = meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED
	leaseExtended     = meridianv1.EffectType_EFFECT_TYPE_LEASE_EXTENDED
	leaseReturned     = meridianv1.EffectType_EFFECT_TYPE_LEASE_RETURNED
	accountFrozen     = meridianv1.EffectType_EFFECT_TYPE_ACCOUNT_FROZEN
	drawLocationsSet  = meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET
	fillReported      = meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED
	expiryReported    = meridianv1.EffectType_EFFECT_TYPE_EXPIRY_REPORTED
	sessionRevoked    = meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED
	orderRested       = meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED
	orderFilled       = meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED
	orderCancelled    = meridianv1.EffectType_EFFECT_TYPE_ORDER_CANCELLED
	orderExpired      = meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED
	orderReduced      = meridianv1.EffectType_EFFECT_TYPE_ORDER_REDUCED
	payableDeferred   = meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED
	payableSettled    = meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED
	escrowChanged     = meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED
	bookHalted        = meridianv1.EffectType_EFFECT_TYPE_BOOK_HALTED
	brokerFeePaid     = meridianv1.EffectType_EFFECT_TYPE_BROKER_FEE_PAID
	bookFeesSet       = meridianv1.EffectType_EFFECT_TYPE_BOOK_FEES_SET

	sideBuy  = meridianv1.Side_SIDE_BUY
	sideSell = meridianv1.Side_SIDE_SELL
	// marketCurrency is the currency in which all books trade.
	marketCurrency = 1
)

func isMoneyEffect(effect *meridianv1.Effect) bool { return effect.Type <= moneyFromMarket }
func isBookEffect(effect *meridianv1.Effect) bool  { return effect.Type >= orderRested }

func isItemEffect(effect *meridianv1.Effect) bool {
	return effect.Type >= itemMinted && effect.Type <= itemFromMarket
}

func isOrderEffect(effect *meridianv1.Effect) bool {
	return effect.Type >= orderRested && effect.Type <= orderReduced
}

// getAuthor returns the account whose state determines effect: for an arrival, the sender.
func getAuthor(effect *meridianv1.Effect) uint64 {
	if effect.Type == itemReceived || effect.Type == itemSplitCreated {
		return effect.Counterparty
	}
	return effect.Account
}

// getMoneyChange returns the signed amount of a money effect.
func getMoneyChange(effect *meridianv1.Effect) int64 {
	if effect.Type == moneyBurned || effect.Type == moneySent || effect.Type == moneyToMarket {
		return -effect.Amount
	}
	return effect.Amount
}

// change is a comparable form of an effect. Attributes and lists are replaced by their hashes.
type change struct {
	account, counterparty, item, container, version, related, order, key, epoch, attributes, list uint64

	quantity, amount, price, expireTime, remainingQuantity int64
	itemType, currency, flag                               uint32
	book                                                   bookID
	side                                                   meridianv1.Side
	effectType                                             meridianv1.EffectType
}

func newChange(effect *meridianv1.Effect) change {
	result := change{
		effectType: effect.Type, account: effect.Account, counterparty: effect.Counterparty, item: effect.ItemId,
		container: effect.ContainerId, version: effect.Version, related: effect.RelatedItemId, order: effect.OrderId,
		key: effect.Key, epoch: effect.Epoch, attributes: hashAttributes(effect.Attributes),
		list: hashItemIDs(effect.ItemIds), quantity: effect.Quantity, amount: effect.Amount, price: effect.Price,
		expireTime: effect.ExpireTime, itemType: effect.ItemType, currency: effect.Currency,
		book: makeBookID(effect.Market, effect.Commodity), flag: encodeFlag(effect.Flag), side: effect.Side, remainingQuantity: effect.RemainingQuantity,
	}
	if effect.Items != nil {
		result.list = hashColumns(effect.Items)
	}
	result.list += hashLocations(effect.Locations)
	return result
}

func (c change) String() string {
	var text strings.Builder
	text.WriteString(strings.TrimPrefix(c.effectType.String(), "EFFECT_TYPE_"))
	value := reflect.ValueOf(c)
	for index := range value.NumField() - 1 {
		if field := value.Field(index); !field.IsZero() {
			fmt.Fprintf(&text, " %s=%v", value.Type().Field(index).Name, field)
		}
	}
	return "{" + text.String() + "}"
}

var digestSeed = maphash.MakeSeed()

// digest is a term of a sum that identifies a list of changes in any order. Amounts of money enter it
// linearly, because the API does not say whether equal transfers are recorded separately or as their sum.
func (c change) digest() uint64 {
	weight := uint64(1)
	switch {
	case c.effectType == escrowChanged:
		return (mixBits(uint64(c.book))|1)*uint64(c.amount) + (mixBits(^uint64(c.book))|1)*uint64(c.quantity)
	case c.effectType == moneyToMarket:
		c.effectType, weight, c.amount = moneyFromMarket, uint64(-c.amount), 0
	case c.effectType <= moneyFromMarket:
		weight, c.amount = uint64(c.amount), 0
	}
	return (maphash.Comparable(digestSeed, c) | 1) * weight
}

func digestChanges(changes []change) (sum uint64) {
	for index := range changes {
		sum += changes[index].digest()
	}
	return sum
}

func digestEffects(effects []*meridianv1.Effect) (sum uint64) {
	for _, effect := range effects {
		sum += newChange(effect).digest()
	}
	return sum
}

// describeDifference lists the changes that are in only one of the lists.
func describeDifference(expected, actual []change) string {
	subtract := func(changes, others []change) (rest []change) {
		counts := map[change]int{}
		for _, other := range others {
			counts[other]++
		}
		for _, c := range changes {
			if counts[c]--; counts[c] < 0 && len(rest) < 5 {
				rest = append(rest, c)
			}
		}
		return rest
	}
	return fmt.Sprintf("missing effects %v, unexpected effects %v", subtract(expected, actual), subtract(actual, expected))
}

func encodeFlag(flag bool) uint32 {
	if flag {
		return 1
	}
	return 0
}

func hashAttributes(attributes []byte) uint64 {
	if len(attributes) == 0 {
		return 0
	}
	return markLocation(xxh3.Hash(attributes), attributes)
}

func hashItemIDs(itemIDs []uint64) (sum uint64) {
	for _, itemID := range itemIDs {
		sum += mixBits(itemID)
	}
	return sum
}

func hashColumns(columns *meridianv1.ItemColumns) (sum uint64) {
	visitColumns(columns, 1, func(imported item) { sum += maphash.Comparable(digestSeed, imported) })
	return sum
}

// visitColumns calls visit with each item of columns. Missing values are zero.
func visitColumns(columns *meridianv1.ItemColumns, firstID uint64, visit func(item)) {
	attributes := columns.GetAttributes()
	for index, itemType := range columns.GetTypes() {
		imported := item{id: firstID + uint64(index), itemType: itemType, version: 1}
		if index < len(columns.Quantities) {
			imported.quantity = columns.Quantities[index]
		}
		if index < len(columns.ContainerIndexes) && columns.ContainerIndexes[index] != 0 {
			imported.container = firstID + uint64(columns.ContainerIndexes[index]) - 1
		}
		if index < len(columns.AttributeLengths) {
			length := min(int(columns.AttributeLengths[index]), len(attributes))
			imported.attributes, attributes = hashAttributes(attributes[:length]), attributes[length:]
		}
		visit(imported)
	}
}
