package correction

import (
	"cmp"
	"context"
	"encoding/json"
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
	// RuleVersion is 0 for releases up to 57a4dd7e, which also corrected what is deferred now.
	RuleVersion int `json:"rules,omitempty"`
}

const currentRuleVersion = 1

func (t *trace) encodeMetadata(planTimestamp int64, isLast bool) []byte {
	encoded, _ := json.Marshal(metadata{t.ticket, t.selection.makeStoredSelection(), planTimestamp, isLast, currentRuleVersion}) // It has only numbers and strings.
	return encoded
}

// parseMetadata tells a correction or a registration, as kind says, from a game's transaction of the same kind.
func parseMetadata(record *meridianv1.TransactionRecord, kind string) (parsed metadata, isValid bool) {
	if record.Kind != kind || record.Operator == "" || record.Session != nil {
		return metadata{}, false
	}
	stored := new(metadata)
	err := json.Unmarshal(record.Metadata, stored)
	// Releases up to 57a4dd7e stored kinds that no transaction can have, and that no later selection could include.
	for _, kinds := range []*[]string{&stored.Selection.Kinds, &stored.Selection.CraftKinds} {
		*kinds = slices.DeleteFunc(*kinds, isInvalidKind)
	}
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

func (k changeKey) compareKey(other changeKey) int {
	return cmp.Or(cmp.Compare(k.changeType, other.changeType), cmp.Compare(k.asset, other.asset), cmp.Compare(k.attributes, other.attributes))
}

// changes holds the faulty units to burn, and the signed changes of the clean units and of the wallets, of one account.
type changes map[changeKey]*big.Int

func (c changes) addAmount(key changeKey, amount *big.Int) {
	total := getOrCreate(c, key)
	total.Add(total, amount)
}

// getAmount returns the amount of key, limited to what one operation can have.
func (c changes) getAmount(key changeKey) int64 {
	return clampToInt64(cmp.Or(c[key], new(big.Int)))
}

// accountCorrections is what the corrections of the trace's ticket have done to one account.
type accountCorrections struct {
	transactionCount int
	// lastPosition is that of the last correction, and positionBeforeCatalog that of the last one before the latest catalog.
	lastPosition, positionBeforeCatalog position
	total                               changes
	// legacyPlanTimestamp is that of the last plan with rule version 0 and with all of the trace's selection that has reached the wallets, or 0.
	legacyPlanTimestamp int64
	// legacyTotal is total after the last correction with rule version 0.
	legacyTotal changes
	// byPlan and completedPlans are indexed by the plan's timestamp.
	byPlan         map[int64]changes
	completedPlans map[int64]bool
}

// plannedStack is a stack in the plan with planTimestamp.
type plannedStack struct {
	planTimestamp int64
	itemID        uint64
}

// correctedLot is faulty units that the correction at position has burned from the stack itemID.
type correctedLot struct {
	lot
	holderKey
	itemID   uint64
	position position
	// hasSameSelection is true if that correction, or a later one with rule version 0, had all of the trace's selection.
	hasSameSelection bool
	// legacyPlanTimestamp is that of its plan if that has rule version 0, and otherwise 0.
	legacyPlanTimestamp int64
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
	var legacyPlanTimestamp int64
	if stored.RuleVersion == 0 {
		legacyPlanTimestamp = stored.PlanTimestamp
	}
	for _, burned := range edit.inputs {
		for _, corrected := range burned.lots {
			if counts := getOrCreate(t.flows, burned.itemType); edit.isOwnCorrection {
				addInt64(&counts.corrected, corrected.quantity)
				t.correctedLots = append(t.correctedLots, correctedLot{
					corrected, holderKey{burned.account, burned.itemType}, burned.itemID, getPosition(edit.record), t.isWithinSelection(stored), legacyPlanTimestamp,
				})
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
	applied.lastPosition = getPosition(edit.record)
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
	if stored.RuleVersion == 0 {
		t.recordLegacyCorrection(applied, edit.record, stored)
	}
	return nil
}

func (t *trace) recordLegacyCorrection(applied *accountCorrections, record *meridianv1.TransactionRecord, stored metadata) {
	applied.legacyTotal = changes{}
	for key, amount := range applied.total {
		applied.legacyTotal.addAmount(key, amount)
	}
	if !t.isWithinSelection(stored) {
		return
	}
	if t.legacyApplyTimestamps[stored.PlanTimestamp] == 0 {
		// This plan has kept the burns of the narrower ones.
		for index := range t.correctedLots {
			t.correctedLots[index].hasSameSelection = true
		}
	}
	// The first transactions of a large step have only burns.
	if t.legacyApplyTimestamps[stored.PlanTimestamp] = record.Timestamp; stored.IsLast || hasEffect(record, moneyBurned) || slices.ContainsFunc(record.Effects, isMint) {
		applied.legacyPlanTimestamp = max(applied.legacyPlanTimestamp, stored.PlanTimestamp)
	}
}
