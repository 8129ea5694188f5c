package checker

import (
	"math"
	"math/bits"
)

// int128 holds sums that may exceed the range of int64.
type int128 struct {
	high int64
	low  uint64
}

func (i int128) add(value int64) int128 {
	low, carry := bits.Add64(i.low, uint64(value), 0)
	return int128{i.high + value>>63 + int64(carry), low}
}

func (i int128) isNegative() bool { return i.high < 0 }

func (i int128) exceedsInt64() bool { return i.high > 0 || i.high == 0 && i.low > math.MaxInt64 }

// saturate returns the nearest int64.
func (i int128) saturate() int64 {
	switch {
	case i.exceedsInt64():
		return math.MaxInt64
	case i.high < -1 || i.high == -1 && i.low <= math.MaxInt64:
		return math.MinInt64
	}
	return int64(i.low)
}
