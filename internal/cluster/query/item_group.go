package query

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// The items that one transaction links usually share their large records, such as the trade of their container. One
// listing for all of them reads each record once. A listing for each would take time quadratic in their number.

// listItemGroup runs operationListItems.
func (s *Source) listItemGroup(request *shardRequest, reply *shardReply) error {
	isCreated := map[uint64]bool{}
	listing, err := s.listItemRecords(history.Selection{
		Index: history.IndexItem, Keys: request.keys, Before: request.before, Limit: request.limit, Buffer: s.buffer, MayEndEarly: true,
		Accept: func(record *meridianv1.TransactionRecord) bool {
			return history.KeepEffects(record, func(found *meridianv1.Effect) bool {
				if found.Type != meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED && slices.Contains(arrivalTypes, found.Type) {
					isCreated[found.ItemId] = true
				}
				return slices.ContainsFunc(listEffectItems(found), func(itemID uint64) bool {
					_, isListed := slices.BinarySearch(request.keys, itemID)
					return isListed
				})
			})
		},
	})
	if reply.entries, reply.next = listing.Entries, listing.Next; err != nil {
		return err
	}
	return s.addImports(slices.DeleteFunc(request.keys, func(itemID uint64) bool { return isCreated[itemID] }), request.before, reply)
}

// addImports adds the imports of itemIDs, which is sorted, that are in the range of reply. The effect of each has those of
// itemIDs that it created as its ItemIds.
func (s *Source) addImports(itemIDs []uint64, before history.Position, reply *shardReply) error {
	for count := 1; len(itemIDs) > 0; itemIDs, count = itemIDs[count:], 1 {
		if !s.Slots.Contains(command.ItemSlot(itemIDs[0])) {
			continue
		}
		found, err := s.findImport(itemIDs[0])
		if err != nil {
			return err
		}
		if found.entry.Body == nil {
			continue
		}
		count, _ = slices.BinarySearch(itemIDs, found.firstItemID+found.itemCount)
		if !isInListedRange(found.entry.Position, before, reply.next) {
			continue
		}
		record, err := new(history.Decoder).Decode(found.entry)
		if err != nil {
			return err
		}
		record.Effects[0].ItemIds = itemIDs[:count]
		reply.entries = append(reply.entries, history.Entry{Position: found.entry.Position, Body: history.AppendBody(nil, record)})
	}
	slices.SortStableFunc(reply.entries, func(left, right history.Entry) int { return right.Compare(left.Position) })
	return nil
}

// listEffectItems returns the items in whose history found is, unless it is an import.
func listEffectItems(found *meridianv1.Effect) []uint64 {
	switch found.Type {
	case meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
		return nil
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT, meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED:
		return []uint64{found.ItemId, found.RelatedItemId}
	default:
		return []uint64{found.ItemId}
	}
}

// splitByItem returns, for each item, its share of records, the result of operationListItems. Only the first share of a
// record has the actor's fields.
func splitByItem(records []*meridianv1.TransactionRecord) map[uint64][]*meridianv1.TransactionRecord {
	shares := map[uint64][]*meridianv1.TransactionRecord{}
	for _, record := range records {
		effects := record.Effects
		record.Effects = nil
		for _, found := range effects {
			itemIDs := listEffectItems(found)
			if found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED {
				itemIDs, found.ItemIds = found.ItemIds, nil
			}
			for _, itemID := range itemIDs {
				list := shares[itemID]
				if len(list) == 0 || history.GetPosition(list[len(list)-1]) != history.GetPosition(record) {
					if list = append(list, record); len(record.Effects) > 0 {
						list[len(list)-1] = &meridianv1.TransactionRecord{}
						history.SetCommonFields(list[len(list)-1], record, nil)
					}
					shares[itemID] = list
				}
				share := list[len(list)-1]
				share.Effects = append(share.Effects, found)
			}
		}
	}
	return shares
}
