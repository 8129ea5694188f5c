// Package uint128 provides the exact sums of the economy and the market. The audit has its own arithmetic.
package uint128

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// Total is an exact sum of non-negative int64 amounts.
type Total struct{ High, Low uint64 }

// Add adds amount, which is not negative.
func (t *Total) Add(amount int64) {
	var carry uint64
	t.Low, carry = bits.Add64(t.Low, uint64(amount), 0)
	t.High += carry
}

// AddTotal adds other.
func (t *Total) AddTotal(other Total) {
	var carry uint64
	t.Low, carry = bits.Add64(t.Low, other.Low, 0)
	t.High += other.High + carry
}

// Subtract subtracts amount, and panics if it exceeds the total.
func (t *Total) Subtract(amount int64) {
	difference, isNegative := t.GetDifference(Total{Low: uint64(amount)})
	if isNegative {
		panic(fmt.Sprintf("uint128: amount %d exceeds the total %d", amount, t.Low))
	}
	*t = difference
}

// GetDifference returns t - other modulo 2^128, and whether the true difference is negative.
func (t Total) GetDifference(other Total) (difference Total, isNegative bool) {
	low, borrow := bits.Sub64(t.Low, other.Low, 0)
	high, borrow := bits.Sub64(t.High, other.High, borrow)
	return Total{high, low}, borrow != 0
}

// Take subtracts and returns as much of the total as possible, up to limit.
func (t *Total) Take(limit int64) int64 {
	amount := min(t.Saturate(), limit)
	t.Subtract(amount)
	return amount
}

// IsZero reports whether the total is 0.
func (t Total) IsZero() bool { return t == Total{} }

// IsAtMost reports whether the total is at most limit, which is not negative.
func (t Total) IsAtMost(limit int64) bool { return t.High == 0 && t.Low <= uint64(limit) }

// FitsInt64 reports whether the total is at most math.MaxInt64.
func (t Total) FitsInt64() bool { return t.IsAtMost(math.MaxInt64) }

// Saturate returns the total, or math.MaxInt64 if it is larger.
func (t Total) Saturate() int64 {
	if !t.FitsInt64() {
		return math.MaxInt64
	}
	return int64(t.Low)
}

// Big returns the total as a big integer.
func (t Total) Big() *big.Int {
	high := new(big.Int).SetUint64(t.High)
	return high.Or(high.Lsh(high, 64), new(big.Int).SetUint64(t.Low))
}

// String returns the total in decimal.
func (t Total) String() string { return t.Big().String() }

// Append appends the encoding of the total to buffer.
func (t Total) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, t.High), t.Low)
}

// ReadTotal decodes what Append wrote.
func ReadTotal(reader *codec.Reader) Total { return Total{reader.Uint(), reader.Uint()} }
