package command

import "github.com/dovetailforge/meridian/internal/base/codec"

// maxNarrowAccountCount is the most accounts of a command whose cost a leader estimates from its size alone.
const maxNarrowAccountCount = 16

// IsWide reports whether a command that names accountCount accounts may load far more than its size suggests.
func IsWide(accountCount int) bool { return accountCount > maxNarrowAccountCount }

// CountUnleasedLegs returns the number of accounts that the encoded command names without a lease.
func CountUnleasedLegs(encoded []byte) (legCount int) {
	reader := codec.NewReader(encoded)
	for range readHeader(&reader).LegCount {
		if readLeg(&reader, 0).Epoch == 0 {
			legCount++
		}
	}
	return legCount
}
