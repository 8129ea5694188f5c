package query

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// A merged shard has a part of an earlier transaction from each shard that it replaces. Its replies have one record instead,
// as if it had executed the transaction itself. Only a scan keeps the parts, since its callers add up those of all shards.

// joinAdjacentParts returns entries with one record in place of those that have the same position.
func joinAdjacentParts(entries []history.Entry) (joined []history.Entry, err error) {
	joined = entries[:0]
	for count := 0; err == nil && len(entries) > 0; entries = entries[count:] {
		entry := entries[0]
		for count = 1; count < len(entries) && entries[count].Position == entry.Position; {
			count++
		}
		if count > 1 {
			entry.Body, err = encodeJoinedParts(entries[:count])
		}
		joined = append(joined, entry)
	}
	return joined, err
}

// encodeJoinedParts orders the effects so that an item's departure precedes its arrival.
func encodeJoinedParts(parts []history.Entry) ([]byte, error) {
	var decoder history.Decoder
	var whole *meridianv1.TransactionRecord
	var sequences [][]*meridianv1.Effect
	for _, entry := range parts {
		part, err := decoder.Decode(entry)
		if err != nil {
			return nil, err
		}
		if sequences = append(sequences, part.Effects); whole == nil || part.Result != nil {
			whole = part
		}
	}
	whole.Effects = interleaveEffects(sequences)
	return history.AppendBody(nil, whole), nil
}

// listItemRecords is History.List for history.IndexItem.
func (s *Source) listItemRecords(selection history.Selection) (history.Listing, error) {
	listing, err := s.History.List(selection)
	if err != nil {
		return listing, err
	}
	if listing.Next != nil {
		// It may point into the entries.
		listing.Next = new(*listing.Next)
	}
	listing.Entries, err = joinAdjacentParts(listing.Entries)
	return listing, err
}

// findPart runs operationFindPart.
func (s *Source) findPart(position history.Position, reply *shardReply) error {
	err := s.History.Scan(position.Timestamp-1, position.Timestamp, func(entry history.Entry) error {
		if entry.Position == position {
			reply.entries = append(reply.entries, history.Entry{Position: entry.Position, Body: slices.Clone(entry.Body)})
		}
		return nil
	})
	if err == nil {
		reply.entries, err = joinAdjacentParts(reply.entries)
	}
	return err
}

// findRequest runs operationFindRequest. It narrows reply.slots to those whose effects the records have.
func (s *Source) findRequest(request *shardRequest, reply *shardReply) error {
	records, err := s.History.FindRequest(request.key, request.requestID)
	for _, record := range records {
		reply.entries = append(reply.entries, history.Entry{Position: history.GetPosition(record), Body: history.AppendBody(nil, record)})
		reply.slots = s.History.NarrowSlots(reply.slots, record)
	}
	return err
}
