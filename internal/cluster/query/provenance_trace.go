package query

import (
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	cursorFormatVersion = 2
	// maxCursorBytes, about 50,000 traces, leaves the cursor room in a request.
	maxCursorBytes = 3 * command.MaxRequestBytes / 4
	maxQuantity    = math.MaxInt64
)

// traceKind says what a trace lists. Clients hold the values in cursors.
type traceKind uint8

const (
	// traceItem lists the transactions of the item subject while account had it.
	traceItem traceKind = 1
	// tracePlacement finds the transaction subject of account, which placed or amended a sell order.
	tracePlacement traceKind = 2
	// tracePurchases lists what made goods of the book subject payable to account for container, up to missingQuantity.
	tracePurchases traceKind = 3
)

type traceKey struct {
	kind             traceKind
	subject, account uint64
	// container and settledThrough tell the deliveries of tracePurchases apart.
	container      uint64
	settledThrough int64
}

// trace is one sequence of records that a provenance has yet to report or to search.
type trace struct {
	traceKey
	// before is above the position of each remaining record.
	before          history.Position
	missingQuantity int64
	hasEnded        bool
}

func newItemTrace(itemID, account uint64, before history.Position) *trace {
	return &trace{traceKey: traceKey{kind: traceItem, subject: itemID, account: account}, before: before}
}

func newPlacementTrace(transactionID, account uint64, before history.Position) *trace {
	return &trace{traceKey: traceKey{kind: tracePlacement, subject: transactionID, account: account}, before: before}
}

func compareTraces(left, right *trace) int { return left.before.Compare(right.before) }

// getBoundIncluding returns the lowest position above that of record.
func getBoundIncluding(record *meridianv1.TransactionRecord) history.Position {
	return history.Position{Timestamp: record.Timestamp, TransactionID: record.TransactionId + 1}
}

// makeRequest returns the call that lists the next limit records of the trace.
func (t *trace) makeRequest(limit int) (target, shardRequest) {
	switch t.kind {
	case tracePlacement:
		return makeAccountTarget(t.account), shardRequest{operation: operationListPlacement, key: t.account, filter: t.subject, before: t.before, limit: 1}
	case tracePurchases:
		limit = int(min(int64(limit), t.missingQuantity))
		return makeSlotTarget(command.BookID(t.subject).Slot()), shardRequest{operation: operationListPurchases, key: t.subject, filter: t.account, container: t.container, before: t.before, limit: limit}
	default:
		return makeAccountTarget(t.account), shardRequest{operation: operationListItem, key: t.subject, before: t.before, limit: limit}
	}
}

// selectEffects returns the effects of record, from a listing of the trace, that belong to the trace. A shard lists an item's
// effects on all its accounts.
func (t *trace) selectEffects(record *meridianv1.TransactionRecord) []*meridianv1.Effect {
	return slices.DeleteFunc(slices.Clone(record.Effects), func(found *meridianv1.Effect) bool {
		// The effect that creates a new stack stands for the split, which belongs to the old one.
		return t.kind == traceItem && (found.Account != t.account || found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT && found.ItemId != t.subject)
	})
}

// takeRecord moves the trace past record, and returns the effects to report in the provenance of rootItemID.
func (t *trace) takeRecord(record *meridianv1.TransactionRecord, rootItemID uint64) []*meridianv1.Effect {
	effects := t.selectEffects(record)
	t.before = history.GetPosition(record)
	switch t.kind {
	case tracePlacement:
		t.hasEnded = true
		return nil
	case tracePurchases:
		// An action's deferrals have the quantity that became payable, which may be less than that of its orders.
		isDeferral := func(found *meridianv1.Effect) bool {
			return found.Type == meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED
		}
		isDeferred := slices.ContainsFunc(effects, isDeferral)
		for _, found := range effects {
			if isDeferral(found) == isDeferred {
				t.missingQuantity -= min(found.Quantity, t.missingQuantity)
			}
		}
		t.hasEnded = t.missingQuantity == 0
		return slices.DeleteFunc(effects, isDeferral)
	default:
		t.hasEnded = slices.Contains(arrivalTypes, effects[0].Type)
		// The stack into which an ancestor was merged reports that merge.
		return slices.DeleteFunc(effects, func(found *meridianv1.Effect) bool {
			return found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED && found.ItemId != t.subject && t.subject != rootItemID
		})
	}
}

// arrivalTypes are the effects by which an item enters an account.
var arrivalTypes = []meridianv1.EffectType{
	meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED,
	meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET, meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED,
}

// needsWholeRecord reports whether the ancestors that found, an effect of record, links are in the record's other effects.
func needsWholeRecord(record *meridianv1.TransactionRecord, found *meridianv1.Effect) bool {
	return record.Actor != 0 && (found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED || found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET)
}

// listAncestors returns the traces of the stacks from which record made the trace's subject. It omits the inputs of
// the transactions in linked, which all their outputs share, and adds record to linked if it returns its inputs.
func (t *trace) listAncestors(record *meridianv1.TransactionRecord, listing *traceListing, linked map[*meridianv1.TransactionRecord]bool) (links []*trace) {
	position, including := history.GetPosition(record), getBoundIncluding(record)
	if t.kind == tracePlacement && len(record.Effects) == 0 {
		// An amendment sold the goods of an earlier placement.
		return []*trace{newPlacementTrace(record.Result.GetOrder().GetOrderId(), t.account, position)}
	}
	for _, found := range t.selectEffects(record) {
		switch {
		case t.kind == tracePlacement:
			links = append(links, newItemTrace(found.ItemId, found.Account, including))
		case isSellOrderRemoval(found):
			links = append(links, newPlacementTrace(found.OrderId, found.Account, position))
		case found.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED:
			links = append(links, newPlacementTrace(record.TransactionId, found.Counterparty, including))
		case found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:
			links = append(links, newItemTrace(found.RelatedItemId, found.Counterparty, including))
		case found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED && found.ItemId == t.subject:
			links = append(links, newItemTrace(found.RelatedItemId, found.Account, including))
		case needsWholeRecord(record, found):
			if !linked[listing.creation] {
				links, linked[listing.creation] = append(links, listInputs(listing.creation)...), true
			}
		case isSettledStack(record, found) && !found.Flag:
			links = append(links, newPurchasesTrace(listing.settledGoods))
		}
	}
	return links
}

// listInputs returns the traces of the stacks that whole burned, and of the sell orders that it filled or withdrew.
// The goods of a withdrawn order with a delivery container come in a later settlement.
func listInputs(whole *meridianv1.TransactionRecord) (links []*trace) {
	for _, found := range whole.GetEffects() {
		if found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED {
			links = append(links, newItemTrace(found.ItemId, found.Account, getBoundIncluding(whole)))
		} else if isSellOrderRemoval(found) && (found.Account != whole.Actor || found.ContainerId == 0) {
			links = append(links, newPlacementTrace(found.OrderId, found.Account, history.GetPosition(whole)))
		}
	}
	return links
}

// provenanceCursor is the state of a provenance between two pages.
type provenanceCursor struct {
	itemID         uint64
	omitsAncestors bool
	// timestamp is that of the first page.
	timestamp int64
	// traces is in the order of compareTraces.
	traces []*trace
}

func (c *provenanceCursor) encode() ([]byte, error) {
	buffer := codec.AppendBool(codec.AppendUint([]byte{cursorFormatVersion}, c.itemID), c.omitsAncestors)
	buffer = codec.AppendUint(codec.AppendInt(buffer, c.timestamp), uint64(len(c.traces)))
	previous := new(trace)
	for _, open := range c.traces {
		buffer = codec.AppendUint(codec.AppendUint(append(buffer, byte(open.kind)), open.subject^previous.subject), open.account^previous.account)
		buffer = codec.AppendInt(buffer, open.before.Timestamp-previous.before.Timestamp)
		buffer = codec.AppendInt(codec.AppendUint(buffer, open.before.TransactionID^previous.before.TransactionID), open.missingQuantity)
		if previous = open; open.kind == tracePurchases {
			buffer = codec.AppendInt(codec.AppendUint(buffer, open.container), open.settledThrough)
		}
	}
	if len(buffer) > maxCursorBytes {
		return nil, newError(meridianv1.Code_CODE_LIMIT_EXCEEDED, "item_id %d has %d unfinished ancestors, whose cursor exceeds the limit of %d bytes: "+
			"set omit_ancestors, and ask for each ancestor separately", c.itemID, len(c.traces), maxCursorBytes)
	}
	return buffer, nil
}

func decodeProvenanceCursor(request *meridianv1.GetProvenance) (provenanceCursor, error) {
	reader := codec.NewReader(request.Cursor)
	isValid := reader.Byte() == cursorFormatVersion
	cursor := provenanceCursor{itemID: reader.Uint(), omitsAncestors: reader.Bool(), timestamp: reader.Int()}
	previous := new(trace)
	for count := reader.Count(); isValid && len(cursor.traces) < count; {
		open := &trace{traceKey: traceKey{kind: traceKind(reader.Byte()), subject: reader.Uint() ^ previous.subject, account: reader.Uint() ^ previous.account}}
		open.before = history.Position{Timestamp: reader.Int() + previous.before.Timestamp, TransactionID: reader.Uint() ^ previous.before.TransactionID}
		if open.missingQuantity = reader.Int(); open.kind == tracePurchases {
			open.container, open.settledThrough = reader.Uint(), reader.Int()
		}
		isValid = traceItem <= open.kind && open.kind <= tracePurchases && open.account != 0 && open.missingQuantity >= 0 && compareTraces(previous, open) <= 0
		cursor.traces, previous = append(cursor.traces, open), open
	}
	if !isValid || reader.Err() != nil || reader.Len() > 0 || len(cursor.traces) == 0 || cursor.itemID != request.ItemId || cursor.omitsAncestors != request.OmitAncestors {
		return cursor, newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "cursor is not from a page of the provenance with item_id %d and omit_ancestors %t",
			request.ItemId, request.OmitAncestors)
	}
	return cursor, nil
}
