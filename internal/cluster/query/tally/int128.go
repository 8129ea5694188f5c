package tally

import (
	"math/big"
	"math/bits"
)

// Int128 is a signed total in two's complement.
type Int128 struct{ High, Low uint64 }

func makeInt128(value int64) Int128 { return Int128{uint64(value >> 63), uint64(value)} }

// convertBig returns value, which is not negative, modulo 2^128.
func convertBig(value *big.Int) Int128 {
	mask := new(big.Int).SetUint64(1<<64 - 1)
	high := new(big.Int).Rsh(value, 64)
	return Int128{high.And(high, mask).Uint64(), mask.And(mask, value).Uint64()}
}

// Add adds other to i.
func (i *Int128) Add(other Int128) {
	var carry uint64
	i.Low, carry = bits.Add64(i.Low, other.Low, 0)
	i.High += other.High + carry
}

// String returns i in decimal.
func (i Int128) String() string {
	value := big.NewInt(int64(i.High))
	return value.Add(value.Lsh(value, 64), new(big.Int).SetUint64(i.Low)).String()
}
