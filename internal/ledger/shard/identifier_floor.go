package shard

import "time"

// A restored shard cannot know which identifiers were assigned after its backup, by the old cluster or by an earlier
// restore of the same backup. Its counters therefore continue from a floor that grows with the time of the restore,
// faster than any counter does on average. The 48 bits of a transaction or item counter last until 2059.
const (
	// floorOriginTime is 2025-01-01T00:00:00Z, before any cluster existed.
	floorOriginTime       = 1_735_689_600 * int64(time.Second)
	floorIncreaseInterval = int64(time.Second) >> 18
	// maxIdentifierFloor leaves 2^42 values of each counter.
	maxIdentifierFloor = 1<<48 - 1<<42
	// minFloorIncrease, twelve days' worth, applies if the clock is not ahead of the previous floor.
	minFloorIncrease = 1 << 38
)

// ComputeIdentifierFloor returns the floor of a shard that is restored at wallTime from a backup with previousFloor.
func ComputeIdentifierFloor(previousFloor uint64, wallTime int64) uint64 {
	floor := uint64(max(wallTime-floorOriginTime, 0) / floorIncreaseInterval)
	if floor <= previousFloor || floor > maxIdentifierFloor {
		// One of the two restores had a wrong clock.
		return previousFloor + minFloorIncrease + floor%minFloorIncrease
	}
	return floor
}

// SetIdentifierFloor makes the counters of all new transaction, order and item IDs, and all new epochs and incarnations,
// exceed floor. The shard does not store floor: every replica sets it at the same log entry, and after Open.
func (s *Shard) SetIdentifierFloor(floor uint64) {
	s.identifierFloor, s.transactionCount = floor, max(s.transactionCount, floor)
	s.economy.SetIdentifierFloor(floor)
}
