package history

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestListOfSeveralKeysIsTheUnionOfTheirLists(t *testing.T) {
	f := newFixture(t, 5, 700)
	f.appendRecords(7000)
	view := f.log.NewView()
	defer view.Close()
	listPositions := func(selection Selection) (positions []Position) {
		selection.Index, selection.Accept = IndexAccount, func(*meridianv1.TransactionRecord) bool { return true }
		for before := &MaxPosition; before != nil; {
			selection.Before = *before
			listing, err := view.List(selection)
			requireNoError(t, err)
			for _, entry := range listing.Entries {
				positions = append(positions, entry.Position)
			}
			before = listing.Next
		}
		return positions
	}
	var keys []uint64
	var expected []Position
	for _, record := range f.records[:20] {
		keys, expected = append(keys, record.Actor), append(expected, listPositions(Selection{Key: record.Actor, Limit: 1000})...)
	}
	slices.SortFunc(expected, func(left, right Position) int { return right.Compare(left) })
	expected = slices.Compact(expected)
	for _, limit := range []int{7, 1000} {
		if positions := listPositions(Selection{Keys: keys, Limit: limit}); !slices.Equal(positions, expected) || len(expected) <= len(keys)*unionBatchLength {
			t.Fatalf("%d records with limit %d, expected %d and more than one batch for each key", len(positions), limit, len(expected))
		}
	}
}
