package economy

import (
	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/economy/paged"
	"github.com/dovetailforge/meridian/internal/economy/writeback"
	"github.com/dovetailforge/meridian/internal/rows"
)

// itemCounter assigns the item IDs of one slot.
type itemCounter struct {
	assignedCount uint64
	// tentativeCount counts the IDs proposed by the evaluation in progress.
	tentativeCount uint32
	slot           command.Slot
	isLoaded       bool
	state          writeback.State
}

// AppendKey implements writeback.Row.
func (c *itemCounter) AppendKey(buffer []byte) []byte {
	return rows.AppendPrefix(buffer, c.slot, itemCounterTable)
}

// AppendValue implements writeback.Row.
func (c *itemCounter) AppendValue(buffer []byte, _ *paged.Store) []byte {
	return codec.AppendUint(append(buffer, formatVersion), c.assignedCount)
}

func (c *itemCounter) readValue(reader *codec.Reader) { c.assignedCount = reader.Uint() }

// proposeIDs returns the first of idCount consecutive IDs, which confirmIDs makes permanent.
func (c *itemCounter) proposeIDs(idCount int) uint64 {
	firstID := command.MakeItemID(c.slot, c.assignedCount+uint64(c.tentativeCount)+1)
	c.tentativeCount += uint32(idCount)
	return firstID
}

func (c *itemCounter) confirmIDs(tracker *paged.Tracker) {
	tracker.Modify(&c.state, c, 0)
	c.assignedCount, c.tentativeCount = c.assignedCount+uint64(c.tentativeCount), 0
}

func (e *Economy) getItemCounter(accountID uint64) *itemCounter {
	slot := command.AccountSlot(accountID)
	counter := &e.itemCounters[slot-e.slots.First]
	if !counter.isLoaded {
		counter.slot, counter.isLoaded = slot, true
		mustLoadRow(e.reader, counter)
	}
	return counter
}
