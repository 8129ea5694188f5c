package economy

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/economy/writeback"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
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
func (c *itemCounter) proposeIDs(idCount int, floor uint64) uint64 {
	firstID := command.MakeItemID(c.slot, max(c.assignedCount, floor)+uint64(c.tentativeCount)+1)
	c.tentativeCount += uint32(idCount)
	return firstID
}

func (e *Economy) confirmIDs(counter *itemCounter) {
	e.tracker.Modify(&counter.state, counter, 0)
	counter.assignedCount, counter.tentativeCount = max(counter.assignedCount, e.identifierFloor)+uint64(counter.tentativeCount), 0
}

func (e *Economy) getItemCounter(slot command.Slot) *itemCounter {
	counter := &e.itemCounters[slot-e.slots.First]
	if !counter.isLoaded {
		counter.slot, counter.isLoaded = slot, true
		mustLoadRow(e.reader, counter)
	}
	return counter
}

// SetIdentifierFloor makes every new epoch, and the counter of every new item ID, exceed floor.
func (e *Economy) SetIdentifierFloor(floor uint64) { e.identifierFloor = floor }
