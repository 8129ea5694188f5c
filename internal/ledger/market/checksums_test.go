package market

import (
	"bytes"
	"fmt"
	"testing"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

func TestRowHashChangesWithEachBitOfTheEncoding(t *testing.T) {
	b := newTradedBook(t).findBook(ore)
	traderIndex := b.findTrader(seller)
	owner := b.traders.at(traderIndex)
	reportIndex := owner.reports.first
	b.setDeliveries(owner, []delivery{{container: 7}})
	b.reports.metadata = map[uint32][]byte{reportIndex: {1}}
	for _, row := range []struct {
		tracker *rowTracker
		index   uint32
		memory  [][]byte
	}{
		{&b.payableRows, traderIndex, [][]byte{getMemory(owner), getMemory(&b.getDeliveries(owner)[0])}},
		{&b.reports.rows, reportIndex, [][]byte{getMemory(&b.reports.at(reportIndex).OrderReport), getMemory(&owner.account), b.reports.metadata[reportIndex]}},
	} {
		sequence, value := b.encodeRow(nil, row.tracker.kind, row.index)
		hash := row.tracker.hashRow(row.index)
		for part, memory := range row.memory {
			for offset := range memory {
				memory[offset] ^= 1
				changedSequence, changedValue := b.encodeRow(nil, row.tracker.kind, row.index)
				isEqualRow, isEqualHash := changedSequence == sequence && bytes.Equal(changedValue, value), row.tracker.hashRow(row.index) == hash
				if memory[offset] ^= 1; isEqualRow != isEqualHash {
					t.Errorf("row kind %d, part %d, byte %d: isEqualRow is %t, but isEqualHash is %t", row.tracker.kind, part, offset, isEqualRow, isEqualHash)
				}
			}
		}
	}
}

func getMemory[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

func TestLimitActionUsesADamagedOrder(t *testing.T) {
	f := newTradedBook(t)
	damages["price"](f.findBook(ore))
	var violation error
	defer func() {
		if value := recover(); value != nil {
			if _, isDamage := value.(rows.MemoryDamage); !isDamage {
				panic(value)
			}
		}
		knownissue.ExpectFailure(t, violation)
	}()
	if filledValue := f.placeOrder(buyer, buy, 10, 1).FilledValue; filledValue != 10 {
		violation = fmt.Errorf("an order at the price 10 was filled at %d", filledValue)
	}
}
