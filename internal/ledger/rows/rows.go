// Package rows defines the ordered key-value interface through which the state machine reads and
// writes its checkpoint, and the layout of its keys.
package rows

import (
	"encoding/binary"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Reader reads the latest durable checkpoint. It is safe for concurrent use. It returns no errors:
// on an I/O error or corruption it stops the node and panics, because the replica cannot continue.
type Reader interface {
	// Get appends the value of key to buffer, and reports whether the key exists.
	Get(key, buffer []byte) ([]byte, bool)
	// Scan calls visit, in key order, for each key from lower up to but excluding upper, until visit
	// returns false. A nil upper means no bound. The arguments of visit are valid only during the call.
	Scan(lower, upper []byte, visit func(key, value []byte) bool)
}

// Writer collects the changes of one checkpoint, in any key order and at most once for each key.
// It copies its arguments. Reader shows none of the changes until the checkpoint is durable.
type Writer interface {
	Set(key, value []byte)
	Delete(key []byte)
	// Patch changes a row of which the caller holds only a part. It is Set with the result of merge for the value of key
	// in the previous checkpoint. merge may run later on any goroutine, and is the same function in all calls.
	Patch(key, patch []byte, merge Merge)
}

// Merge appends to buffer the new value of a row, which it derives from the stored value and from patch. It is a pure function.
type Merge func(buffer, stored, patch []byte) ([]byte, error)

// Table is the third byte of a key, after the slot. Each table belongs to one package.
type Table byte

// The first table of each package, which owns the 15 tables after it as well.
const (
	FirstEconomyTable Table = 0x10
	FirstMarketTable  Table = 0x20
	FirstShardTable   Table = 0x30
	FirstReplicaTable Table = 0x40
)

// ShardSlot is the pseudo-slot of the rows that belong to a shard as a whole and stay with it in a split.
const ShardSlot command.Slot = 0xffff

// AppendPrefix appends the start of every key of table in slot.
func AppendPrefix(key []byte, slot command.Slot, table Table) []byte {
	return append(binary.BigEndian.AppendUint16(key, uint16(slot)), byte(table))
}

// Checkpointer is state that is written to rows incrementally, while it goes on changing. Its methods
// run on the apply queue, between log entries.
type Checkpointer interface {
	// BeginCheckpoint fixes the present state as that of the checkpoint, in about a millisecond at
	// most. Until WriteCheckpoint reports completion, a change to a part that is still unwritten first
	// writes that part to writer.
	BeginCheckpoint(writer Writer)
	// WriteCheckpoint writes for about a millisecond, and reports whether everything is written.
	WriteCheckpoint() (complete bool)
	// EndCheckpoint reports that Reader now shows the checkpoint, so that what it wrote may be evicted.
	EndCheckpoint()
}
