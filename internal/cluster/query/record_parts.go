package query

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// maxPartBytes is the size of a record's encoded effects after which ListHistory.split_records continues it on the next page.
const maxPartBytes = 2 << 20

// listRecordParts is History.List for a request with splitsRecords.
func (s *Source) listRecordParts(selection history.Selection, effectOffset int, reply *shardReply) (history.Listing, error) {
	resumed, accept := selection.Before, selection.Accept
	if effectOffset > 0 {
		selection.Before.TransactionID++
	}
	// nextOffsets has the records that are cut short.
	nextOffsets := map[history.Position]int{}
	selection.Accept = func(record *meridianv1.TransactionRecord) bool {
		if !accept(record) {
			return false
		}
		position, start, sizeBytes := history.GetPosition(record), 0, 0
		if position == resumed {
			start = min(effectOffset, len(record.Effects))
		}
		end := start
		for ; end < len(record.Effects) && sizeBytes < maxPartBytes; end++ {
			sizeBytes += record.Effects[end].SizeVT()
		}
		if end < len(record.Effects) {
			nextOffsets[position] = end
		}
		record.Effects = record.Effects[start:end]
		return true
	}
	listing, err := s.History.List(selection)
	if index := slices.IndexFunc(listing.Entries, func(entry history.Entry) bool { return nextOffsets[entry.Position] != 0 }); index >= 0 {
		listing.Entries, listing.Next = listing.Entries[:index+1], &listing.Entries[index].Position
		reply.nextEffectOffset = nextOffsets[*listing.Next]
	}
	return listing, err
}
