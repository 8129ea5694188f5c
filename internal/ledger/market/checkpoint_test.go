package market

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

func TestCheckpointWritesOnlyWhatChanged(t *testing.T) {
	f := newFixture(t)
	for range 1000 {
		f.placeOrder(bystander, sell, 20, 1)
	}
	requireEqual(t, "rows of the layout, the header and the orders", f.takeCheckpoint(), 1002)
	requireEqual(t, "rows without a change", f.takeCheckpoint(), 0)
	for range 1000 {
		f.placeOrder(seller, sell, 10, 1)
		f.placeOrder(buyer, buy, 10, 1)
		f.commitSettlement(f.buildSettlement(), math.MaxInt64)
	}
	requireEqual(t, "dirty bytes", f.Usage().DirtyBytes, rowBytes)
	requireEqual(t, "rows of the header and the candle", f.takeCheckpoint(), 2)
}

func TestCheckpointExcludesChangesBetweenItsSteps(t *testing.T) {
	const orderCount = 3 * checkpointStepRowCount
	f := newFixture(t)
	for index := range int64(orderCount) {
		f.placeOrder(seller, sell, 10+index%7, 2)
	}
	expected := f.readBook(seller)
	f.BeginCheckpoint(f.rows)
	requireEqual(t, "completion after one step", f.WriteCheckpoint(), false)
	f.placeOrder(buyer, buy, 20, orderCount+1)
	f.runCommand(newCancellation(seller))
	f.placeOrder(seller, buy, 5, 1)
	finishCheckpoint(f.Market, f.rows)
	f.Market = openMarket(t, f.config)
	requireEqual(t, "book", f.readBook(seller), expected)
}

func TestTrimEvictsOnlyIdleCheckpointedBooks(t *testing.T) {
	f := newFixture(t)
	f.SetMemoryLimit(1)
	f.placeOrder(seller, sell, 10, 5)
	expected := f.readBook(seller)
	f.Trim()
	requireEqual(t, "resident books before a checkpoint", f.Usage().BookCount, 1)
	f.takeCheckpoint()
	f.Trim()
	requireEqual(t, "usage after eviction", f.Usage(), Usage{ResidentBytes: bookHeaderBytes})
	requireEqual(t, "reloaded book", f.readBook(seller), expected)
}

func TestChangedSmallBooksAreColdAndTrimFollowsTheirGrowth(t *testing.T) {
	const roundCount, bookCount, limitBytes = 4, 1000, 8 * 1000 * bookHeaderBytes
	f := newFixture(t)
	f.SetMemoryLimit(limitBytes)
	for round := range uint32(roundCount) {
		for index := range uint32(bookCount) {
			f.runCommand(setMarket(newPlacement(buyer, buy, 10, 1), 1+round*bookCount+index))
		}
		f.Trim()
		if usage := f.Usage(); usage.ColdDirtyBytes < bookCount*bookContentsBytes || usage.BookCount > bookCount*11/10 {
			t.Fatalf("usage %+v in round %d, expected about %d resident books, all cold", usage, round, bookCount)
		}
		f.takeCheckpoint()
	}
	f.runCommand(setMarket(newPlacement(buyer, buy, 10, 1), roundCount*bookCount))
	requireEqual(t, "cold bytes of a book that changes in every interval", f.Usage().ColdDirtyBytes, 0)
}

func TestSplitDividesBooksBetweenShards(t *testing.T) {
	const bookCount = 200
	f := newFixture(t)
	f.timestamp = 0 // It precedes every expire time.
	for commodity := uint32(1); commodity <= bookCount; commodity++ {
		for _, c := range []*command.Command{newPlacement(seller, sell, 10, 2), newPlacement(buyer, buy, 10, 1)} {
			c.Order.Commodity, c.Order.ExpireTime = commodity, int64(commodity)
			f.runCommand(c)
		}
		// Rows of other packages surround the market's.
		for _, table := range []rows.Table{rows.FirstEconomyTable, rows.FirstShardTable} {
			f.rows.Set(append(rows.AppendPrefix(nil, command.BookSlot(commodity), table), byte(commodity)), nil)
		}
	}
	f.takeCheckpoint()
	slotMap := command.NewSlotMap(2)
	f.SetSlots(slotMap.Ranges[0].Slots)
	keptCount := 0
	for index, m := range []*Market{f.Market, openMarket(t, Config{Rows: f.rows, Slots: slotMap.Ranges[1].Slots})} {
		var settlement command.Command
		m.BuildSettlement(1, &settlement)
		for _, operation := range settlement.Operations {
			requireEqual(t, "shard of a settled book", slotMap.FindShard(command.BookSlot(operation.Asset)), command.ShardID(index+1))
		}
		f.effects.Reset()
		for m.NextExpireTime() != 0 {
			m.ExpireOrders(bookCount, &f.effects)
		}
		requireEqual(t, "expired order count", len(f.effects.Effects()), len(settlement.Operations))
		requireEqual(t, "leg count", len(settlement.Legs), 1)
		keptCount += len(settlement.Operations)
	}
	requireEqual(t, "book count", keptCount, bookCount)
}

func TestDamagedRowsAreReported(t *testing.T) {
	scanAfter := func(damage func(*rows.Memory)) error {
		f := newFixture(t)
		f.placeOrder(seller, sell, 10, 5)
		f.takeCheckpoint()
		damage(f.rows)
		f.rows.Commit()
		return ScanRows(f.rows, allSlots, func(BookTotals) {})
	}
	orderKey := appendRowKey(nil, ore, orderRow, 1)
	for name, damage := range map[string]func(*rows.Memory){
		"missing order":    func(memory *rows.Memory) { memory.Delete(orderKey) },
		"truncated order":  func(memory *rows.Memory) { memory.Set(orderKey, []byte{1}) },
		"truncated header": func(memory *rows.Memory) { memory.Set(appendHeaderKey(nil, ore), []byte{formatVersion}) },
	} {
		if err := scanAfter(damage); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error %v, expected ErrMalformed", name, err)
		}
	}
	err := scanAfter(func(memory *rows.Memory) { memory.Set(appendHeaderKey(nil, ore), []byte{9}) })
	if err == nil || !strings.Contains(err.Error(), "format version 9") {
		t.Errorf("error %v, expected one that names format version 9", err)
	}
	err = scanAfter(func(memory *rows.Memory) { memory.Set(layoutKey, []byte{9}) })
	if err == nil || !strings.Contains(err.Error(), "layout version 09") {
		t.Errorf("error %v, expected one that names layout version 09", err)
	}
}
