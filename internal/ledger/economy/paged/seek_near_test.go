package paged

import (
	"math/rand/v2"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

func TestSeekNearEqualsSeek(t *testing.T) {
	const keyRange = 20 * PageCapacity
	owner, random := openTree(rows.NewMemory()), rand.New(rand.NewPCG(1, 2))
	for range keyRange / 2 {
		record := Record{Key: Key{High: random.Uint64N(keyRange)}, Amount: 1, Version: 1}
		if cursor, found := owner.seekForChange(record.Key); !found {
			cursor.Insert(&record, false)
		}
	}
	var key Key
	cursor, _ := owner.tree.Seek(key)
	for range 100_000 {
		// The distances reach the same record, its neighbours, the same page and other pages, in both directions.
		distance := uint64(1) << random.IntN(12)
		key.High = (key.High + keyRange + random.Uint64N(3*distance) - distance) % (keyRange + 10)
		expectedCursor, expectedSlot := owner.tree.Seek(key)
		var slot *Slot
		if cursor, slot = cursor.SeekNear(key); cursor != expectedCursor || slot != expectedSlot {
			t.Fatalf("key %v is at index %d with slot %v, expected index %d and slot %v", key, cursor.index, slot, expectedCursor.index, expectedSlot)
		}
	}
}
