package economy

import (
	"math"
	"math/big"
	"math/bits"
)

// Uint128 is an unsigned 128-bit total.
type Uint128 struct{ High, Low uint64 }

// add adds amount, which is not negative.
func (u *Uint128) add(amount int64) {
	var carry uint64
	u.Low, carry = bits.Add64(u.Low, uint64(amount), 0)
	u.High += carry
}

// subtract returns u - other modulo 2^128, and whether the true difference is negative.
func (u Uint128) subtract(other Uint128) (difference Uint128, isNegative bool) {
	low, borrow := bits.Sub64(u.Low, other.Low, 0)
	high, borrow := bits.Sub64(u.High, other.High, borrow)
	return Uint128{high, low}, borrow != 0
}

// saturate returns u, or the largest uint64 if u exceeds it.
func (u Uint128) saturate() uint64 {
	if u.High != 0 {
		return math.MaxUint64
	}
	return u.Low
}

// Big returns u as a big integer.
func (u Uint128) Big() *big.Int {
	high := new(big.Int).SetUint64(u.High)
	return high.Or(high.Lsh(high, 64), new(big.Int).SetUint64(u.Low))
}

// String returns u in decimal.
func (u Uint128) String() string { return u.Big().String() }
