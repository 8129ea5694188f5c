package command

// SlotCount is the number of slots over which accounts and books are spread.
const SlotCount = 1 << slotBits

const (
	slotBits        = 14
	slotMultiplier  = 0x9E3779B97F4A7C15
	itemCounterBits = 48
)

// ReservedAccount is the actor of the CLI's halts and ticket registrations. No instance may act as it.
const ReservedAccount uint64 = 1<<64 - 1

// Slot is the unit of placement, below SlotCount.
type Slot uint16

// SlotRange is the slots from First to Last inclusive.
type SlotRange struct{ First, Last Slot }

// Contains reports whether slot is in the range.
func (r SlotRange) Contains(slot Slot) bool { return r.First <= slot && slot <= r.Last }

// ShardID identifies a shard. It is never 0, and below 65,536.
type ShardID uint32

// AccountSlot returns the slot of account. The formula is part of the public API.
func AccountSlot(account uint64) Slot { return Slot(account * slotMultiplier >> (64 - slotBits)) }

// BookSlot returns the slot of the book of commodity.
func BookSlot(commodity uint32) Slot { return AccountSlot(1<<63 | uint64(commodity)) }

// MakeItemID returns the ID of the item that slot creates with counter, which starts at 1.
func MakeItemID(slot Slot, counter uint64) uint64 { return uint64(slot)<<itemCounterBits | counter }

// ItemSlot returns the slot that created itemID: that of the account whose history first names it.
func ItemSlot(itemID uint64) Slot { return Slot(itemID>>itemCounterBits) % SlotCount }

// RequestID is the client's identifier of an action, unique for its actor.
type RequestID [16]byte

// Session is one incarnation of a location's instance. The zero value means no session.
type Session struct{ Location, Incarnation uint64 }
