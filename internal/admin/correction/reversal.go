package correction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
)

// These are the values of Reversal.Rule.
const (
	ruleMint  = "mint"
	ruleGift  = "gift"
	ruleSale  = "sale"
	ruleCraft = "craft"
	// ruleRetained has the net changes of earlier corrections with the same selection that stand although their units or money are deferred.
	ruleRetained = "retained"
)

// Reversal is what a correction undoes of one transaction or fill, or with the rule "mint" of the plain faulty mints of one account.
type Reversal struct {
	Rule          string `json:"rule"`
	TransactionID ID     `json:"transaction_id,omitempty"`
	// OrderID is the resting order of a fill.
	OrderID ID `json:"order_id,omitempty"`
	// Share is the part of a sale or a craft that is reversed.
	Share       *big.Rat     `json:"share,omitempty"`
	Adjustments []Adjustment `json:"adjustments"`
}

// Adjustment takes units or money from an account, or with a positive Change returns them. A faulty unit returns along its whole
// past until its mint takes it, so only the net change of each account is executed.
type Adjustment struct {
	Account  ID       `json:"account"`
	ItemType uint32   `json:"item_type,omitempty"`
	Currency uint32   `json:"currency,omitempty"`
	Change   *big.Rat `json:"change"`
}

// addUnits adds quantity, negated if isTaken, to the adjustment of holder with that sign.
func (r *Reversal) addUnits(holder holderKey, quantity *big.Rat, isTaken bool) {
	if quantity.Sign() == 0 {
		return
	}
	change := new(big.Rat).Set(quantity)
	if isTaken {
		change.Neg(change)
	}
	for _, listed := range slices.Backward(r.Adjustments) {
		if listed.Account == ID(holder.account) && listed.ItemType == holder.itemType && listed.Change.Sign() == change.Sign() {
			listed.Change.Add(listed.Change, change)
			return
		}
	}
	r.Adjustments = append(r.Adjustments, Adjustment{Account: ID(holder.account), ItemType: holder.itemType, Change: change})
}

// reversalKey identifies a Reversal. subject is the order of a fill, or the account of a mint.
type reversalKey struct {
	position position
	subject  uint64
	rule     string
}

// reversal computes what is due to each account, from the units that are burned or will be, back to their mints.
type reversal struct {
	*trace
	due     map[uint64]changes
	entries map[reversalKey]*Reversal
	// craftReasons defers the crafts whose share cannot be reversed.
	craftReasons map[*craft]string
	// restorations await the attributes of their items.
	restorations []restoration
	// includesRetained is true in the pass that also reverses the past of the retained corrections.
	includesRetained bool
	// undecided has the amounts that may be due, depending on what a plan of rule version 0 has included.
	undecided []Deferral
}

// restoration is restoredQuantity units of what the transaction at position has burned.
type restoration struct {
	input
	restoredQuantity *big.Int
	position         position
}

// computeReversal returns the changes that complete the correction: all that it needs, minus what the ticket has applied.
func (t *trace) computeReversal(ctx context.Context) (*reversal, error) {
	if err := t.checkOtherTickets(ctx); err != nil {
		return nil, err
	}
	if err := t.loadCatalog(ctx); err != nil {
		return nil, err
	}
	// The deferral of one craft's outputs can lower the share of another.
	r := &reversal{trace: t, craftReasons: map[*craft]string{}}
	for deferredCount := -1; deferredCount < len(r.craftReasons); {
		deferredCount = len(r.craftReasons)
		r.reverseOrigins()
	}
	r.retainCorrectedUnits()
	if err := r.addRestorations(ctx); err != nil {
		return nil, err
	}
	for account, applied := range t.corrections {
		for key, amount := range applied.total {
			if key.changeType != changeBurn {
				r.addChange(account, key, new(big.Int).Neg(amount))
			}
		}
	}
	return r, r.retainLegacyChanges(ctx)
}

func (r *reversal) addChange(account uint64, key changeKey, amount *big.Int) {
	if r.due[account] == nil {
		r.due[account] = changes{}
	}
	r.due[account].addAmount(key, amount)
}

func (r *reversal) getEntry(key reversalKey) *Reversal {
	if r.entries[key] == nil {
		r.entries[key] = &Reversal{Rule: key.rule, TransactionID: ID(key.position.transactionID)}
		if key.rule == ruleSale {
			r.entries[key].OrderID = ID(key.subject)
		}
	}
	return r.entries[key]
}

// listReversals returns the entries in serial order, after the mints.
func (r *reversal) listReversals() (listed []*Reversal) {
	for _, key := range slices.SortedFunc(maps.Keys(r.entries), func(left, right reversalKey) int {
		return cmp.Or(left.position.compare(right.position), cmp.Compare(left.subject, right.subject), cmp.Compare(left.rule, right.rule))
	}) {
		listed = append(listed, r.entries[key])
	}
	return listed
}

func (o *origin) undoUnits(quantity *big.Rat, hasCorrectedUnits bool) {
	o.undoneQuantity.Add(&o.undoneQuantity, quantity)
	o.hasCorrectedUnits = o.hasCorrectedUnits || hasCorrectedUnits
}

// reverseOrigins is one pass from the holdings to the mints. Its result is void if it has added to craftReasons.
func (r *reversal) reverseOrigins() {
	r.due, r.entries, r.restorations = map[uint64]changes{}, map[reversalKey]*Reversal{}, nil
	r.propagateDeferrals(r.craftReasons)
	for _, source := range r.origins {
		source.undoneQuantity.SetInt64(0)
		source.hasCorrectedUnits = false
	}
	for _, corrected := range r.correctedLots {
		if corrected.origin.deferralReason == "" || corrected.hasSameSelection && r.includesRetained {
			corrected.origin.undoUnits(new(big.Rat).SetInt64(corrected.quantity), true)
		} else if !corrected.hasSameSelection {
			// Wider flags have found a past of these units that cannot be reversed, so their holder gets them back.
			burned := input{account: corrected.account, itemID: corrected.itemID, itemType: corrected.itemType}
			r.restorations = append(r.restorations, restoration{burned, big.NewInt(corrected.quantity), corrected.position})
		}
	}
	r.visitCorrectableHoldings(func(held Holding, account uint64, itemType uint32, units *holding) {
		r.addChange(account, changeKey{changeType: changeBurn, asset: itemType}, big.NewInt(held.Quantity))
		for _, faulty := range units.lots {
			faulty.origin.undoUnits(new(big.Rat).SetInt64(faulty.quantity), false)
		}
	})
	soldQuantities := map[*transfer]*big.Rat{}
	for _, source := range slices.Backward(r.origins) {
		quantity := &source.undoneQuantity
		if source.craft != nil {
			r.reverseCraft(source)
		} else if quantity.Sign() != 0 {
			r.reverseArrival(source)
		}
		if sold := source.transfer; sold != nil && sold.quantity > 0 && quantity.Sign() != 0 {
			total := getOrCreate(soldQuantities, sold)
			total.Add(total, quantity)
		}
	}
	// Each sale is rounded once, however many lots it has.
	for sold, quantity := range soldQuantities {
		entry := r.getEntry(sold.getKey())
		entry.Share = quantity.Quo(quantity, new(big.Rat).SetInt64(sold.quantity))
		r.reverseMoney(entry, sold.moneyChanges, entry.Share)
	}
	for _, minted := range walletAmounts(r.chargeableMoney).listChanges() {
		r.reverseMoney(r.getEntry(reversalKey{subject: minted.account, rule: ruleMint}), []moneyChange{minted}, big.NewRat(1, 1))
	}
}

func (t *transfer) getKey() reversalKey {
	if t.quantity == 0 {
		return reversalKey{position: t.position, rule: ruleGift}
	}
	return reversalKey{t.position, t.orderID, ruleSale}
}

// reverseArrival takes the undone units of source, which is no craft, from their holder, and passes them to the previous origin.
func (r *reversal) reverseArrival(source *origin) {
	quantity := &source.undoneQuantity
	var entry *Reversal
	switch {
	case source.transfer != nil:
		entry = r.getEntry(source.transfer.getKey())
		entry.addUnits(holderKey{source.sender, source.holder.itemType}, quantity, false)
	case source.holder.account == 0:
	case source.previous != nil:
		entry = r.getEntry(reversalKey{position: source.previous.craft.position, rule: ruleCraft})
	default:
		entry = r.getEntry(reversalKey{subject: source.holder.account, rule: ruleMint})
	}
	if entry != nil {
		entry.addUnits(source.holder, quantity, true)
	}
	if source.previous != nil {
		source.previous.undoUnits(quantity, source.hasCorrectedUnits)
	}
}

// reverseMoney undoes share of moneyChanges. It rounds the running sum of each currency, so the rounding neither creates nor destroys money.
func (r *reversal) reverseMoney(entry *Reversal, moneyChanges []moneyChange, share *big.Rat) {
	sum, reversedSum := new(big.Int), new(big.Int)
	for index, change := range moneyChanges {
		if index > 0 && change.currency != moneyChanges[index-1].currency {
			sum, reversedSum = new(big.Int), new(big.Int)
		}
		amount := reversedSum
		reversedSum = getShare(sum.Add(sum, change.amount), share)
		if amount.Sub(amount, reversedSum); amount.Sign() != 0 {
			r.addChange(change.account, changeKey{changeType: changeWallet, asset: change.currency}, amount)
			entry.Adjustments = append(entry.Adjustments, Adjustment{Account: ID(change.account), Currency: change.currency, Change: new(big.Rat).SetInt(amount)})
		}
	}
}

// findCraftShare returns the part of the craft source to reverse: that of its outputs which is burned, or without item outputs the whole.
func (r *reversal) findCraftShare(source *origin) *big.Rat {
	made, share := source.craft, new(big.Rat)
	if made.outputQuantity.Sign() == 0 {
		if source.deferralReason == "" && source.catalogReason == "" {
			share.SetInt64(1)
		}
		return share
	}
	share.Quo(&source.undoneQuantity, new(big.Rat).SetInt(&made.outputQuantity))
	switch cause := made.findIndivisibleCause(share); {
	case cause == "":
	case source.hasCorrectedUnits:
		// It is too late to defer it, so the crafter gets all inputs.
		share.SetInt64(1)
	case source.deferralReason == "":
		r.craftReasons[made] = fmt.Sprintf("only a part of the outputs of transaction %d can be burned, and %s", made.position.transactionID, cause)
		share.SetInt64(0)
	}
	return share
}

// maxRoundingLossDivisor defers a craft if rounding would cost a tenth of a clean input or more, which needs one of under 10 units.
const maxRoundingLossDivisor = 10

// findIndivisibleCause returns why share of the craft cannot be reversed, or "".
func (c *craft) findIndivisibleCause(share *big.Rat) string {
	if share.IsInt() && (share.Sign() > 0 || len(c.mintedMoney) == 0) {
		return ""
	} else if c.hasMixedOutputs {
		return "they have no unit price"
	}
	for _, burned := range c.inputs {
		cleanQuantity := big.NewInt(burned.quantity - burned.getFaultyQuantity())
		loss := new(big.Rat).Mul(new(big.Rat).SetInt(cleanQuantity), share)
		loss.Sub(loss, new(big.Rat).SetInt(getShare(cleanQuantity, share)))
		if loss.Sign() > 0 && loss.Cmp(new(big.Rat).SetFrac(cleanQuantity, big.NewInt(maxRoundingLossDivisor))) >= 0 {
			return fmt.Sprintf("that part of its clean input %d is no whole number", burned.itemID)
		}
	}
	return ""
}

// sumInputs returns the faulty units of the inputs, and all of their units.
func (c *craft) sumInputs() (faultyTotal, total *big.Int) {
	faultyTotal, total = new(big.Int), new(big.Int)
	for _, burned := range c.inputs {
		addInt64(faultyTotal, burned.getFaultyQuantity())
		addInt64(total, burned.quantity)
	}
	return faultyTotal, total
}

// reverseCraft returns a share of the inputs and of the money of the craft source. A vendor keeps the clean inputs, and their share of the money stands.
func (r *reversal) reverseCraft(source *origin) {
	made, share := source.craft, r.findCraftShare(source)
	if share.Sign() == 0 {
		return
	}
	entry := r.getEntry(reversalKey{position: made.position, rule: ruleCraft})
	for _, burned := range made.inputs {
		holder, faultyQuantity := holderKey{burned.account, burned.itemType}, burned.getFaultyQuantity()
		for _, faulty := range burned.lots {
			quantity := new(big.Rat).SetInt64(faulty.quantity)
			faulty.origin.undoUnits(quantity.Mul(quantity, share), source.hasCorrectedUnits)
			entry.addUnits(holder, quantity, false)
		}
		if restored := getShare(big.NewInt(burned.quantity-faultyQuantity), share); !made.isVendorSale && restored.Sign() > 0 {
			r.restorations = append(r.restorations, restoration{burned, restored, made.position})
			entry.addUnits(holder, new(big.Rat).SetInt(restored), false)
		}
	}
	if entry.Share = share; made.isVendorSale {
		share.SetFrac(made.sumInputs())
	}
	r.reverseMoney(entry, made.moneyChanges, share)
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
