package shardserver

import (
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestLoadMeterCountsCommandsAndFindsAHotBook(t *testing.T) {
	const commandCount, commodity = 6000, 34
	var meter loadMeter
	meter.restart(1, command.SlotRange{Last: command.SlotCount - 1}, loadWindowTotals{})
	for window := range 10 {
		for index := range commandCount {
			// Each command uses one account, and one in three also uses the book, which therefore has a quarter of the load.
			c := command.Command{Type: command.TypeRead, Legs: []command.Leg{{Account: uint64(window*commandCount + index + 1)}}}
			if index%3 == 0 {
				c.Order.Commodity = commodity
			}
			meter.addCommand(c.Append(nil))
		}
		meter.window.busyTime = loadWindow / 2
		meter.finishWindow(time.Duration(window+1)*loadWindow, uint64(100*(window+1)), 0)
	}
	load, bookSlot := meter.latest.Load(), uint32(command.BookSlot(commodity))
	if load.CommandRate != 4*commandCount || load.ReadRate != 400 || load.BusyFraction != 0.5 {
		t.Fatalf("load %v, expected 24,000 commands and 400 reads a second, and a busy fraction of 0.5", load)
	}
	index := slices.IndexFunc(load.Slots, func(slots *meridianv1.SlotLoad) bool { return slots.LastSlot == bookSlot })
	if index < 1 || load.Slots[index-1].LastSlot != bookSlot-1 || math.Abs(float64(load.Slots[index].Share)-0.25) > 0.03 {
		t.Fatalf("slots %v, expected slot %d by itself with a share of 0.25", load.Slots, bookSlot)
	}
}

func TestSlotSummaryCoversEverySlotInFewRanges(t *testing.T) {
	for name, getWeight := range map[string]func(index int) float32{
		"uniform":          func(int) float32 { return 1 },
		"only the first":   func(index int) float32 { return float32(1 - min(index, 1)) },
		"only the last":    func(index int) float32 { return float32(index / 999) },
		"sixteen hot ones": func(index int) float32 { return float32(index % 61 / 60) },
	} {
		weights := make([]float32, 1000)
		for index := range weights {
			weights[index] = getWeight(index)
		}
		ranges, total := summarizeSlots(500, weights), 0.0
		for _, slots := range ranges {
			total += float64(slots.Share)
		}
		if len(ranges) > 2*slotRangeCount+1 || ranges[len(ranges)-1].LastSlot != 1499 || math.Abs(total-1) > 1e-3 {
			t.Errorf("%s: ranges %v, expected up to %d that end at slot 1499 and have all the load", name, ranges, 2*slotRangeCount+1)
		}
	}
}

func TestOnlyHeavyBulkWorkIsABulkLoad(t *testing.T) {
	for bulkTime, expected := range map[time.Duration]bool{loadWindow / 16: true, loadWindow / 100: false} {
		meter := loadMeter{window: loadWindowTotals{bulkTime: bulkTime}}
		if meter.finishWindow(loadWindow, 0, 0); meter.hasBulkLoad.Load() != expected {
			t.Errorf("hasBulkLoad is %t after %v of %v", !expected, bulkTime, loadWindow)
		}
	}
}
