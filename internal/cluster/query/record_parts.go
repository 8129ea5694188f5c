package query

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// With ListHistory.split_records, the protobuf of a record's effects has at most maxPartBytes, unless it is one effect, and
// that of a page's records at most maxSplitPageBytes.
const (
	maxPartBytes      = 2 << 20
	maxSplitPageBytes = 3 << 20
)

// listRecordParts is History.List for a request with splitsRecords.
func (s *Source) listRecordParts(selection history.Selection, effectOffset int, reply *shardReply) (history.Listing, error) {
	resumed, accept := selection.Before, selection.Accept
	if effectOffset > 0 {
		selection.Before.TransactionID++
	}
	// nextOffsets has the records that are cut short, and recordBytes the size of each as protobuf.
	nextOffsets, recordBytes := map[history.Position]int{}, map[history.Position]int{}
	selection.Accept = func(record *meridianv1.TransactionRecord) bool {
		if !accept(record) {
			return false
		}
		position, start, sizeBytes := history.GetPosition(record), 0, 0
		if position == resumed {
			start = min(effectOffset, len(record.Effects))
		}
		end := start
		for ; end < len(record.Effects); end++ {
			if sizeBytes += record.Effects[end].SizeVT(); sizeBytes > maxPartBytes && end > start {
				break
			}
		}
		if end < len(record.Effects) {
			nextOffsets[position] = end
		}
		record.Effects = record.Effects[start:end]
		recordBytes[position] = record.SizeVT()
		return true
	}
	listing, err := s.History.List(selection)
	pageBytes := 0
	for index, entry := range listing.Entries {
		if pageBytes += recordBytes[entry.Position]; pageBytes > maxSplitPageBytes && index > 0 {
			listing.Entries, listing.Next = listing.Entries[:index], &listing.Entries[index-1].Position
			break
		}
		if reply.nextEffectOffset = nextOffsets[entry.Position]; reply.nextEffectOffset != 0 {
			listing.Entries, listing.Next = listing.Entries[:index+1], &entry.Position
			break
		}
	}
	return listing, err
}
