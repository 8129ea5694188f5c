package market

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

// The index grows to many leaves and becomes empty again, three times. Each rank is its own level.
func TestLevelIndexEqualsASortedList(t *testing.T) {
	const rankCount = 10 * maxLeafLength
	var index levelIndex
	var expected []uint32
	memory := slab.NewAllocator[cacheLine](1)
	random := rand.New(rand.NewPCG(1, 2))
	for range 6 {
		for _, number := range random.Perm(rankCount) {
			level := uint32(number + 1)
			position, isPresent := slices.BinarySearch(expected, level)
			if isPresent {
				requireEqual(t, "level of a present rank", index.findLevel(int64(level)), level)
				index.removeLevel(int64(level))
				expected = slices.Delete(expected, position, position+1)
			} else {
				requireEqual(t, "level of an absent rank", index.findLevel(int64(level)), noIndex)
				index.addLevel(memory, int64(level), level)
				expected = slices.Insert(expected, position, level)
			}
			if actual := slices.Collect(index.listLevels()); !slices.Equal(actual, expected) {
				t.Fatalf("levels %v, expected %v", actual, expected)
			}
			requireEqual(t, "best level", index.bestLevel, append(expected, noIndex)[0])
		}
	}
}
