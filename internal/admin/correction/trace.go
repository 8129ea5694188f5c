// Package correction undoes the mints of a faulty build.
//
// A trace replays the feed from the first faulty mint, and follows each faulty unit through splits, merges, trades, books and
// crafts. A Plan burns the units where they are now, reverses the sales and crafts that they passed through, and accounts for the
// rest. Apply traces again, and does for each account the lesser of what the plan says and what is still due.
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
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	moneyMinted      = meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED
	moneyBurned      = meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED
	moneySent        = meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT
	itemMinted       = meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED
	itemBurned       = meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED
	itemSent         = meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT
	itemSplit        = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT
	itemSplitCreated = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED
	itemMerged       = meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED
	itemToMarket     = meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET
	itemFromMarket   = meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET
)

// position is a point in the serial order.
type position struct {
	timestamp     int64
	transactionID uint64
}

func getPosition(record *meridianv1.TransactionRecord) position {
	return position{record.Timestamp, record.TransactionId}
}

func (p position) isAfter(other position) bool {
	return p.timestamp > other.timestamp || p.timestamp == other.timestamp && p.transactionID > other.transactionID
}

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
	// mintOrigin is that of every faulty mint that is not a craft. derivedOrigins has the others, each after those that it refers to.
	mintOrigin     *origin
	derivedOrigins []*origin

	flows map[uint32]*flow
	// mintedMoney has the faulty mints of money, and consumingKinds the units that each kind of transaction has consumed.
	mintedMoney    map[walletKey]*big.Int
	consumingKinds map[string]*big.Int
	// corrections has what the ticket's corrections have done to each account.
	corrections map[uint64]*accountCorrections
	// burnedQuantities has the faulty units that each plan of the ticket has burned from each stack.
	burnedQuantities map[plannedStack]int64

	// contractIDs has the open contract that each faulty stack is, or is in. contractItems has the stacks that have entered each.
	contractIDs   map[uint64]uint64
	contractItems map[uint64][]uint64

	// conversions has the transactions that mint items and are crafts or burn faulty units, with nil for those that are no crafts.
	conversions map[position]*origin
	// otherTraces has a trace for each other ticket in the feed. Those are auxiliary: only their conversions are used.
	otherTraces map[tickets.ID]*trace
	// isRegistered is true if the feed shows that the ticket was applied with all of selection.
	isAuxiliary, isRegistered bool
	// hasMintAfterEnd is true once the trace has seen a mint that only the end of selection excludes.
	hasMintAfterEnd bool

	// quantities and attributes are caches of lookups. The feed keeps them up to date.
	quantities map[uint64]int64
	attributes map[uint64][]attributeChange

	transactionCount, mintCount int64
}

func newEmptyTrace(ledger *client.Client, ticket tickets.ID, selection Selection) *trace {
	return &trace{
		ledger: ledger, ticket: ticket, selection: selection, mintOrigin: &origin{},
		stacks: map[uint64]*stack{}, orders: map[uint64]*order{}, payables: map[payableKey][]*payable{}, flows: map[uint32]*flow{},
		mintedMoney: map[walletKey]*big.Int{}, consumingKinds: map[string]*big.Int{}, corrections: map[uint64]*accountCorrections{},
		burnedQuantities: map[plannedStack]int64{}, quantities: map[uint64]int64{}, attributes: map[uint64][]attributeChange{},
		contractIDs: map[uint64]uint64{}, contractItems: map[uint64][]uint64{}, conversions: map[position]*origin{}, otherTraces: map[tickets.ID]*trace{},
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
			if err := t.applyRecord(ctx, record); err != nil {
				return fmt.Errorf("trace transaction %d of timestamp %d: %w", record.TransactionId, record.Timestamp, err)
			}
			t.trackContracts(record)
		}
		t.position = batch.Position.CloneVT()
		reportProgress(t.position.GetTimestamp())
		return nil
	})
}

func (t *trace) applyRecord(ctx context.Context, record *meridianv1.TransactionRecord) error {
	t.transactionCount++
	t.updateCaches(record)
	edit := stackEdit{trace: t, record: record}
	if stored, isCorrection := parseMetadata(record, kindCorrection); isCorrection {
		t.recordTicket(stored, false)
		return t.applyCorrection(ctx, &edit, stored)
	}
	if stored, isRegistration := parseMetadata(record, kindRegistration); isRegistration {
		t.recordTicket(stored, true)
		return t.checkSelection(stored)
	}
	if t.selection.matchesTransaction(record) {
		edit.isSelected = record.Timestamp < t.selection.getEndTimestamp()
		t.hasMintAfterEnd = t.hasMintAfterEnd || !edit.isSelected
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

func (t *trace) applyTransaction(ctx context.Context, edit *stackEdit) error {
	made, err := t.findCraft(ctx, edit)
	if err != nil {
		return err
	}
	if err := edit.applyEffects(ctx); err != nil {
		return err
	}
	for _, burned := range edit.inputs {
		if quantity := burned.getFaultyQuantity(); made != nil {
			addInt64(&getOrCreate(t.flows, burned.itemType).crafted, quantity)
		} else if quantity > 0 {
			addInt64(&getOrCreate(t.flows, burned.itemType).consumed, quantity)
			addInt64(getOrCreate(t.consumingKinds, strings.Clone(edit.record.Kind)), quantity)
		}
	}
	if made != nil {
		made.inputs = edit.inputs
		edit.deferCleanJob()
	}
	if (made != nil || slices.ContainsFunc(edit.inputs, hasFaultyUnits)) && slices.ContainsFunc(edit.record.Effects, func(effect *meridianv1.Effect) bool { return effect.Type == itemMinted }) {
		t.conversions[getPosition(edit.record)] = edit.craftOrigin
	}
	for _, effect := range edit.record.Effects {
		t.countMint(edit, effect, made)
	}
	t.applyTrade(edit.record)
	return nil
}

func hasFaultyUnits(burned input) bool { return len(burned.lots) > 0 }

// findCraft returns the craft that the transaction of edit is, or nil, and makes it the origin of the outputs. An output
// can precede the inputs, so this needs a pass of its own.
func (t *trace) findCraft(ctx context.Context, edit *stackEdit) (*craft, error) {
	isMint := func(effect *meridianv1.Effect) bool { return effect.Type == itemMinted || effect.Type == moneyMinted }
	if !slices.Contains(t.selection.CraftKinds, edit.record.Kind) || !slices.ContainsFunc(edit.record.Effects, isMint) {
		return nil, nil
	}
	preview := stackEdit{trace: t, record: edit.record, copies: map[uint64]*stack{}}
	if err := preview.applyEffects(ctx); err != nil {
		return nil, err
	}
	edit.hasFaultyInput = slices.ContainsFunc(preview.inputs, hasFaultyUnits)
	hasFaultyOutput := edit.isSelected && slices.ContainsFunc(edit.record.Effects, func(effect *meridianv1.Effect) bool {
		return effect.Type == itemMinted && t.selection.hasMint(effect)
	})
	hasInput := len(preview.inputs) > 0 || slices.ContainsFunc(edit.record.Effects, func(effect *meridianv1.Effect) bool { return effect.Type == moneyBurned })
	if !edit.hasFaultyInput && (!hasFaultyOutput || !hasInput) {
		return nil, nil
	}
	edit.craftOrigin = &origin{craft: &craft{position: getPosition(edit.record)}}
	t.derivedOrigins = append(t.derivedOrigins, edit.craftOrigin)
	return edit.craftOrigin.craft, nil
}

// countMint counts a mint, or a burn of money, of a transaction that is the craft made unless that is nil.
func (t *trace) countMint(edit *stackEdit, effect *meridianv1.Effect, made *craft) {
	isFaulty, wallet := edit.isSelected && t.selection.hasMint(effect), walletKey{effect.Account, effect.Currency}
	if isFaulty {
		t.mintCount++
	}
	switch {
	case isFaulty && effect.Type == moneyMinted:
		addInt64(getOrCreate(t.mintedMoney, wallet), effect.Amount)
	case isFaulty:
		addInt64(&getOrCreate(t.flows, effect.ItemType).minted, effect.Quantity)
	case made == nil:
	case effect.Type == itemMinted && edit.hasFaultyInput:
		addInt64(&getOrCreate(t.flows, effect.ItemType).produced, effect.Quantity)
	case effect.Type == moneyMinted:
		made.moneyChanges = append(made.moneyChanges, moneyChange{wallet, effect.Amount})
	case effect.Type == moneyBurned:
		made.moneyChanges = append(made.moneyChanges, moneyChange{wallet, -effect.Amount})
	}
	if made != nil && effect.Type == itemMinted {
		addInt64(&made.outputQuantity, effect.Quantity)
	}
}

// applyTrade records a sale if record sends one stack, and its recipient pays the sender once, or if it accepts an item exchange.
func (t *trace) applyTrade(record *meridianv1.TransactionRecord) {
	var shipments, payments []*meridianv1.Effect
	for _, effect := range record.Effects {
		if effect.Type == itemSent || effect.Type == itemSplit && effect.Counterparty != effect.Account {
			shipments = append(shipments, effect)
		}
	}
	if record.Kind == kindExchangeAcceptance && len(shipments) > 0 {
		t.applyExchange(record, shipments)
		return
	} else if len(shipments) != 1 {
		return
	}
	shipment := shipments[0]
	for _, effect := range record.Effects {
		if effect.Type == moneySent && effect.Account == shipment.Counterparty && effect.Counterparty == shipment.Account {
			payments = append(payments, effect)
		}
	}
	if sold := t.stacks[cmp.Or(shipment.RelatedItemId, shipment.ItemId)]; sold != nil && len(payments) == 1 {
		t.recordSale(&sold.holding, sale{
			seller: shipment.Account, buyer: shipment.Counterparty, currency: payments[0].Currency, quantity: shipment.Quantity, value: payments[0].Amount,
		})
	}
}

// recordSale makes terms the origin of the faulty units of sold.
func (t *trace) recordSale(sold *holding, terms sale) {
	for index := range sold.lots {
		recorded := terms
		recorded.previous = sold.lots[index].origin
		sold.lots[index].origin = &origin{sale: &recorded}
		t.derivedOrigins = append(t.derivedOrigins, sold.lots[index].origin)
	}
}
