package query

import (
	"cmp"
	"context"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const defaultHistoryPageSize = 50

func (s *Service) listHistory(ctx context.Context, request *meridianv1.ListHistory, response *meridianv1.Response) error {
	if err := validateListHistory(request); err != nil {
		return err
	}
	list := shardRequest{
		before: history.MaxPosition, minTimestamp: request.MinTimestamp, kind: request.Kind, filter: request.CredentialId,
		limit: int(cmp.Or(request.Limit, defaultHistoryPageSize)), isPaged: true,
	}
	if request.Before != nil {
		list.before = importPosition(request.Before)
	}
	var to target
	switch {
	case request.Account != 0:
		list.operation, list.key, to = operationListAccount, request.Account, makeAccountTarget(request.Account)
		list.splitsRecords, list.effectOffset = request.SplitRecords, int(request.Before.GetEffectOffset())
	case request.Commodity != 0:
		list.operation, list.key, to = operationListBook, uint64(command.GetBookID(request)), makeSlotTarget(command.BookSlot(request.Commodity))
	default:
		list.operation, list.key = operationListRelated, request.RelatedAccount
		return s.listRelated(ctx, list, response)
	}
	reply, records, err := s.queryRecords(ctx, to, list)
	if request.Account != 0 {
		records = slices.DeleteFunc(records, func(record *meridianv1.TransactionRecord) bool {
			// A shard of an earlier release ignores the credential.
			return !trimToAccount(record, request.Account) || !hasCredential(record, request.CredentialId)
		})
	}
	if err == nil {
		response.Timestamp, response.History = reply.clock, &meridianv1.HistoryPage{Records: records, Next: exportPosition(reply.next)}
		if reply.next != nil {
			response.History.Next.EffectOffset = uint32(reply.nextEffectOffset)
		}
	}
	return err
}

// hasCredential reports whether record passes a filter by credentialID, where 0 selects all.
func hasCredential(record *meridianv1.TransactionRecord, credentialID uint64) bool {
	return credentialID == 0 || record.CredentialId == credentialID
}

func keepCredential(records []*meridianv1.TransactionRecord, credentialID uint64) []*meridianv1.TransactionRecord {
	return slices.DeleteFunc(records, func(record *meridianv1.TransactionRecord) bool { return !hasCredential(record, credentialID) })
}

func validateListHistory(request *meridianv1.ListHistory) error {
	subjects := []uint64{request.GetAccount(), uint64(request.GetCommodity()), request.GetRelatedAccount()}
	switch {
	case len(slices.DeleteFunc(subjects, func(subject uint64) bool { return subject == 0 })) != 1:
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "list_history needs exactly one of account (%d), commodity (%d) and related_account (%d)",
			request.GetAccount(), request.GetCommodity(), request.GetRelatedAccount())
	case request.Market != 0 && request.Commodity == 0:
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "list_history.market is %d, which needs commodity", request.Market)
	case request.CredentialId != 0 && request.Commodity != 0:
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "credential_id needs account or related_account")
	case request.SplitRecords && request.Account == 0:
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "split_records needs account")
	case request.Before.GetEffectOffset() != 0 && !request.SplitRecords:
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "before.effect_offset is %d, which needs split_records", request.Before.EffectOffset)
	case len(request.Kind) > command.MaxKindBytes:
		return newError(meridianv1.Code_CODE_LIMIT_EXCEEDED, "kind has %d bytes, the limit is %d", len(request.Kind), command.MaxKindBytes)
	}
	return validatePageSize(request.Limit)
}

func validatePageSize(limit uint32) error {
	if limit > command.MaxHistoryPageSize {
		return newError(meridianv1.Code_CODE_LIMIT_EXCEEDED, "limit is %d, the maximum is %d", limit, command.MaxHistoryPageSize)
	}
	return nil
}

// listRelated asks every shard, because a related account is indexed on the shard of each actor. That shard logs a
// handed-off transaction only after its acknowledgement.
func (s *Service) listRelated(ctx context.Context, list shardRequest, response *meridianv1.Response) error {
	replies, err := queryAllSlots(ctx, s.listShardSlots(), s.concurrency, func(ctx context.Context, slots command.SlotRange) (*shardReply, command.SlotRange, error) {
		request, to := list, makeSlotTarget(slots.First)
		request.slots, to.barrier = slots, command.BarrierVoted
		reply, err := s.queryShard(ctx, to, request)
		if err != nil {
			return nil, slots, err
		}
		return reply, reply.slots, nil
	})
	if err != nil {
		return err
	}
	merged := mergeListings(replies, list.limit)
	records, err := merged.decodeRecords(nil)
	records = keepCredential(records, list.filter)
	response.Timestamp, response.History = merged.clock, &meridianv1.HistoryPage{Records: records, Next: exportPosition(merged.next)}
	return err
}

// maxMergedBytes bounds the encoded records of a page that is merged from several shards.
const maxMergedBytes = 512 << 10

// mergeListings returns the newest limit entries of replies, down to where the first of them is cut short.
func mergeListings(replies []*shardReply, limit int) *shardReply {
	merged := &shardReply{clock: replies[0].clock}
	for _, reply := range replies {
		merged.entries, merged.clock = append(merged.entries, reply.entries...), min(merged.clock, reply.clock)
		if reply.next != nil && (merged.next == nil || reply.next.Compare(*merged.next) > 0) {
			merged.next = reply.next
		}
	}
	slices.SortFunc(merged.entries, func(left, right history.Entry) int { return right.Compare(left.Position) })
	var sizeBytes int
	for index, entry := range merged.entries {
		if merged.next != nil && entry.Compare(*merged.next) < 0 {
			merged.entries = merged.entries[:index]
			break
		}
		if sizeBytes += len(entry.Body); index+1 == limit || sizeBytes > maxMergedBytes {
			merged.entries, merged.next = merged.entries[:index+1], &entry.Position
			break
		}
	}
	return merged
}

func importPosition(position *meridianv1.Position) history.Position {
	return history.Position{Timestamp: position.GetTimestamp(), TransactionID: position.GetTransactionId()}
}

// exportPosition returns nil for nil.
func exportPosition(position *history.Position) *meridianv1.Position {
	if position == nil {
		return nil
	}
	return &meridianv1.Position{Timestamp: position.Timestamp, TransactionId: position.TransactionID}
}
