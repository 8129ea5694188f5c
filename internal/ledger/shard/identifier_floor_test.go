package shard

import (
	"testing"
	"time"
)

func TestIdentifierFloorRisesWithEveryRestore(t *testing.T) {
	computeFloor := func(previousFloor uint64, year, second int) uint64 {
		return ComputeIdentifierFloor(previousFloor, time.Date(year, 1, 1, 0, 0, second, 0, time.UTC).UnixNano())
	}
	first := computeFloor(0, 2027, 0)
	if second := computeFloor(0, 2027, 1); second < first+1<<18 {
		t.Errorf("restores one second apart have the floors %d and %d, expected a difference of 2^18", first, second)
	}
	for _, year := range []int{1970, 2026, 2027, 2028, 2058, 2200} {
		if floor := computeFloor(first, year, 0); floor < first+1<<38 || floor > 1<<48-1<<42 {
			t.Errorf("a restore in %d after one with the floor %d has the floor %d", year, first, floor)
		}
	}
}
