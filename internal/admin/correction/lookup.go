package correction

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// The feed shows neither the size of a stack from before the trace nor the attributes of a burned one. The item's own history does.

// listItemRecords yields the transactions of itemID, the newest first.
func (t *trace) listItemRecords(ctx context.Context, itemID uint64) iter.Seq2[*meridianv1.TransactionRecord, error] {
	return func(yield func(*meridianv1.TransactionRecord, error) bool) {
		for page, err := range t.ledger.ListProvenance(ctx, &meridianv1.GetProvenance{ItemId: itemID, OmitAncestors: true}) {
			if err != nil {
				yield(nil, fmt.Errorf("read the history of item %d: %w", itemID, err))
				return
			}
			for _, record := range page.Records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// maxCachedQuantityCount bounds trace.quantities to about 200 MB.
const maxCachedQuantityCount = 1 << 22

// updateCaches keeps the quantities that record shows, for the item types that have faulty units, and drops outdated attributes.
func (t *trace) updateCaches(record *meridianv1.TransactionRecord) {
	if len(t.quantities) >= maxCachedQuantityCount {
		clear(t.quantities)
	}
	for index, changed := range record.Effects {
		if changed.Type == itemAttributesSet {
			delete(t.attributes, changed.ItemId)
		}
		if changed.ItemType == 0 || t.flows[changed.ItemType] == nil {
			continue
		}
		if changed.Type == itemMerged {
			delete(t.quantities, changed.RelatedItemId)
		}
		switch quantity, isCached := t.quantities[changed.ItemId]; {
		case changed.Version == 0:
			delete(t.quantities, changed.ItemId)
		case changed.Type == itemMinted, changed.Type == itemSplitCreated, changed.Type == itemFromMarket, changed.Type == itemSent:
			t.quantities[changed.ItemId] = changed.Quantity
		case isCached:
			t.quantities[changed.ItemId] = quantity + sumQuantityChanges(record.Effects[index:index+1], changed.ItemId)
		}
	}
}

// findQuantityAfter returns the quantity of itemID after the transaction at target, which is the one being applied.
func (t *trace) findQuantityAfter(ctx context.Context, itemID uint64, target position) (quantity int64, err error) {
	quantity, isCached := t.quantities[itemID]
	if !isCached {
		if quantity, err = t.readQuantityAfter(ctx, itemID, target); quantity > 0 {
			t.quantities[itemID] = quantity
		}
	}
	return quantity, err
}

// readQuantityAfter returns the present quantity of itemID, without the changes after target.
func (t *trace) readQuantityAfter(ctx context.Context, itemID uint64, target position) (int64, error) {
	response, err := t.ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: itemID}}})
	if err != nil {
		return 0, fmt.Errorf("read item %d: %w", itemID, err)
	}
	quantity := response.Item.GetItem().GetQuantity()
	for record, err := range t.listItemRecords(ctx, itemID) {
		if err != nil || !getPosition(record).isAfter(target) {
			return quantity, err
		}
		if record.Timestamp <= response.Timestamp {
			quantity -= sumQuantityChanges(record.Effects, itemID)
		}
	}
	return quantity, nil
}

// sumQuantityChanges returns the net change of the quantity of itemID in effects.
func sumQuantityChanges(effects []*meridianv1.Effect, itemID uint64) (sum int64) {
	for _, changed := range effects {
		switch {
		case changed.Type == itemMerged && changed.RelatedItemId == itemID:
			sum -= changed.Quantity
		case changed.ItemId != itemID:
		case changed.Type == itemMinted, changed.Type == itemMerged, changed.Type == itemFromMarket, changed.Type == itemSplitCreated:
			sum += changed.Quantity
		case changed.Type == itemBurned, changed.Type == itemSplit, changed.Type == itemToMarket:
			sum -= changed.Quantity
		}
	}
	return sum
}

// attributeChange is the attributes that an item had from the transaction at position on.
type attributeChange struct {
	position   position
	attributes string
}

// loadAttributes reads the changes of those of itemIDs that the cache lacks. It modifies itemIDs.
func (t *trace) loadAttributes(ctx context.Context, itemIDs []uint64) error {
	slices.Sort(itemIDs)
	itemIDs = slices.DeleteFunc(slices.Compact(itemIDs), func(itemID uint64) bool { return t.attributes[itemID] != nil })
	lists := make([][]attributeChange, len(itemIDs))
	err := runConcurrently(len(itemIDs), func(index int) (err error) {
		lists[index], err = t.readAttributeChanges(ctx, itemIDs[index])
		return err
	})
	for index, itemID := range itemIDs {
		t.attributes[itemID] = lists[index]
	}
	return err
}

// findAttributes returns the attributes that the loaded itemID had at the end of the traced transaction at target, or when that deleted it.
func (t *trace) findAttributes(itemID uint64, target position) (string, error) {
	for _, change := range t.attributes[itemID] {
		if !change.position.isAfter(target) {
			return change.attributes, nil
		}
	}
	return "", fmt.Errorf("the history of item %d lacks its creation", itemID)
}

// readAttributeChanges returns the changes of itemID, the newest first, back to one before the trace.
func (t *trace) readAttributeChanges(ctx context.Context, itemID uint64) (found []attributeChange, _ error) {
	for record, err := range t.listItemRecords(ctx, itemID) {
		if err == nil && record.Kind == ".import" {
			// A provenance omits the list of an import's items.
			lookup := &meridianv1.GetTransaction{Actor: record.Actor, RequestId: record.RequestId, TransactionId: record.TransactionId}
			var response *meridianv1.Response
			response, err = t.ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: lookup}})
			record = response.GetTransaction()
		}
		if err != nil {
			return nil, err
		}
		for _, changed := range slices.Backward(record.Effects) {
			if attributes, isSet := getAttributes(changed, itemID); isSet {
				if found = append(found, attributeChange{getPosition(record), attributes}); record.Timestamp < t.selection.StartTimestamp {
					return found, nil
				}
			}
		}
	}
	return found, nil
}

func getAttributes(changed *meridianv1.Effect, itemID uint64) (attributes string, isSet bool) {
	switch changed.Type {
	case itemMinted, itemFromMarket, itemReceived, itemSplitCreated, itemAttributesSet:
		return string(changed.Attributes), changed.ItemId == itemID
	case meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
		for minted := range effect.ExpandImport(changed) {
			if minted.ItemId == itemID {
				return string(minted.Attributes), true
			}
		}
	default:
	}
	return "", false
}

// loadCatalog reads the latest catalog.
func (t *trace) loadCatalog(ctx context.Context) error {
	status, err := t.ledger.GetCatalog(ctx)
	// A cluster before version 6 refuses the request, and has no catalog.
	if client.GetCode(err) == meridianv1.Code_CODE_INVALID_ARGUMENT || err == nil && status.Catalog.GetVersion() == t.rules.Version() {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	encoded, err := status.Catalog.MarshalVT()
	if err == nil {
		t.rules, err = catalog.Decode(encoded)
	}
	return err
}

// unrestrictedRule applies without a catalog.
var unrestrictedRule = catalog.Rule{MaxStack: math.MaxInt64, IsDefined: true}

func (t *trace) findItemRule(itemType uint32) catalog.Rule {
	if t.rules == nil {
		return unrestrictedRule
	}
	return t.rules.FindItemRule(itemType)
}

func (t *trace) findCurrencyRule(currency uint32) catalog.Rule {
	if t.rules == nil {
		return unrestrictedRule
	}
	return t.rules.FindCurrencyRule(currency)
}
