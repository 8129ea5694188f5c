package correction

import (
	"context"
	"encoding/json"
	"math"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

const kindCorrection = "correction"

// metadata is that of a correction's transaction, in JSON.
type metadata struct {
	Ticket    tickets.ID      `json:"ticket"`
	Selection storedSelection `json:"selection"`
	// PlanTimestamp identifies the plan. IsLast is true if the transaction completes its step.
	PlanTimestamp int64 `json:"plan,string"`
	IsLast        bool  `json:"last"`
}

func (t *trace) encodeMetadata(planTimestamp int64, isLast bool) []byte {
	encoded, _ := json.Marshal(metadata{t.ticket, t.selection.makeStoredSelection(), planTimestamp, isLast}) // It has only numbers and strings.
	return encoded
}

// parseMetadata tells a correction or a registration, as kind says, from a game's transaction of the same kind.
func parseMetadata(record *meridianv1.TransactionRecord, kind string) (parsed metadata, isValid bool) {
	if record.Kind != kind || record.Operator == "" || record.Session != nil {
		return metadata{}, false
	}
	stored := new(metadata)
	err := json.Unmarshal(record.Metadata, stored)
	return *stored, err == nil && stored.Selection.StartTimestamp != 0
}

type changeType uint8

const (
	changeBurn changeType = iota
	changeWallet
	changeRestoration
)

// changeKey is the subject of a change of one account. asset is an item type or a currency.
type changeKey struct {
	changeType changeType
	asset      uint32
	attributes string
}

// changes holds the faulty units to burn, and the signed changes of the clean units and of the wallets, of one account.
type changes map[changeKey]*big.Int

func (c changes) addAmount(key changeKey, amount *big.Int) {
	total := getOrCreate(c, key)
	total.Add(total, amount)
}

// getAmount returns the amount of key, limited to what one operation can have.
func (c changes) getAmount(key changeKey) int64 {
	switch amount := c[key]; {
	case amount == nil:
		return 0
	case amount.IsInt64():
		return max(amount.Int64(), -math.MaxInt64)
	default:
		return int64(amount.Sign()) * math.MaxInt64
	}
}

// accountCorrections is what the corrections of the trace's ticket have done to one account.
type accountCorrections struct {
	transactionCount int
	total            changes
	// byPlan and completedPlans are indexed by the plan's timestamp.
	byPlan         map[int64]changes
	completedPlans map[int64]bool
}

// plannedStack is a stack in the plan with planTimestamp.
type plannedStack struct {
	planTimestamp int64
	itemID        uint64
}

// applyCorrection applies a correction of any ticket.
func (t *trace) applyCorrection(ctx context.Context, edit *stackEdit, stored metadata) error {
	edit.isOwnCorrection = stored.Ticket == t.ticket
	if err := t.checkSelection(stored); err != nil {
		return err
	}
	if err := edit.applyEffects(ctx); err != nil {
		return err
	}
	for _, burned := range edit.inputs {
		for _, corrected := range burned.lots {
			if counts := getOrCreate(t.flows, burned.itemType); edit.isOwnCorrection {
				addInt64(&counts.corrected, corrected.quantity)
				addInt64(&corrected.origin.correctedQuantity, corrected.quantity)
			} else {
				addInt64(&counts.correctedElsewhere, corrected.quantity)
			}
		}
	}
	if edit.isOwnCorrection {
		return t.recordCorrection(ctx, edit, stored)
	}
	return nil
}

func (t *trace) recordCorrection(ctx context.Context, edit *stackEdit, stored metadata) error {
	applied := getOrCreate(t.corrections, edit.record.Actor)
	if applied.transactionCount++; applied.total == nil {
		applied.total, applied.byPlan, applied.completedPlans = changes{}, map[int64]changes{}, map[int64]bool{}
	}
	if applied.completedPlans[stored.PlanTimestamp] = stored.IsLast; applied.byPlan[stored.PlanTimestamp] == nil {
		applied.byPlan[stored.PlanTimestamp] = changes{}
	}
	addChange := func(key changeKey, amount int64) {
		applied.total.addAmount(key, big.NewInt(amount))
		applied.byPlan[stored.PlanTimestamp].addAmount(key, big.NewInt(amount))
	}
	for _, effect := range edit.record.Effects {
		switch effect.Type {
		case moneyMinted:
			addChange(changeKey{changeType: changeWallet, asset: effect.Currency}, effect.Amount)
		case moneyBurned:
			addChange(changeKey{changeType: changeWallet, asset: effect.Currency}, -effect.Amount)
		case itemMinted:
			addChange(changeKey{changeRestoration, effect.ItemType, string(effect.Attributes)}, effect.Quantity)
		default:
		}
	}
	for _, burned := range edit.inputs {
		faultyQuantity := burned.getFaultyQuantity()
		addChange(changeKey{changeType: changeBurn, asset: burned.itemType}, faultyQuantity)
		t.burnedQuantities[plannedStack{stored.PlanTimestamp, burned.itemID}] += faultyQuantity
		if faultyQuantity == burned.quantity {
			continue
		}
		// The clean units are an item chargeback, which is a negative restoration.
		if err := t.loadAttributes(ctx, []uint64{burned.itemID}); err != nil {
			return err
		}
		attributes, err := t.findAttributes(burned.itemID, getPosition(edit.record))
		if err != nil {
			return err
		}
		addChange(changeKey{changeRestoration, burned.itemType, attributes}, faultyQuantity-burned.quantity)
	}
	return nil
}

// reversal computes what is due to each account, from the units that are burned or will be, back to their mints.
type reversal struct {
	*trace
	// undone counts the units of each origin whose past is to be reversed.
	undone map[*origin]*big.Int
	due    map[uint64]changes
	// restorations await the attributes of their items.
	restorations []restoration
}

// restoration is restoredQuantity clean units of an input of the craft at position.
type restoration struct {
	input
	restoredQuantity *big.Int
	position         position
}

func (r *reversal) addChange(account uint64, key changeKey, amount *big.Int) {
	if r.due[account] == nil {
		r.due[account] = changes{}
	}
	r.due[account].addAmount(key, amount)
}

func (r *reversal) addMoney(wallet walletKey, amount *big.Int) {
	r.addChange(wallet.account, changeKey{changeType: changeWallet, asset: wallet.currency}, amount)
}

func (r *reversal) undoUnits(source *origin, quantity *big.Int) {
	total := getOrCreate(r.undone, source)
	total.Add(total, quantity)
}

// computeDueChanges returns the changes that complete the correction: all that it needs, minus what the ticket has applied.
func (t *trace) computeDueChanges(ctx context.Context) (map[uint64]changes, error) {
	if err := t.checkSharedCrafts(ctx); err != nil {
		return nil, err
	}
	t.propagateDeferrals()
	r := reversal{trace: t, undone: map[*origin]*big.Int{}, due: map[uint64]changes{}}
	t.visitCorrectableHoldings(func(held Holding, account uint64, itemType uint32, units *holding) {
		r.addChange(account, changeKey{changeType: changeBurn, asset: itemType}, big.NewInt(held.Quantity))
		for _, faulty := range units.lots {
			r.undoUnits(faulty.origin, big.NewInt(faulty.quantity))
		}
	})
	for _, source := range slices.Backward(t.derivedOrigins) {
		quantity := &source.correctedQuantity
		if held := r.undone[source]; held != nil {
			quantity = held.Add(held, quantity)
		}
		if source.sale != nil {
			r.reverseSale(source.sale, quantity)
		} else if !source.isDeferredVendorSale() {
			r.reverseCraft(source.craft, quantity)
		}
	}
	if err := r.addRestorations(ctx); err != nil {
		return nil, err
	}
	for wallet, amount := range t.mintedMoney {
		r.addMoney(wallet, new(big.Int).Neg(amount))
	}
	for account, applied := range t.corrections {
		for key, amount := range applied.total {
			if key.changeType != changeBurn {
				r.addChange(account, key, new(big.Int).Neg(amount))
			}
		}
	}
	return r.due, nil
}

// reverseSale refunds the buyer of quantity units, and charges the seller's proceeds back.
func (r *reversal) reverseSale(sold *sale, quantity *big.Int) {
	if quantity.Sign() == 0 {
		return
	}
	r.undoUnits(sold.previous, quantity)
	r.addMoney(walletKey{sold.buyer, sold.currency}, getShare(sold.value, quantity, big.NewInt(sold.quantity)))
	r.addMoney(walletKey{sold.seller, sold.currency}, getShare(sold.fee-sold.value, quantity, big.NewInt(sold.quantity)))
}

// reverseCraft reverses the share of made that quantity is of its outputs. Without outputs, it reverses the faulty share of its inputs.
func (r *reversal) reverseCraft(made *craft, quantity *big.Int) {
	total := &made.outputQuantity
	if total.Sign() == 0 {
		quantity, total = new(big.Int), new(big.Int)
		for _, burned := range made.inputs {
			addInt64(quantity, burned.getFaultyQuantity())
			addInt64(total, burned.quantity)
		}
	}
	for _, change := range made.moneyChanges {
		r.addMoney(change.walletKey, getShare(-change.amount, quantity, total))
	}
	hasOutputs := total == &made.outputQuantity
	if !hasOutputs {
		quantity = total
	}
	for _, burned := range made.inputs {
		for _, faulty := range burned.lots {
			r.undoUnits(faulty.origin, getShare(faulty.quantity, quantity, total))
		}
		if restored := getShare(burned.quantity-burned.getFaultyQuantity(), quantity, total); hasOutputs && restored.Sign() > 0 {
			r.restorations = append(r.restorations, restoration{burned, restored, made.position})
		}
	}
}

func (r *reversal) addRestorations(ctx context.Context) error {
	var itemIDs []uint64
	for _, restored := range r.restorations {
		itemIDs = append(itemIDs, restored.itemID)
	}
	if err := r.loadAttributes(ctx, itemIDs); err != nil {
		return err
	}
	for _, restored := range r.restorations {
		attributes, err := r.findAttributes(restored.itemID, restored.position)
		if err != nil {
			return err
		}
		r.addChange(restored.account, changeKey{changeRestoration, restored.itemType, attributes}, restored.restoredQuantity)
	}
	return nil
}
