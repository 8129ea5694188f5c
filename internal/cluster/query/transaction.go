package query

import (
	"context"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func (s *Service) getTransaction(ctx context.Context, request *meridianv1.GetTransaction, response *meridianv1.Response) (err error) {
	switch {
	case request.GetActor() == 0:
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "get_transaction.actor is 0")
	case len(request.RequestId) != len(command.RequestID{}):
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "request_id has %d bytes, expected %d", len(request.RequestId), len(command.RequestID{}))
	}
	response.Transaction, response.Timestamp, err = s.findTransaction(ctx, request.Actor, command.RequestID(request.RequestId), request.TransactionId)
	return err
}

// EncodeRequestLookup returns the query, for the shard of actor, of the records that it has of requestID.
func EncodeRequestLookup(actor uint64, requestID command.RequestID, credentialID uint64, barrier command.Barrier) []byte {
	request := shardRequest{operation: operationFindRequest, key: actor, requestID: requestID}
	lookup := command.Command{Type: command.TypeQuery, Slot: command.AccountSlot(actor), Barrier: barrier, CredentialID: credentialID, Payload: request.encode()}
	if barrier == command.BarrierAccount {
		lookup.Actor = actor
	}
	return lookup.Append(nil)
}

// DecodeRequestLookup returns the records in the reply to that query, the latest first.
func DecodeRequestLookup(payload []byte) ([]*meridianv1.TransactionRecord, error) {
	reply, err := decodeShardReply(payload)
	if err != nil {
		return nil, err
	}
	return reply.decodeRecords(nil)
}

// findTransaction returns the whole record of a request, and the clock of the actor's shard. If the ID has two
// results, transactionID selects one, unless it is 0.
func (s *Service) findTransaction(ctx context.Context, actor uint64, requestID command.RequestID, transactionID uint64) (*meridianv1.TransactionRecord, int64, error) {
	reply, records, err := s.queryRecords(ctx, makeAccountTarget(actor), shardRequest{operation: operationFindRequest, key: actor, requestID: requestID})
	if err != nil {
		return nil, 0, err
	}
	records = slices.DeleteFunc(records, func(record *meridianv1.TransactionRecord) bool {
		return transactionID != 0 && record.TransactionId != transactionID
	})
	if len(records) == 0 {
		return nil, reply.clock, newError(meridianv1.Code_CODE_NOT_FOUND, "actor %d has no record of request_id %x", actor, requestID)
	}
	record := command.SelectLatestResult(records)
	if record.Error != nil {
		return record, reply.clock, nil
	}
	// A shard applies its whole part at once, so waiting for one of its accounts is enough. A book has
	// applied its part before the actor's shard does, and goes last so that it never replaces such a wait.
	var targets []target
	for _, account := range record.OtherAccounts {
		targets = append(targets, makeAccountTarget(account))
	}
	if record.Commodity != 0 {
		targets = append(targets, makeSlotTarget(command.BookSlot(record.Commodity)))
	}
	history.TrimToSlots(record, reply.slots)
	return record, reply.clock, s.addParts(ctx, record, reply.slots, targets)
}

// addParts adds to record, which has the effects on ownSlots, those on the shards of targets.
func (s *Service) addParts(ctx context.Context, record *meridianv1.TransactionRecord, ownSlots command.SlotRange, targets []target) error {
	// After a merge, a shard's range may include an earlier one.
	covered := []command.SlotRange{ownSlots}
	isCovered := func(slot command.Slot) bool {
		return slices.ContainsFunc(covered, func(slots command.SlotRange) bool { return slots.Contains(slot) })
	}
	for _, to := range targets {
		if isCovered(to.slot) {
			continue
		}
		reply, parts, err := s.queryRecords(ctx, to, shardRequest{operation: operationFindPart, before: history.GetPosition(record)})
		if err != nil {
			return err
		}
		for _, part := range parts {
			for _, found := range part.Effects {
				if slot := history.GetEffectSlot(found); reply.slots.Contains(slot) && !isCovered(slot) {
					record.Effects = append(record.Effects, found)
				}
			}
		}
		covered = append(covered, reply.slots)
	}
	return nil
}
