// Package digest has the hash functions of the digests that replicas compare, and of the checksums of resident rows.
// They are equal in all processes, and detect accidents only.
package digest

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// The offsets keep small values from being small factors. They are the fractional parts of the square roots of 3 and 5.
const (
	firstOffset  = 0xbb67ae8584caa73b
	secondOffset = 0x3c6ef372fe94f82b
)

// HashPair hashes two values with one multiplication.
func HashPair(first, second uint64) uint64 {
	high, low := bits.Mul64(first^firstOffset, second^secondOffset)
	return high ^ low
}

// HashBytes returns the hash of data, continued from previous.
func HashBytes(previous uint64, data []byte) uint64 { return HashPair(previous, xxh3.Hash(data)) }

// ConvertFlag returns 1 for true and 0 for false.
func ConvertFlag(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}
