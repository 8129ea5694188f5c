package query

import (
	"errors"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// operation is what a shardRequest asks for.
type operation uint8

// The operations, with the fields of shardRequest that each uses.
const (
	// operationGetClock returns only the shard's slots, clocks and lineage.
	operationGetClock operation = iota + 1
	// operationFindRequest uses key (the actor) and requestID.
	operationFindRequest
	// The list operations use key, before, minTimestamp, limit and kind. The caller of operationListAccount
	// applies trimToAccount, which the shard omits for short records.
	operationListAccount
	operationListBook
	operationListRelated
	operationListItem
	// operationListPurchases lists the fills of the resting buy orders of the account filter in the book key,
	// and whatever else made goods payable to it, for the delivery container container.
	operationListPurchases
	// operationListPlacement lists the transaction filter in the history of the account key, with trimToPlacement.
	operationListPlacement
	// operationScan returns about limit bytes of the closed entries from minTimestamp to maxTimestamp,
	// other than those of kind, in ascending order. It ends before an entry above maxRecordBytes, unless that is 0.
	operationScan
	// operationFindPart returns the entry at the position before.
	operationFindPart
	// operationTallyRows returns the tally of a checkpoint, as of its closed timestamp.
	operationTallyRows
	// operationTallyHistory returns the tally of what operationScan would return, for slots.
	operationTallyHistory
	// operationTallySupply is operationTallyHistory with tally.SupplyChanges as its result.
	operationTallySupply
	// operationListItems is operationListItem for the sorted keys together.
	operationListItems
	// operationListPositions returns the entries at minTimestamp, without their bodies.
	operationListPositions
	// operationListPlacements is operationListPlacement for the sorted transactions keys together.
	operationListPlacements
	// operationOpenScan keeps a checkpoint as the scan key. operationReadScan returns in tally the cursor after kind, and the
	// page before it as of maxTimestamp. operationCloseScan releases the checkpoint.
	operationOpenScan
	operationReadScan
	operationCloseScan
	// operationRenewScan restarts the idle timeout of the scan key.
	operationRenewScan
)

// shardRequest is the payload of a command.TypeQuery command.
type shardRequest struct {
	operation    operation
	slots        command.SlotRange
	key, filter  uint64
	before       history.Position
	minTimestamp int64
	maxTimestamp int64
	limit        int
	kind         string
	requestID    command.RequestID
	// splitsRecords and effectOffset are ListHistory.split_records and its before.effect_offset.
	splitsRecords bool
	effectOffset  int
	// isPaged is true if the caller of a list operation continues at shardReply.next, which allows a short or empty list.
	isPaged        bool
	maxRecordBytes int
	container      uint64
	keys           []uint64
}

func (r *shardRequest) encode() []byte {
	buffer := appendSlots(append(make([]byte, 0, 96), byte(r.operation)), r.slots)
	buffer = appendPosition(codec.AppendUint(codec.AppendUint(buffer, r.key), r.filter), r.before)
	buffer = codec.AppendInt(codec.AppendInt(buffer, r.minTimestamp), r.maxTimestamp)
	buffer = append(codec.AppendString(codec.AppendUint(buffer, uint64(r.limit)), r.kind), r.requestID[:]...)
	buffer = codec.AppendUint(codec.AppendBool(buffer, r.splitsRecords), uint64(r.effectOffset))
	buffer = codec.AppendUint(codec.AppendBool(buffer, r.isPaged), uint64(r.maxRecordBytes))
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.container), uint64(len(r.keys)))
	for _, key := range r.keys {
		buffer = codec.AppendUint(buffer, key)
	}
	return buffer
}

func decodeShardRequest(payload []byte) (shardRequest, error) {
	reader := codec.NewReader(payload)
	request := shardRequest{
		operation: operation(reader.Byte()), slots: readSlots(&reader), key: reader.Uint(), filter: reader.Uint(),
		before: readPosition(&reader), minTimestamp: reader.Int(), maxTimestamp: reader.Int(),
		limit: int(max(1, min(reader.Uint(), maxScanBytes))), kind: string(reader.Bytes()),
	}
	copy(request.requestID[:], reader.Raw(len(request.requestID)))
	request.splitsRecords, request.effectOffset = reader.Bool(), int(uint32(reader.Uint()))
	request.isPaged, request.maxRecordBytes = reader.Bool(), int(uint32(reader.Uint()))
	request.container, request.keys = reader.Uint(), make([]uint64, reader.Count())
	for index := range request.keys {
		request.keys[index] = reader.Uint()
	}
	return request, reader.Err()
}

// shardReply is the result of a shardRequest. Records travel in the history's own encoding, which is
// about a third of the size of protobuf, and which a scan copies without decoding.
type shardReply struct {
	slots                  command.SlotRange
	clock, closedTimestamp int64
	// through is the timestamp up to which a scan or a tally is complete.
	through int64
	// largeRecordBytes, if it is not 0, is the size of the entry at through + 1, which is above maxRecordBytes.
	largeRecordBytes int
	// next continues a list, if it is not nil. For operationGetClock and operationTallyRows it is from Source.identifyShard.
	next *history.Position
	// nextEffectOffset is not 0 if the last entry is cut short.
	nextEffectOffset int
	entries          []history.Entry
	tally            []byte
	lineage          Lineage
}

// A reply starts with one of these bytes. replyFailed is followed by the text of the error.
const (
	replyFailed = iota
	replySucceeded
)

// maxEntryHeaderBytes is the usual bound on an entry's size beyond its body.
const maxEntryHeaderBytes = 20

func (r *shardReply) encode() []byte {
	size := 64 + len(r.tally)
	for _, entry := range r.entries {
		size += maxEntryHeaderBytes + len(entry.Body)
	}
	buffer := appendSlots(append(make([]byte, 0, size), replySucceeded), r.slots)
	buffer = codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, r.clock), r.closedTimestamp), r.through)
	buffer = codec.AppendUint(buffer, uint64(r.largeRecordBytes))
	if buffer = codec.AppendBool(buffer, r.next != nil); r.next != nil {
		buffer = codec.AppendUint(appendPosition(buffer, *r.next), uint64(r.nextEffectOffset))
	}
	buffer = codec.AppendUint(r.lineage.Append(codec.AppendBytes(buffer, r.tally)), uint64(len(r.entries)))
	for _, entry := range r.entries {
		buffer = codec.AppendBytes(appendPosition(buffer, entry.Position), entry.Body)
	}
	return buffer
}

// decodeShardReply returns a reply that aliases payload.
func decodeShardReply(payload []byte) (*shardReply, error) {
	reader := codec.NewReader(payload)
	if reader.Byte() != replySucceeded {
		return nil, errors.New(string(reader.Rest()))
	}
	reply := &shardReply{slots: readSlots(&reader), clock: reader.Int(), closedTimestamp: reader.Int(), through: reader.Int()}
	if reply.largeRecordBytes = int(reader.Uint()); reader.Bool() {
		reply.next, reply.nextEffectOffset = new(readPosition(&reader)), int(reader.Uint())
	}
	reply.tally, reply.lineage = reader.Bytes(), ReadLineage(&reader)
	reply.entries = make([]history.Entry, reader.Count())
	for index := range reply.entries {
		reply.entries[index] = history.Entry{Position: readPosition(&reader), Body: reader.Bytes()}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("query reply: %w", err)
	}
	return reply, nil
}

// decodeRecords allocates the records from decoder, or from a new one if that is nil.
func (r *shardReply) decodeRecords(decoder *history.Decoder) (records []*meridianv1.TransactionRecord, err error) {
	if decoder == nil {
		decoder = new(history.Decoder)
	}
	records = make([]*meridianv1.TransactionRecord, len(r.entries))
	for index, entry := range r.entries {
		if records[index], err = decoder.Decode(entry); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func appendSlots(buffer []byte, slots command.SlotRange) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, uint64(slots.First)), uint64(slots.Last))
}

func readSlots(reader *codec.Reader) command.SlotRange {
	return command.SlotRange{First: command.Slot(reader.Uint()), Last: command.Slot(reader.Uint())}
}

func appendPosition(buffer []byte, position history.Position) []byte {
	return codec.AppendFixed64(codec.AppendFixed64(buffer, uint64(position.Timestamp)), position.TransactionID)
}

func readPosition(reader *codec.Reader) history.Position {
	return history.Position{Timestamp: int64(reader.Fixed64()), TransactionID: reader.Fixed64()}
}
