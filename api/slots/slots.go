// Package slots maps accounts, books and items to the slots by which a cluster places them. The formulas are part of the API.
package slots

// Count is the number of slots.
const Count = 1 << slotBits

const (
	slotBits        = 14
	multiplier      = 0x9E3779B97F4A7C15
	itemCounterBits = 48
)

// Slot is the unit of placement, below Count.
type Slot uint16

// ComputeAccountSlot returns the slot of account.
func ComputeAccountSlot(account uint64) Slot { return Slot(account * multiplier >> (64 - slotBits)) }

// ComputeBookSlot returns the slot of the book of commodity.
func ComputeBookSlot(commodity uint32) Slot { return ComputeAccountSlot(1<<63 | uint64(commodity)) }

// ComputeItemSlot returns the slot that created itemID: that of the account whose history first names it.
func ComputeItemSlot(itemID uint64) Slot { return Slot(itemID>>itemCounterBits) % Count }

// MakeItemID returns the ID of the item that slot creates with counter, which starts at 1.
func MakeItemID(slot Slot, counter uint64) uint64 { return uint64(slot)<<itemCounterBits | counter }
