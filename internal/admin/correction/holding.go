package correction

import (
	"math"
	"math/big"
	"slices"
)

// origin is the last event in the past of some faulty units. With neither transfer nor craft, it is their mint if it has a holder, and
// otherwise only defers them.
type origin struct {
	// previous is nil for a faulty mint and for a craft. The mint of a craft's output refers to the craft.
	previous *origin
	transfer *transfer
	craft    *craft
	contract *contractState
	// holder has received the units in a mint, or in a transfer from sender.
	holder holderKey
	sender uint64
	// permanentReason, unless it is empty, says why no step may ever burn these units. isContested is true if another ticket may own them.
	permanentReason string
	isContested     bool
	// isUnpriced is true if transfer is no craft, and neither a sale nor a gift of these arrivedQuantity units.
	isUnpriced      bool
	arrivedQuantity int64

	// Each reversal sets the remaining fields again.
	// deferralReason says why no step may burn these units now, and catalogReason why the catalog prevents a refund for them.
	deferralReason, catalogReason string
	// undoneQuantity counts the units whose past is to be reversed. hasCorrectedUnits is true if some of them are burned already.
	undoneQuantity    big.Rat
	hasCorrectedUnits bool
}

// transfer is a fill, or a transaction that has sent faulty units to other accounts.
type transfer struct {
	position position
	// orderID is the resting order of a fill.
	orderID uint64
	// moneyChanges is the price of quantity units and its fees. It is empty for a gift.
	moneyChanges []moneyChange
	quantity     int64
	legacySale   legacySale
}

// craft is a transaction that made items or money from faulty units, or whose outputs are faulty mints.
type craft struct {
	position     position
	inputs       []input
	moneyChanges []moneyChange
	// outputQuantity is 0 if it minted only money, as a sale to a vendor does.
	outputQuantity big.Int
	// mintedMoney has the gross mints of money. isVendorSale is true if it minted only money, and none that the selection has.
	mintedMoney  []moneyChange
	isVendorSale bool
	// legacyMoneyChanges has what rule version 0 reversed by share: each burn of money, and each mint that the selection lacks.
	legacyMoneyChanges []moneyChange
	// isLegacyDeferral is true if rule version 0 deferred it too, as the delivery of a job with a clean start.
	isLegacyDeferral bool
	// hasMixedOutputs is true if the outputs differ in type or attributes, or are both items and money.
	hasMixedOutputs bool
	// isShared is true if another ticket has faulty units in it too.
	isShared bool
}

// input is what one effect has burned.
type input struct {
	holding
	account, itemID uint64
	itemType        uint32
}

// moneyChange is the signed change of a wallet in one transaction.
type moneyChange struct {
	walletKey
	amount *big.Int
}

type walletKey struct {
	account  uint64
	currency uint32
}

// lot is faulty units with one origin.
type lot struct {
	origin   *origin
	quantity int64
}

// holding is the units of a stack, an order or a delivery.
//
// Units have no identity, so a rule must say which leave first. Here the clean ones do: the faulty units stay with their
// earliest holder for as long as it has that many, and reach as few other players as the history allows.
type holding struct {
	// quantity includes the lots, which are in the order of their arrival.
	quantity int64
	lots     []lot
}

func (h *holding) getFaultyQuantity() (quantity int64) {
	for _, held := range h.lots {
		quantity += held.quantity
	}
	return quantity
}

func (h *holding) clone() holding { return holding{h.quantity, slices.Clone(h.lots)} }

func (h *holding) addUnits(added holding) {
	h.quantity += added.quantity
	for _, arrived := range added.lots {
		if last := len(h.lots) - 1; last >= 0 && h.lots[last].origin == arrived.origin {
			h.lots[last].quantity += arrived.quantity
		} else {
			h.lots = append(h.lots, arrived)
		}
	}
}

// takeUnits removes quantity units, the clean ones first.
func (h *holding) takeUnits(quantity int64) holding {
	return h.takeParts(quantity, quantity-(h.quantity-h.getFaultyQuantity()))
}

// takeParts removes quantity units, of which up to faultyQuantity are faulty.
func (h *holding) takeParts(quantity, faultyQuantity int64) holding {
	taken := holding{quantity: quantity}
	for h.quantity -= quantity; faultyQuantity > 0 && len(h.lots) > 0; {
		part := lot{h.lots[0].origin, min(h.lots[0].quantity, faultyQuantity)}
		taken.lots, faultyQuantity = append(taken.lots, part), faultyQuantity-part.quantity
		if h.lots[0].quantity -= part.quantity; h.lots[0].quantity == 0 {
			h.lots = h.lots[1:]
		}
	}
	return taken
}

// getShare returns amount * share, rounded toward 0.
func getShare(amount *big.Int, share *big.Rat) *big.Int {
	product := new(big.Int).Mul(amount, share.Num())
	return product.Quo(product, share.Denom())
}

// clampToInt64 returns amount, limited to what one operation can have.
func clampToInt64(amount *big.Int) int64 {
	if amount.IsInt64() {
		return max(amount.Int64(), -math.MaxInt64)
	}
	return int64(amount.Sign()) * math.MaxInt64
}

func addInt64(total *big.Int, amount int64) { total.Add(total, big.NewInt(amount)) }

// getOrCreate returns the value of key, which starts as the zero value.
func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	if values[key] == nil {
		values[key] = new(Value)
	}
	return values[key]
}
