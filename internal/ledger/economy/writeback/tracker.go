// Package writeback tracks which resident rows differ from the stored checkpoint, and writes them
// incrementally while they go on changing.
package writeback

import (
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const (
	// stepBudgetBytes is what one call of WriteCheckpoint encodes: about a millisecond of work.
	stepBudgetBytes = 192 << 10
	// rowOverheadBytes charges a step for the cache misses of visiting a row.
	rowOverheadBytes = 64
	// prefetchDistance is the number of rows by which each stage of Table.PrefetchRow precedes the next.
	prefetchDistance = 2
)

// Row is resident state that is stored under one key. Memory holds what a row refers to without a pointer.
type Row[Memory any] interface {
	// AppendKey appends the row's key to buffer.
	AppendKey(buffer []byte) []byte
	// AppendValue appends the row's value to buffer. Appending nothing deletes the stored row.
	AppendValue(buffer []byte, memory Memory) []byte
}

// PartialRow is a Row of which only a part may be resident.
type PartialRow[Memory any] interface {
	// AppendPatch is AppendValue if it returns a nil merge. Otherwise it appends the argument of rows.Writer.Patch.
	AppendPatch(buffer []byte, memory Memory) (_ []byte, merge rows.Merge)
}

// Table holds rows that are so many that the garbage collector should not see a pointer to each.
type Table[Memory any] interface {
	// GetRow returns the row at address, and its State.
	GetRow(address slab.Address) (*State, Row[Memory])
	// PrefetchRow starts to load what the row's AppendValue reads into the CPU cache. Its stages, from 0 to
	// PrefetchStageCount - 1, each follow one reference.
	PrefetchRow(address slab.Address, stage int)
	// SealRow passes the hash of the row at address, which is a Hasher, to State.Seal, and returns it.
	SealRow(address slab.Address) uint64
}

// PrefetchStageCount is the number of stages of Table.PrefetchRow.
const PrefetchStageCount = 2

// State is the Tracker's record of one row, kept inside the row. The zero value is a clean row.
type State struct {
	// generation is that of the latest modification.
	generation uint32
	// checksum is part of the row's hash, unless isOpen: see SealRows.
	checksum            uint16
	isOpen, isUnwritten bool
}

type dirtyRow[Memory any] struct {
	state *State
	row   Row[Memory]
}

// dirtyList holds the rows of one generation. addresses are those in the Table.
type dirtyList[Memory any] struct {
	rows      []dirtyRow[Memory]
	addresses []slab.Address
}

func (l *dirtyList[Memory]) getLength() int { return len(l.addresses) + len(l.rows) }

// Tracker implements rows.Checkpointer with copy-on-write at row granularity.
//
// Modifications belong to a generation, and BeginCheckpoint closes the current one in O(1). The
// checkpoint holds each row of the closed generation as it was at that instant: either WriteCheckpoint
// reaches the row first, or Modify writes it just before its next change. So a row is encoded once per
// checkpoint and is never copied in memory. It stays dirty, and must stay resident, until EndCheckpoint.
type Tracker[Memory any] struct {
	memory            Memory
	generation        uint32
	durableGeneration uint32
	table             Table[Memory]
	dirty             dirtyList[Memory]
	// open lists the rows that were modified since the last SealRows.
	open dirtyList[Memory]
	// closed lists the rows of the checkpoint in progress; closedOffset of them are written, the Table's first.
	closed       dirtyList[Memory]
	closedOffset int
	writer       rows.Writer
	key, value   []byte

	dirtyBytes, checkpointBytes, addedBytes int64
}

// NewTracker returns a Tracker with no dirty row.
func NewTracker[Memory any](memory Memory) *Tracker[Memory] {
	return &Tracker[Memory]{memory: memory, generation: 1}
}

// SetTable sets the Table of ModifyTableRow.
func (t *Tracker[Memory]) SetTable(table Table[Memory]) { t.table = table }

// IsModified reports whether Modify was called for state since the last BeginCheckpoint.
func (t *Tracker[Memory]) IsModified(state *State) bool { return state.generation == t.generation }

// IsClean reports whether the stored row equals the resident one, which may then be evicted.
func (t *Tracker[Memory]) IsClean(state *State) bool { return state.generation <= t.durableGeneration }

// Modify must be called before row changes. sizeBytes is the memory that row occupies.
func (t *Tracker[Memory]) Modify(state *State, row Row[Memory], sizeBytes int64) {
	if state.isOpen {
		return
	}
	state.isOpen, t.open.rows = true, append(t.open.rows, dirtyRow[Memory]{state, row})
	if !t.IsModified(state) {
		t.markModified(state, row, sizeBytes)
		t.dirty.rows = append(t.dirty.rows, dirtyRow[Memory]{state, row})
	}
}

// ModifyTableRow is Modify for the row at address in the Table, which has state and is not open.
func (t *Tracker[Memory]) ModifyTableRow(state *State, address slab.Address, sizeBytes int64) {
	state.isOpen, t.open.addresses = true, append(t.open.addresses, address)
	if !t.IsModified(state) {
		_, row := t.table.GetRow(address)
		t.markModified(state, row, sizeBytes)
		t.dirty.addresses = append(t.dirty.addresses, address)
	}
}

func (t *Tracker[Memory]) markModified(state *State, row Row[Memory], sizeBytes int64) {
	if state.isUnwritten {
		t.writeRow(state, row)
	}
	if state.generation == 0 || state.generation+1 < t.generation {
		t.addedBytes += sizeBytes
	}
	state.generation, state.isUnwritten = t.generation, true
	t.dirtyBytes += sizeBytes
}

// AddDirtyBytes records that a modified row grew by deltaBytes, which may be negative.
func (t *Tracker[Memory]) AddDirtyBytes(deltaBytes int64) {
	t.dirtyBytes += deltaBytes
	t.addedBytes += deltaBytes
}

// CountAddedBytes returns the sum of all changes of DirtyBytes, without the rows that were also modified in the generation before.
func (t *Tracker[Memory]) CountAddedBytes() int64 { return t.addedBytes }

// DirtyBytes returns the memory of the rows modified since the last BeginCheckpoint.
func (t *Tracker[Memory]) DirtyBytes() int64 { return t.dirtyBytes }

// CheckpointBytes returns the memory of the rows of the checkpoint in progress.
func (t *Tracker[Memory]) CheckpointBytes() int64 { return t.checkpointBytes }

// BeginCheckpoint implements rows.Checkpointer.
func (t *Tracker[Memory]) BeginCheckpoint(writer rows.Writer) {
	if t.writer != nil {
		panic("writeback: BeginCheckpoint before the previous EndCheckpoint")
	}
	t.SealRows()
	t.writer = writer
	t.generation++
	t.dirty, t.closed, t.closedOffset = dirtyList[Memory]{t.closed.rows[:0], t.closed.addresses[:0]}, t.dirty, 0
	t.dirtyBytes, t.checkpointBytes = 0, t.dirtyBytes
}

// WriteCheckpoint implements rows.Checkpointer.
func (t *Tracker[Memory]) WriteCheckpoint() (complete bool) {
	for budgetBytes := stepBudgetBytes; budgetBytes > 0 && t.closedOffset < t.closed.getLength(); t.closedOffset++ {
		budgetBytes -= rowOverheadBytes
		if state, row := t.takeClosedRow(); !t.IsModified(state) {
			state.isUnwritten = false
			budgetBytes -= t.writeRow(state, row)
		}
	}
	return t.closedOffset == t.closed.getLength()
}

// takeClosedRow returns the row at closedOffset.
func (t *Tracker[Memory]) takeClosedRow() (*State, Row[Memory]) {
	addresses := t.closed.addresses
	if index := t.closedOffset - len(addresses); index >= 0 {
		entry := t.closed.rows[index]
		t.closed.rows[index] = dirtyRow[Memory]{}
		return entry.state, entry.row
	}
	for stage := range PrefetchStageCount {
		if index := t.closedOffset + (PrefetchStageCount-stage)*prefetchDistance; index < len(addresses) {
			t.table.PrefetchRow(addresses[index], stage)
		}
	}
	return t.table.GetRow(addresses[t.closedOffset])
}

// EndCheckpoint implements rows.Checkpointer.
func (t *Tracker[Memory]) EndCheckpoint() {
	if t.closedOffset < t.closed.getLength() {
		panic("writeback: EndCheckpoint before WriteCheckpoint reported completion")
	}
	t.writer, t.durableGeneration, t.checkpointBytes = nil, t.generation-1, 0
}

func (t *Tracker[Memory]) writeRow(state *State, row Row[Memory]) (valueBytes int) {
	t.verifyRow(state, row)
	var merge rows.Merge
	if partial, isPartial := row.(PartialRow[Memory]); isPartial {
		t.value, merge = partial.AppendPatch(t.value[:0], t.memory)
	} else {
		t.value = row.AppendValue(t.value[:0], t.memory)
	}
	switch t.key = row.AppendKey(t.key[:0]); {
	case merge != nil:
		t.writer.Patch(t.key, t.value, merge)
	case len(t.value) == 0:
		t.writer.Delete(t.key)
	default:
		t.writer.Set(t.key, t.value)
	}
	return len(t.value)
}
