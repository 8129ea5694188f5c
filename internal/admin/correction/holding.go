package correction

import (
	"math/big"
	"slices"
)

// origin is the last event in the past of some faulty units that a correction must undo: a sale, a craft, or with neither their mint.
type origin struct {
	sale  *sale
	craft *craft
	// correctedQuantity counts the units with this origin that the ticket's earlier corrections have burned.
	correctedQuantity big.Int
	// deferralReason, unless it is empty, says why no step may burn these units.
	deferralReason string
}

// sale is a fill or a trade of quantity units, of which some were faulty.
type sale struct {
	previous      *origin
	seller, buyer uint64
	currency      uint32
	// The buyer paid value, and the seller got that minus fee.
	quantity, value, fee int64
}

// craft is a transaction that made items or money from faulty units, or whose outputs are faulty mints.
type craft struct {
	inputs []input
	// moneyChanges has its mints as positive amounts, and its burns as negative ones.
	moneyChanges []moneyChange
	// outputQuantity is 0 if it minted only money, as a sale to a vendor does.
	outputQuantity big.Int
	position       position
	// isShared is true if another ticket has faulty units in it too.
	isShared bool
}

// input is what one effect has burned.
type input struct {
	holding
	account, itemID uint64
	itemType        uint32
}

type moneyChange struct {
	walletKey
	amount int64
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

// getShare returns amount * numerator / denominator, rounded toward 0. numerator is at most denominator.
func getShare(amount int64, numerator, denominator *big.Int) *big.Int {
	share := new(big.Int).Mul(big.NewInt(amount), numerator)
	return share.Quo(share, denominator)
}

func addInt64(total *big.Int, amount int64) { total.Add(total, big.NewInt(amount)) }

// getOrCreate returns the value of key, which starts as the zero value.
func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	if values[key] == nil {
		values[key] = new(Value)
	}
	return values[key]
}
