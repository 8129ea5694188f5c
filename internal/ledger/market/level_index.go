package market

import (
	"iter"
	"slices"
	"sort"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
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
	bestLeaf    vector[levelEntry]
	worseLeaves []vector[levelEntry]
	// bestLevel repeats the level of the last entry, or is noIndex.
	bestLevel uint32
}

// locateRank returns the leaf for rank, its index in worseLeaves, and the position at which it has or would have rank.
func (x *levelIndex) locateRank(rank int64) (leaf *vector[levelEntry], leafIndex, position int) {
	leaf, leafIndex = &x.bestLeaf, len(x.worseLeaves)
	if leafIndex > 0 && rank > leaf.getElements()[0].rank {
		leafIndex = sort.Search(leafIndex-1, func(index int) bool { return x.worseLeaves[index+1].getElements()[0].rank < rank })
		leaf = &x.worseLeaves[leafIndex]
	}
	entries := leaf.getElements()
	return leaf, leafIndex, sort.Search(len(entries), func(index int) bool { return entries[index].rank <= rank })
}

// findLevel returns noIndex if no level has rank.
func (x *levelIndex) findLevel(rank int64) uint32 {
	leaf, _, position := x.locateRank(rank)
	if entries := leaf.getElements(); position < len(entries) && entries[position].rank == rank {
		return entries[position].level
	}
	return noIndex
}

// addLevel adds a rank that is absent.
func (x *levelIndex) addLevel(memory *allocator, rank int64, level uint32) {
	leaf, leafIndex, position := x.locateRank(rank)
	leaf.setLength(memory, int(leaf.length)+1)
	entries := leaf.getElements()
	copy(entries[position+1:], entries[position:])
	if entries[position] = (levelEntry{rank, level}); len(entries) == maxLeafLength {
		var worseHalf vector[levelEntry]
		worseHalf.setLength(memory, maxLeafLength/2)
		copy(worseHalf.getElements(), entries)
		leaf.setLength(memory, copy(entries, entries[maxLeafLength/2:]))
		x.worseLeaves = slices.Insert(x.worseLeaves, leafIndex, worseHalf)
	}
	x.updateBestLevel()
}

// removeLevel removes a rank that is present.
func (x *levelIndex) removeLevel(rank int64) {
	leaf, leafIndex, position := x.locateRank(rank)
	entries := leaf.getElements()
	copy(entries[position:], entries[position+1:])
	if leaf.length--; leaf.length == 0 && len(x.worseLeaves) > 0 {
		if leaf.release(); leaf == &x.bestLeaf {
			leafIndex--
			x.bestLeaf = x.worseLeaves[leafIndex]
		}
		x.worseLeaves = slices.Delete(x.worseLeaves, leafIndex, leafIndex+1)
	}
	x.updateBestLevel()
}

func (x *levelIndex) release() {
	x.bestLeaf.release()
	for index := range x.worseLeaves {
		x.worseLeaves[index].release()
	}
}

func (x *levelIndex) updateBestLevel() {
	if x.bestLevel = noIndex; int(x.bestLeaf.length) > 0 {
		x.bestLevel = x.bestLeaf.getElements()[int(x.bestLeaf.length)-1].level
	}
}

// listLevels yields the levels, the best first.
func (x *levelIndex) listLevels() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for leaf, leafIndex := x.bestLeaf.getElements(), len(x.worseLeaves); ; leaf = x.worseLeaves[leafIndex].getElements() {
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
	return x.bestLeaf.getElements()[max(int(x.bestLeaf.length)-entryCount, 0):]
}

func (x *levelIndex) prefetchBestEntries(entryCount int) {
	cpucache.PrefetchSlice(x.getBestEntries(entryCount))
}
