package market

import (
	"math"
	"time"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// candle summarizes the fills of one minute. Its volume saturates.
type candle struct {
	startTime, open, high, low, close, volume int64
}

func (b *book) getCandle(number uint64) *candle {
	return &b.candles.getElements()[number%command.MaxCandleCount]
}

// getFirstCandleNumber returns the number of the oldest of the last count candles.
func (b *book) getFirstCandleNumber(count int) uint64 {
	return b.candleCount - uint64(min(count, int(b.candles.length)))
}

func (b *book) recordTrade(timestamp, price, quantity int64) {
	startTime := timestamp - timestamp%int64(time.Minute)
	if b.candleCount == 0 || startTime > b.getCandle(b.candleCount-1).startTime {
		if int(b.candles.length) < command.MaxCandleCount {
			b.candles.addElement(b.market.memory, candle{})
		}
		*b.getCandle(b.candleCount) = candle{startTime: startTime, open: price, high: price, low: price}
		b.candleCount++
	}
	b.firstChangedCandle = min(b.firstChangedCandle, b.candleCount-1)
	last := b.getCandle(b.candleCount - 1)
	last.high, last.low, last.close = max(last.high, price), min(last.low, price), price
	last.volume += min(quantity, math.MaxInt64-last.volume)
}
