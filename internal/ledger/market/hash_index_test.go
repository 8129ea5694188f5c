package market

import (
	"math/rand/v2"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

// The key count is large enough for partitioning, and for collisions of whole 32-bit hashes to be likely.
func TestHashIndexFindsExactlyThePresentRecords(t *testing.T) {
	const keyCount = 300_000
	memory := slab.NewAllocator[cacheLine](1)
	index, isPresent, random := newHashIndex(memory), make([]bool, keyCount+1), rand.New(rand.NewPCG(1, 2))
	getKey := func(record uint32) uint64 { return uint64(record) << 20 }
	for range 3 * keyCount {
		record := 1 + random.Uint32N(keyCount)
		found := index.findRecord(getKey(record), getKey)
		switch {
		case isPresent[record] && found == record:
			index.removeRecord(getKey(record), record)
		case !isPresent[record] && found == noIndex:
			index.addRecord(memory, getKey(record), record)
		default:
			t.Fatalf("record %d, present %t: found %d", record, isPresent[record], found)
		}
		isPresent[record] = !isPresent[record]
	}
	requireEqual(t, "table count", len(index.partitions), partitionCount)
}
