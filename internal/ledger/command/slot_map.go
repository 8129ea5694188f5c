package command

import (
	"slices"
	"sort"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// ShardRange assigns a range of slots to a shard.
type ShardRange struct {
	Shard ShardID
	Slots SlotRange
}

// SlotMap assigns every slot to a shard. It is immutable; a split or a merge makes a new one with a higher Version.
type SlotMap struct {
	Version uint64
	// Ranges is in slot order, with one element for each shard.
	Ranges []ShardRange
}

// NewSlotMap divides the slots evenly among the shards 1 to shardCount.
func NewSlotMap(shardCount int) *SlotMap {
	slotMap := &SlotMap{Version: 1}
	for index := range shardCount {
		slots := SlotRange{Slot(index * SlotCount / shardCount), Slot((index+1)*SlotCount/shardCount - 1)}
		slotMap.Ranges = append(slotMap.Ranges, ShardRange{ShardID(index + 1), slots})
	}
	return slotMap
}

// FindShard returns the shard that owns slot.
func (m *SlotMap) FindShard(slot Slot) ShardID {
	return m.Ranges[sort.Search(len(m.Ranges)-1, func(index int) bool { return m.Ranges[index].Slots.Last >= slot })].Shard
}

// FindSlots returns the slots of shard, and whether the map has that shard.
func (m *SlotMap) FindSlots(shard ShardID) (SlotRange, bool) {
	for _, shardRange := range m.Ranges {
		if shardRange.Shard == shard {
			return shardRange.Slots, true
		}
	}
	return SlotRange{}, false
}

// IsRetired reports whether shard was merged into another. Each new shard has the highest ID so far, so one that is not listed
// and has a lower ID than another has ended.
func (m *SlotMap) IsRetired(shard ShardID) bool {
	_, isListed := m.FindSlots(shard)
	return shard != 0 && !isListed && slices.ContainsFunc(m.Ranges, func(listed ShardRange) bool { return listed.Shard > shard })
}

// Append appends the encoding of the map to buffer.
func (m *SlotMap) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, m.Version), uint64(len(m.Ranges)))
	for _, shardRange := range m.Ranges {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(shardRange.Shard)), uint64(shardRange.Slots.Last))
	}
	return buffer
}

// ReadSlotMap decodes what Append wrote. It fails reader unless the ranges cover every slot.
func ReadSlotMap(reader *codec.Reader) *SlotMap {
	slotMap := &SlotMap{Version: reader.Uint()}
	var first uint64
	for range reader.Count() {
		shard, last := ShardID(reader.Uint()), reader.Uint()
		if last < first || last >= SlotCount {
			reader.Fail()
		}
		slotMap.Ranges = append(slotMap.Ranges, ShardRange{shard, SlotRange{Slot(first), Slot(last)}})
		first = last + 1
	}
	if first != SlotCount {
		reader.Fail()
	}
	return slotMap
}
