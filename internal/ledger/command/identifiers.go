package command

import "github.com/dovetailforge/meridian/api/slots"

// SlotCount is the number of slots over which accounts and books are spread.
const SlotCount = slots.Count

// ReservedAccount is the actor of the CLI's halts and ticket registrations. No instance may act as it.
const ReservedAccount uint64 = 1<<64 - 1

// Slot is the unit of placement, below SlotCount.
type Slot = slots.Slot

// SlotRange is the slots from First to Last inclusive.
type SlotRange struct{ First, Last Slot }

// Contains reports whether slot is in the range.
func (r SlotRange) Contains(slot Slot) bool { return r.First <= slot && slot <= r.Last }

// ShardID identifies a shard. It is never 0, and below 65,536.
type ShardID uint32

// AccountSlot returns the slot of account. The formula is part of the public API.
func AccountSlot(account uint64) Slot { return slots.ComputeAccountSlot(account) }

// BookSlot returns the slot of the book of commodity.
func BookSlot(commodity uint32) Slot { return slots.ComputeBookSlot(commodity) }

// MakeItemID returns the ID of the item that slot creates with counter, which starts at 1.
func MakeItemID(slot Slot, counter uint64) uint64 { return slots.MakeItemID(slot, counter) }

// ItemSlot returns the slot that created itemID: that of the account whose history first names it.
func ItemSlot(itemID uint64) Slot { return slots.ComputeItemSlot(itemID) }

// RequestID is the client's identifier of an action, unique for its actor.
type RequestID [16]byte

// Session is one incarnation of a location's instance. The zero value means no session.
type Session struct{ Location, Incarnation uint64 }
