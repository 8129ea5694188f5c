package economy

import (
	"errors"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/economy/writeback"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// MergeShardRows writes the changes that add the totals and the fences of upper to those of lower. Neither may have a reserved plan.
//
// It returns, in ascending order, the locations whose revocations differ. Those are draining in the result, so the caller must use
// CompleteRevocation before anything else, and record it.
func MergeShardRows(lower, upper rows.Reader, writer rows.Writer) (unequalLocations []uint64, _ error) {
	unequalLocations, err := mergeFences(lower, upper, writer)
	return unequalLocations, errors.Join(err, mergeTotals(lower, upper, writer))
}

func writeRow(writer rows.Writer, row writeback.Row[*paged.Store]) {
	writer.Set(row.AppendKey(nil), row.AppendValue(nil, nil))
}

func readFences(reader rows.Reader) (map[uint64]*fence, error) {
	fences := map[uint64]*fence{}
	return fences, scanTable(reader, rows.ShardSlot, fenceTable, func(_, value []byte) error {
		loaded := new(fence)
		err := decodeValue(value, loaded.readValue)
		fences[loaded.location] = loaded
		return err
	})
}

func mergeFences(lower, upper rows.Reader, writer rows.Writer) (unequalLocations []uint64, _ error) {
	lowerFences, lowerError := readFences(lower)
	upperFences, upperError := readFences(upper)
	for location := range lowerFences {
		if upperFences[location] == nil {
			upperFences[location] = &fence{location: location}
		}
	}
	for _, location := range slices.Sorted(maps.Keys(upperFences)) {
		stored, added := lowerFences[location], upperFences[location]
		if stored == nil {
			stored = &fence{}
		}
		merged := &fence{
			location: location, opened: max(stored.opened, added.opened), draining: max(stored.draining, added.draining), revoked: min(stored.revoked, added.revoked),
		}
		if merged.draining > merged.revoked {
			unequalLocations = append(unequalLocations, location)
		}
		if merged.opened != stored.opened || merged.draining != stored.draining || merged.revoked != stored.revoked {
			writeRow(writer, merged)
		}
	}
	return unequalLocations, errors.Join(lowerError, upperError)
}

func mergeTotals(lower, upper rows.Reader, writer rows.Writer) error {
	var sum, added digestRow
	_, lowerError := loadRow(lower, &sum)
	_, upperError := loadRow(upper, &added)
	sum.Count, sum.HashSum = sum.Count+added.Count, sum.HashSum+added.HashSum
	writeRow(writer, &sum)
	lowerCounters := map[supplyBlockID][supplyBlockSize]supplyCounter{}
	blockError := scanSupplyBlocks(lower, func(stored *supplyBlock) { lowerCounters[stored.id] = stored.counters })
	scanError := scanSupplyBlocks(upper, func(added *supplyBlock) {
		block := &supplyBlock{id: added.id, counters: lowerCounters[added.id]}
		for index := range block.counters {
			block.counters[index].minted.AddTotal(added.counters[index].minted)
			block.counters[index].burned.AddTotal(added.counters[index].burned)
		}
		block.checksum = block.computeChecksum()
		writeRow(writer, block)
	})
	return errors.Join(lowerError, upperError, scanError, blockError)
}
