package query

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// getItem follows an item from the shard that created it. Each shard's newest record of the item names a
// candidate owner. Only a linearizable read of that account confirms it; if the read misses, the account's
// shard has a later record. Every step moves forward in the item's history.
func (s *Service) getItem(ctx context.Context, request *meridianv1.GetItem, response *meridianv1.Response) error {
	itemID := request.GetItemId()
	reply, records, err := s.findFirstCandidate(ctx, itemID, response)
	for err == nil && len(records) > 0 {
		owner, isDeleted := findOwner(records[0], itemID)
		if isDeleted {
			// A deletion is permanent, so it needs no confirmation.
			response.Timestamp, response.Item = reply.clock, &meridianv1.ItemLocation{Account: owner}
			return nil
		}
		view, timestamp, readError := s.readAccount(ctx, &meridianv1.AccountQuery{Account: owner, ItemIds: []uint64{itemID}, Status: true})
		if readError != nil {
			return readError
		}
		if len(view.Items) > 0 {
			response.Timestamp, response.Item = timestamp, makeItemLocation(view)
			return nil
		}
		reply, records, err = s.queryRecords(ctx, makeAccountTarget(owner), makeItemRequest(itemID, 1))
	}
	if err == nil {
		err = newError(meridianv1.Code_CODE_UNAVAILABLE, "item %d is missing from the history of the shard that it was sent to", itemID)
	}
	return err
}

// findFirstCandidate is listItemAtOrigin, but accepts an outdated record that names an owner.
func (s *Service) findFirstCandidate(ctx context.Context, itemID uint64, response *meridianv1.Response) (*shardReply, []*meridianv1.TransactionRecord, error) {
	if itemID == 0 {
		return nil, nil, newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "item_id is 0")
	}
	origin := makeSlotTarget(command.ItemSlot(itemID))
	origin.consistency = consistencyHint
	reply, records, err := s.queryRecords(ctx, origin, makeItemRequest(itemID, 1))
	if err != nil {
		return nil, nil, err
	}
	if len(records) > 0 {
		if _, isDeleted := findOwner(records[0], itemID); !isDeleted {
			return reply, records, nil
		}
	}
	return s.listItemAtOrigin(ctx, itemID, response)
}

func makeItemRequest(itemID uint64, limit int) shardRequest {
	return shardRequest{operation: operationListItem, key: itemID, before: history.MaxPosition, limit: limit}
}

// listItemAtOrigin returns the newest record of itemID on the shard that created it.
// With CODE_NOT_FOUND it sets the timestamp of response.
func (s *Service) listItemAtOrigin(ctx context.Context, itemID uint64, response *meridianv1.Response) (*shardReply, []*meridianv1.TransactionRecord, error) {
	origin := makeSlotTarget(command.ItemSlot(itemID))
	reply, records, err := s.queryRecords(ctx, origin, makeItemRequest(itemID, 1))
	if err != nil || len(records) > 0 {
		return reply, records, err
	}
	// Another shard may have acknowledged the item before this one applied the decision.
	origin.barrier = command.BarrierVoted
	if reply, records, err = s.queryRecords(ctx, origin, makeItemRequest(itemID, 1)); err == nil && len(records) == 0 {
		response.Timestamp = reply.closedTimestamp
		err = requestError{&meridianv1.Error{Code: meridianv1.Code_CODE_NOT_FOUND, ItemId: itemID, Message: fmt.Sprintf("item_id %d was never assigned", itemID)}}
	}
	return reply, records, err
}

// findOwner returns the owner of itemID after record, whose effects are all on that item, or its last owner if record
// deleted it. An item that enters a container which then moves has several owners in one record.
func findOwner(record *meridianv1.TransactionRecord, itemID uint64) (owner uint64, isDeleted bool) {
	switch last := record.Effects[len(record.Effects)-1]; {
	case last.Type == meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
		return last.Account, false
	case last.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT, last.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT && last.RelatedItemId == itemID:
		return last.Counterparty, false
	default:
		// An effect on another item is the merge that deleted this one.
		return last.Account, last.ItemId != itemID || last.Version == 0
	}
}

func makeItemLocation(view *meridianv1.AccountView) *meridianv1.ItemLocation {
	location := &meridianv1.ItemLocation{Item: view.Items[0], Account: view.Account}
	if location.Item.CheckedOut {
		location.Session, location.Epoch = view.Status.GetSession(), view.Status.GetEpoch()
	}
	return location
}
