package market

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// damages each change one stored field of the book that newTradedBook returns.
var damages = map[string]func(b *book){
	"remainder": func(b *book) { b.orders.at(b.traders.at(b.findTrader(seller)).openOrders.first).remainder++ },
	"price": func(b *book) {
		b.levels.at(b.orders.at(b.traders.at(b.findTrader(seller)).openOrders.first).level).price--
	},
	"payable": func(b *book) { b.traders.at(b.findTrader(seller)).money.Low++ },
	"header":  func(b *book) { b.burnedFees.Low++ },
	"candle":  func(b *book) { b.getCandle(0).volume++ },
}

func newTradedBook(t *testing.T) *fixture {
	f := newFixture(t)
	f.placeOrder(seller, sell, 10, 100)
	f.placeOrder(buyer, buy, 10, 1)
	f.TakeDigest()
	return f
}

func TestCheckpointWritesNoDamagedRow(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			f := newTradedBook(t)
			damage(f.findBook(ore))
			defer func() {
				_, isDamage := recover().(rows.MemoryDamage)
				requireEqual(t, "panic with rows.MemoryDamage", isDamage, true)
			}()
			f.takeCheckpoint()
		})
	}
}

func TestDigestOfAChangeShowsDamageButNoRestart(t *testing.T) {
	computeDigest := func(prepare func(*fixture)) uint64 {
		f := newTradedBook(t)
		prepare(f)
		f.placeOrder(buyer, buy, 10, 1)
		return f.TakeDigest()
	}
	expected := computeDigest(func(*fixture) {})
	requireEqual(t, "digest after a restart", computeDigest((*fixture).restartMarket), expected)
	for name, damage := range damages {
		requireEqual(t, "equal digest with a damaged "+name, computeDigest(func(f *fixture) { damage(f.findBook(ore)) }) == expected, false)
	}
}
