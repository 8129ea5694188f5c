package query

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// feedPart is one shard's record of a transaction, of which the feed reports what belongs to slots.
type feedPart struct {
	history.Entry
	slots command.SlotRange
}

func (p feedPart) getSizeBytes() int { return maxEntryHeaderBytes + len(p.Body) }

// selectParts returns a new list of what parts report of slots.
func selectParts(parts []feedPart, slots command.SlotRange) (selected []feedPart) {
	for _, part := range parts {
		if part.slots = intersectSlots(part.slots, slots); part.slots.First <= part.slots.Last {
			selected = append(selected, part)
		}
	}
	return selected
}

func getTotalBytes(parts []feedPart) (sizeBytes int) {
	for _, part := range parts {
		sizeBytes += part.getSizeBytes()
	}
	return sizeBytes
}

// encodedBatch is a batch of whole transactions that waits for the sender. A decoded record is about 25 times
// as large, so only the batch that is being sent is decoded, into reused memory.
type encodedBatch struct {
	parts    []feedPart
	position history.Position
}

func (b encodedBatch) decode(decoder *history.Decoder, lineage Lineage, originalID uint32) (*meridianv1.FeedBatch, error) {
	records := make([]*meridianv1.TransactionRecord, 0, len(b.parts))
	for _, part := range b.parts {
		record, err := decoder.Decode(part.Entry)
		switch last := len(records) - 1; {
		case err != nil:
			return nil, err
		case !history.TrimToSlots(record, part.slots):
		case last >= 0 && history.GetPosition(records[last]) == part.Position:
			records[last] = joinParts(records[last], record)
		default:
			records = append(records, record)
		}
	}
	for _, record := range records {
		record.RestoreId = lineage.getRecordRestoreID(record.Timestamp)
	}
	return &meridianv1.FeedBatch{Records: records, Position: lineage.exportFeedPosition(b.position, originalID)}, nil
}
