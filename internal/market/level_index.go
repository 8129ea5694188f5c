package market

import (
	"iter"
	"slices"
	"sort"

	"github.com/dovetailforge/meridian/internal/cpucache"
)

// maxLeafLength bounds the entries that an insertion or a deletion moves.
const maxLeafLength = 128

// levelEntry refers to the price level with rank, which is a result of getPriceRank.
type levelEntry struct {
	rank  int64
	level uint32
}

// levelIndex orders the price levels of one side of a book. It is a sorted list in leaves, by descending rank, so
// the best price is at the end, where a change moves the least. Most sides have only bestLeaf, which takes one
// prefetch to load.
type levelIndex struct {
	// bestLeaf is empty only if worseLeaves is. No other leaf is empty.
	bestLeaf    []levelEntry
	worseLeaves [][]levelEntry
	// bestLevel repeats the level of the last entry, or is noIndex.
	bestLevel uint32
}

// locateRank returns the leaf for rank, its index in worseLeaves, and the position at which it has or would have rank.
func (x *levelIndex) locateRank(rank int64) (leaf *[]levelEntry, leafIndex, position int) {
	leaf, leafIndex = &x.bestLeaf, len(x.worseLeaves)
	if leafIndex > 0 && rank > x.bestLeaf[0].rank {
		leafIndex = sort.Search(leafIndex-1, func(index int) bool { return x.worseLeaves[index+1][0].rank < rank })
		leaf = &x.worseLeaves[leafIndex]
	}
	entries := *leaf
	return leaf, leafIndex, sort.Search(len(entries), func(index int) bool { return entries[index].rank <= rank })
}

// findLevel returns noIndex if no level has rank.
func (x *levelIndex) findLevel(rank int64) uint32 {
	if leaf, _, position := x.locateRank(rank); position < len(*leaf) && (*leaf)[position].rank == rank {
		return (*leaf)[position].level
	}
	return noIndex
}

// addLevel adds a rank that is absent.
func (x *levelIndex) addLevel(rank int64, level uint32) {
	leaf, leafIndex, position := x.locateRank(rank)
	if *leaf = slices.Insert(*leaf, position, levelEntry{rank, level}); len(*leaf) == maxLeafLength {
		worseHalf := slices.Clone((*leaf)[:maxLeafLength/2])
		*leaf = slices.Delete(*leaf, 0, len(worseHalf))
		x.worseLeaves = slices.Insert(x.worseLeaves, leafIndex, worseHalf)
	}
	x.updateBestLevel()
}

// removeLevel removes a rank that is present.
func (x *levelIndex) removeLevel(rank int64) {
	leaf, leafIndex, position := x.locateRank(rank)
	if *leaf = slices.Delete(*leaf, position, position+1); len(*leaf) == 0 && len(x.worseLeaves) > 0 {
		if leaf == &x.bestLeaf {
			leafIndex--
			x.bestLeaf = x.worseLeaves[leafIndex]
		}
		x.worseLeaves = slices.Delete(x.worseLeaves, leafIndex, leafIndex+1)
	}
	x.updateBestLevel()
}

func (x *levelIndex) updateBestLevel() {
	if x.bestLevel = noIndex; len(x.bestLeaf) > 0 {
		x.bestLevel = x.bestLeaf[len(x.bestLeaf)-1].level
	}
}

// listLevels yields the levels, the best first.
func (x *levelIndex) listLevels() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for leaf, leafIndex := x.bestLeaf, len(x.worseLeaves); ; leaf = x.worseLeaves[leafIndex] {
			for position := len(leaf) - 1; position >= 0; position-- {
				if !yield(leaf[position].level) {
					return
				}
			}
			if leafIndex--; leafIndex < 0 {
				return
			}
		}
	}
}

// getBestEntries returns up to entryCount entries from the end of bestLeaf.
func (x *levelIndex) getBestEntries(entryCount int) []levelEntry {
	return x.bestLeaf[max(len(x.bestLeaf)-entryCount, 0):]
}

func (x *levelIndex) warmBestEntries(entryCount int) {
	cpucache.PrefetchSlice(x.getBestEntries(entryCount))
}
