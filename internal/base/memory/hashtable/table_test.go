package hashtable

import (
	"maps"
	"math/rand/v2"
	"testing"
)

// collidingKey makes long probe sequences that wrap around the end of the table.
type collidingKey uint64

func (k collidingKey) Hash() uint64 { return ^uint64(k % 16 * 4) }

func checkAgainstMap[K interface {
	Key
	~uint64
}](t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table[K, int]
	expected := map[K]int{}
	for step := range 60_000 {
		key, isGrowing := K(random.Uint64N(1000)), step/10_000%2 == 0
		if table.Prefetch(key); table.Get(key) != expected[key] {
			t.Fatalf("step %d: key %d has value %d, expected %d", step, key, table.Get(key), expected[key])
		}
		if isGrowing && random.IntN(4) > 0 {
			table.Set(key, step)
			expected[key] = step
		} else {
			table.Delete(key)
			delete(expected, key)
		}
		if step%1000 == 0 && (table.Len() != len(expected) || !maps.Equal(maps.Collect(table.All()), expected)) {
			t.Fatalf("step %d: the %d entries differ from the %d expected", step, table.Len(), len(expected))
		}
	}
	if len(table.slots) > maxSlotsPerEntry*minSlotCount {
		t.Fatalf("%d entries occupy %d slots, expected the table to shrink", table.Len(), len(table.slots))
	}
}

func TestTableMatchesMap(t *testing.T) {
	t.Run("distinct hashes", checkAgainstMap[ID])
	t.Run("colliding hashes", checkAgainstMap[collidingKey])
}
