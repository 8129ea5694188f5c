package checker

import (
	"cmp"
	"slices"
)

// identifierRange is count consecutive IDs.
type identifierRange struct{ first, count uint64 }

// identifierSet collects IDs in order to find repeats. Equal IDs go to equal buckets, so each bucket can
// be sorted by itself.
type identifierSet [][]identifierRange

func (s identifierSet) addRange(first, count uint64) {
	const blockLength = 1 << 16
	for count > 0 {
		length := min(count, blockLength-first%blockLength)
		bucket := &s[getPartitionIndex(first/blockLength, len(s))]
		if last := len(*bucket) - 1; last >= 0 && (*bucket)[last].first+(*bucket)[last].count == first {
			(*bucket)[last].count += length
		} else {
			*bucket = append(*bucket, identifierRange{first, length})
		}
		first, count = first+length, count-length
	}
}

// checkIdentifiers checks that no item ID and no transaction ID was assigned twice. With the replay,
// in which an item enters an account only by its creation or by leaving another, that proves that each
// item has one owner.
func (v *verification) checkIdentifiers(preparers []*preparer) {
	checkBucket := func(promise Promise, name string, getBucket func(*preparer) []identifierRange) {
		var ranges []identifierRange
		for _, p := range preparers {
			ranges = append(ranges, getBucket(p)...)
		}
		slices.SortFunc(ranges, func(left, right identifierRange) int { return cmp.Compare(left.first, right.first) })
		for index := 1; index < len(ranges); index++ {
			if ranges[index].first-ranges[index-1].first < ranges[index-1].count {
				v.reportViolation(promise, 0, "%s ID %d was assigned twice", name, ranges[index].first)
			}
		}
	}
	runTasks(v.parallelism, v.parallelism, func(_, index int) {
		checkBucket(PromiseSingleOwnership, "item", func(p *preparer) []identifierRange { return p.itemIDs[index] })
		checkBucket(PromiseHistory, "transaction", func(p *preparer) []identifierRange { return p.transactionIDs[index] })
	})
}
