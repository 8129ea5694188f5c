// Package correction undoes the mints of a faulty build.
//
// A trace replays the feed from the first faulty mint, and follows each faulty unit through splits, merges, trades, books and
// crafts. A Plan burns the units where they are now, reverses the sales and crafts that they passed through, and accounts for the
// rest. Apply traces again, and does for each account the lesser of what the plan says and what is still due.
//
// The trace fails closed: it reverses a transaction only if a rule of rules.go accounts for all its effects, and defers the units
// otherwise. checkPlan then compares the plan with the feed, without the trace.
//
// The ledger is the only state: a trace recognizes earlier corrections in the feed. docs/corrections.md has the rules.
package correction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	moneyMinted       = meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED
	moneyBurned       = meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED
	moneySent         = meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT
	moneyReceived     = meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED
	itemMoved         = meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED
	claimSet          = meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET
	drawLocationsSet  = meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET
	leaseGranted      = meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED
	leaseExtended     = meridianv1.EffectType_EFFECT_TYPE_LEASE_EXTENDED
	leaseReturned     = meridianv1.EffectType_EFFECT_TYPE_LEASE_RETURNED
	orderFilled       = meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED
	itemReceived      = meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED
	itemMinted        = meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED
	itemBurned        = meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED
	itemSent          = meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT
	itemSplit         = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT
	itemSplitCreated  = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED
	itemMerged        = meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED
	itemAttributesSet = meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET
	itemToMarket      = meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET
	itemFromMarket    = meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET
)

// position is a point in the serial order.
type position struct {
	timestamp     int64
	transactionID uint64
}

func getPosition(record *meridianv1.TransactionRecord) position {
	return position{record.Timestamp, record.TransactionId}
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.timestamp, other.timestamp), cmp.Compare(p.transactionID, other.transactionID))
}

func (p position) isAfter(other position) bool { return p.compare(other) > 0 }

// stack is an item with faulty units. Its quantity is set only when units leave it.
type stack struct {
	holding
	account, version uint64
	itemType         uint32
}

// order is a sell order with faulty units.
type order struct {
	holding
	account uint64
	book    command.BookID
}

// payableKey identifies the goods that one operation of a settlement delivers.
type payableKey struct {
	account, containerID uint64
	book                 command.BookID
}

// payable is faulty units that became payable at timestamp.
type payable struct {
	holding
	timestamp int64
}

// flow counts the faulty units of one item type that have come into being, and those that have ended.
type flow struct {
	minted, produced                                 big.Int
	consumed, crafted, corrected, correctedElsewhere big.Int
}

// trace is the state of the faulty units at a position of the feed.
type trace struct {
	ledger    *client.Client
	ticket    tickets.ID
	selection Selection
	// position is nil before the first batch.
	position *meridianv1.Position

	stacks   map[uint64]*stack
	orders   map[uint64]*order
	payables map[payableKey][]*payable
	// mintOrigins has the origin of each holder's plain faulty mints. origins has all, each after those that it refers to.
	mintOrigins map[holderKey]*origin
	origins     []*origin

	flows map[uint32]*flow
	// mintedMoney has the total of the faulty mints of each currency. chargeableMoney has those that are neither deferred nor a craft's.
	mintedMoney     map[uint32]*big.Int
	chargeableMoney map[walletKey]*big.Int
	selectedMints   []selectedMint
	deferredMoney   []deferredMint
	// consumingKinds has the units that each kind of transaction has consumed.
	consumingKinds map[string]*big.Int
	// corrections has what the ticket's corrections have done to each account.
	corrections   map[uint64]*accountCorrections
	correctedLots []correctedLot
	// legacyApplyTimestamps has, by the timestamp of each plan of the ticket with rule version 0 and all of selection, that of its last correction.
	legacyApplyTimestamps map[int64]int64
	// burnedQuantities has the faulty units that each plan of the ticket has burned from each stack.
	burnedQuantities map[plannedStack]int64

	// openContracts has the contracts that faulty units have entered, by the ID of the contract item.
	openContracts map[uint64]*contractState
	// rules is nil without a catalog. Each reversal reads it again.
	rules *catalog.Rules

	// remainders and conversions are what this ticket claims of each transaction. conflicts has the other ticket of each claim that is shared.
	remainders  map[claimKey]remainder
	conversions map[claimKey]conversion
	conflicts   map[claimKey]tickets.ID
	// otherTraces has a trace for each other ticket. Those are auxiliary: only their claims are used.
	otherTraces map[tickets.ID]*trace
	// otherRegistrations has those of the other tickets in the feed. ownPositions has the ticket's registrations and corrections with all of selection.
	otherRegistrations map[tickets.ID][]registration
	ownPositions       []position
	// earlierTraces has a trace of each other ticket's mints up to its last registration before the start of selection.
	earlierTraces map[tickets.ID]*trace
	// earlierTickets is nil until those registrations have been read. listingError says why they could not be.
	earlierTickets map[tickets.ID]earlierTicket
	listingError   error
	// hasOwnRecord is true once the feed has had a registration or a correction of the ticket.
	hasOwnRecord bool
	isAuxiliary  bool
	// isIncludedItemHash has the stored hashes of the ticket's item lists with which that of selection starts.
	isIncludedItemHash map[ID]bool
	// hasMintAfterEnd is true once the trace has seen a mint that only the end of selection excludes.
	hasMintAfterEnd bool

	// quantities and attributes are caches of lookups. The feed keeps them up to date.
	quantities map[uint64]int64
	attributes map[uint64][]attributeChange

	transactionCount, mintCount int64
	// unattributedCount counts the transactions that have no credential ID, and a mint that meets the rest of selection.
	unattributedCount int64
}

func newEmptyTrace(ledger *client.Client, ticket tickets.ID, selection Selection) *trace {
	return &trace{
		ledger: ledger, ticket: ticket, selection: selection, mintOrigins: map[holderKey]*origin{}, chargeableMoney: map[walletKey]*big.Int{},
		stacks: map[uint64]*stack{}, orders: map[uint64]*order{}, payables: map[payableKey][]*payable{}, flows: map[uint32]*flow{},
		mintedMoney: map[uint32]*big.Int{}, consumingKinds: map[string]*big.Int{}, corrections: map[uint64]*accountCorrections{},
		burnedQuantities: map[plannedStack]int64{}, quantities: map[uint64]int64{}, attributes: map[uint64][]attributeChange{},
		openContracts: map[uint64]*contractState{}, otherTraces: map[tickets.ID]*trace{}, otherRegistrations: map[tickets.ID][]registration{},
		remainders: map[claimKey]remainder{}, conversions: map[claimKey]conversion{}, conflicts: map[claimKey]tickets.ID{},
		earlierTraces: map[tickets.ID]*trace{}, legacyApplyTimestamps: map[int64]int64{}, isIncludedItemHash: map[ID]bool{},
	}
}

func newTrace(ledger *client.Client, ticket string, selection Selection) (*trace, error) {
	if err := tickets.CheckEncoding(ticket); err != nil {
		return nil, err
	}
	t := newEmptyTrace(ledger, tickets.Fold(ticket), selection)
	if length := len(t.encodeMetadata(math.MaxInt64, false)); length > command.MaxMetadataBytes {
		return nil, fmt.Errorf("the ticket and the selection have %d bytes as JSON, and a transaction's metadata at most %d", length, command.MaxMetadataBytes)
	} else if t.ticket == "" {
		return nil, errors.New("the ticket is empty")
	}
	return t, selection.Validate()
}

// catchUp applies every transaction that was acknowledged before the call. It passes the timestamp of each batch to reportProgress.
func (t *trace) catchUp(ctx context.Context, reportProgress func(timestamp int64)) error {
	request := &meridianv1.FeedRequest{After: t.position, StartTimestamp: t.selection.StartTimestamp, StopAtPresent: true, SkipImports: true}
	return t.ledger.Feed(ctx, request, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			if err := t.traceRecord(ctx, record); err != nil {
				return err
			}
		}
		t.position = batch.Position.CloneVT()
		reportProgress(t.position.GetTimestamp())
		return nil
	})
}

func (t *trace) traceRecord(ctx context.Context, record *meridianv1.TransactionRecord) error {
	if err := t.applyRecord(ctx, record); err != nil {
		return fmt.Errorf("trace transaction %d of timestamp %d: %w", record.TransactionId, record.Timestamp, err)
	}
	t.trackContracts(record)
	return nil
}

func (t *trace) applyRecord(ctx context.Context, record *meridianv1.TransactionRecord) error {
	t.transactionCount++
	t.updateCaches(record)
	if record.Kind == ".publish_catalog" {
		for _, applied := range t.corrections {
			applied.positionBeforeCatalog = applied.lastPosition
		}
	}
	edit := stackEdit{trace: t, record: record}
	if stored, isCorrection := parseMetadata(record, kindCorrection); isCorrection {
		t.recordTicket(stored, getPosition(record), false)
		return t.applyCorrection(ctx, &edit, stored)
	}
	if stored, isRegistration := parseMetadata(record, kindRegistration); isRegistration {
		t.recordTicket(stored, getPosition(record), true)
		return t.checkSelection(stored)
	}
	if t.selection.matchesTransaction(record) {
		edit.isSelected = record.Timestamp < t.selection.getEndTimestamp()
		t.hasMintAfterEnd = t.hasMintAfterEnd || !edit.isSelected
	}
	if t.selection.lacksCredentialID(record) {
		t.unattributedCount++
	}
	switch {
	case !edit.isSelected && !slices.ContainsFunc(record.Effects, t.isTraced):
		return nil
	case strings.HasPrefix(record.Kind, "."):
		return t.applyMarketRecord(ctx, &edit)
	default:
		return t.applyTransaction(ctx, &edit)
	}
}

// isTraced reports whether effect may change a holding with faulty units.
func (t *trace) isTraced(effect *meridianv1.Effect) bool {
	return effect.ItemId != 0 && t.stacks[effect.ItemId] != nil || effect.RelatedItemId != 0 && t.stacks[effect.RelatedItemId] != nil ||
		effect.OrderId != 0 && t.orders[effect.OrderId] != nil ||
		effect.Type == meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED && t.payables[getPayableKey(effect)] != nil
}

// addOrigin appends created to origins, and makes it inherit the permanent deferral of the previous origin.
func (t *trace) addOrigin(created *origin) *origin {
	if previous := created.previous; previous != nil {
		created.permanentReason, created.isContested = cmp.Or(created.permanentReason, previous.permanentReason), created.isContested || previous.isContested
	}
	t.origins = append(t.origins, created)
	return created
}

// extendOrigins gives each lot of units a copy of event as its origin.
func (t *trace) extendOrigins(units *holding, event origin) {
	for index := range units.lots {
		extended := event
		extended.previous, extended.arrivedQuantity = units.lots[index].origin, units.lots[index].quantity
		units.lots[index].origin = t.addOrigin(&extended)
	}
}
