package market

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"

	"github.com/dovetailforge/meridian/internal/codec"
)

// total is an exact sum of non-negative int64 amounts.
type total struct{ high, low uint64 }

func (t *total) add(amount int64) {
	var carry uint64
	t.low, carry = bits.Add64(t.low, uint64(amount), 0)
	t.high += carry
}

// subtract panics if amount exceeds the total.
func (t *total) subtract(amount int64) {
	low, borrow := bits.Sub64(t.low, uint64(amount), 0)
	if borrow > t.high {
		panic(fmt.Sprintf("market: amount %d exceeds the total %d", amount, t.low))
	}
	t.high, t.low = t.high-borrow, low
}

// take subtracts and returns as much of the total as possible, up to limit.
func (t *total) take(limit int64) int64 {
	amount := min(t.saturate(), limit)
	t.subtract(amount)
	return amount
}

func (t total) isZero() bool { return t == total{} }

func (t total) fitsInt64() bool { return t.high == 0 && t.low <= math.MaxInt64 }

// saturate returns the total, or math.MaxInt64 if it is larger.
func (t total) saturate() int64 {
	if !t.fitsInt64() {
		return math.MaxInt64
	}
	return int64(t.low)
}

func (t total) toBigInt() *big.Int {
	result := new(big.Int).SetUint64(t.high)
	return result.Lsh(result, 64).Add(result, new(big.Int).SetUint64(t.low))
}

func (t total) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, t.high), t.low)
}

func readTotal(reader *codec.Reader) total { return total{reader.Uint(), reader.Uint()} }
