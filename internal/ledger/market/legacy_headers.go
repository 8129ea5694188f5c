package market

import (
	"encoding/binary"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// scanLegacyHeaders reads layout version 1, in which a header is in the slot of its book. The first row of another
// table tells it which slot to seek next, so it seeks at most once for each slot and skips empty ones.
func scanLegacyHeaders(reader rows.Reader) (headers []bookHeader, err error) {
	upper := rows.AppendPrefix(nil, command.SlotCount-1, headerTable+1)
	for nextSlot := command.Slot(0); nextSlot < command.SlotCount && err == nil; {
		lower := rows.AppendPrefix(nil, nextSlot, headerTable)
		nextSlot = command.SlotCount
		reader.Scan(lower, upper, func(key, value []byte) bool {
			if table := rows.Table(key[tableOffset]); table != headerTable {
				if nextSlot = command.Slot(binary.BigEndian.Uint16(key)); table > headerTable {
					nextSlot++
				}
				return false
			}
			var header bookHeader
			header, err = decodeHeader(key, value)
			headers = append(headers, header)
			return err == nil
		})
	}
	return headers, err
}

// upgradeLayout adds the move of the legacy headers to the first checkpoint after Open. It includes those outside
// the market's slots, because the child of a split may still start from this checkpoint.
func (m *Market) upgradeLayout() {
	state := &m.checkpoint
	state.writer.Set(layoutKey, []byte{layoutVersion})
	for _, header := range state.legacyHeaders {
		state.writer.Delete(appendBookKey(nil, headerTable, header.commodity))
		if b := m.books.Get(hashtable.ID(header.commodity)); b == nil || !b.hasUncapturedChanges {
			state.writeHeader(&header)
		}
	}
	state.legacyHeaders, state.hasLegacyLayout = nil, false
}
