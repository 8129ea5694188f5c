package market

import (
	"math"
	"time"

	"github.com/dovetailforge/meridian/internal/command"
)

// candle summarizes the fills of one minute. Its volume saturates.
type candle struct {
	startTime, open, high, low, close, volume int64
}

func (b *book) getCandle(number uint64) *candle { return &b.candles[number%command.MaxCandleCount] }

// getFirstCandleNumber returns the number of the oldest of the last count candles.
func (b *book) getFirstCandleNumber(count int) uint64 {
	return b.candleCount - uint64(min(count, len(b.candles)))
}

func (b *book) recordTrade(timestamp, price, quantity int64) {
	startTime := timestamp - timestamp%int64(time.Minute)
	if b.candleCount == 0 || startTime > b.getCandle(b.candleCount-1).startTime {
		if len(b.candles) < command.MaxCandleCount {
			b.candles = append(b.candles, candle{})
		}
		*b.getCandle(b.candleCount) = candle{startTime: startTime, open: price, high: price, low: price}
		b.candleCount++
	}
	b.firstChangedCandle = min(b.firstChangedCandle, b.candleCount-1)
	last := b.getCandle(b.candleCount - 1)
	last.high, last.low, last.close = max(last.high, price), min(last.low, price), price
	last.volume += min(quantity, math.MaxInt64-last.volume)
}
