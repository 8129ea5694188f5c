// Package writeback tracks which resident rows differ from the stored checkpoint, and writes them
// incrementally while they go on changing.
package writeback

import "github.com/dovetailforge/meridian/internal/rows"

const (
	// stepBudgetBytes is what one call of WriteCheckpoint encodes: about a millisecond of work.
	stepBudgetBytes = 192 << 10
	// rowOverheadBytes charges a step for the cache misses of visiting a row.
	rowOverheadBytes = 64
)

// Row is resident state that is stored under one key.
type Row interface {
	// AppendKey appends the row's key to buffer.
	AppendKey(buffer []byte) []byte
	// AppendValue appends the row's value to buffer. Appending nothing deletes the stored row.
	AppendValue(buffer []byte) []byte
}

// State is the Tracker's record of one row, kept inside the row. The zero value is a clean row.
type State struct {
	// generation is that of the latest modification.
	generation  uint32
	isUnwritten bool
}

type dirtyRow struct {
	state *State
	row   Row
}

// Tracker implements rows.Checkpointer with copy-on-write at row granularity.
//
// Modifications belong to a generation, and BeginCheckpoint closes the current one in O(1). The
// checkpoint holds each row of the closed generation as it was at that instant: either WriteCheckpoint
// reaches the row first, or Modify writes it just before its next change. So a row is encoded once per
// checkpoint and is never copied in memory. It stays dirty, and must stay resident, until EndCheckpoint.
type Tracker struct {
	generation        uint32
	durableGeneration uint32
	dirty             []dirtyRow
	// closed lists the rows of the checkpoint in progress; those before closedOffset are written.
	closed       []dirtyRow
	closedOffset int
	writer       rows.Writer
	key, value   []byte

	dirtyBytes, checkpointBytes int64
}

// NewTracker returns a Tracker with no dirty row.
func NewTracker() *Tracker { return &Tracker{generation: 1} }

// IsModified reports whether Modify was called for state since the last BeginCheckpoint.
func (t *Tracker) IsModified(state *State) bool { return state.generation == t.generation }

// IsClean reports whether the stored row equals the resident one, which may then be evicted.
func (t *Tracker) IsClean(state *State) bool { return state.generation <= t.durableGeneration }

// Modify must be called before row changes. sizeBytes is the memory that row occupies.
func (t *Tracker) Modify(state *State, row Row, sizeBytes int64) {
	if t.IsModified(state) {
		return
	}
	if state.isUnwritten {
		t.writeRow(row)
	}
	state.generation, state.isUnwritten = t.generation, true
	t.dirty = append(t.dirty, dirtyRow{state, row})
	t.dirtyBytes += sizeBytes
}

// AddDirtyBytes records that a modified row grew by deltaBytes, which may be negative.
func (t *Tracker) AddDirtyBytes(deltaBytes int64) { t.dirtyBytes += deltaBytes }

// DirtyBytes returns the memory of the rows modified since the last BeginCheckpoint.
func (t *Tracker) DirtyBytes() int64 { return t.dirtyBytes }

// CheckpointBytes returns the memory of the rows of the checkpoint in progress.
func (t *Tracker) CheckpointBytes() int64 { return t.checkpointBytes }

// BeginCheckpoint implements rows.Checkpointer.
func (t *Tracker) BeginCheckpoint(writer rows.Writer) {
	if t.writer != nil {
		panic("writeback: BeginCheckpoint before the previous EndCheckpoint")
	}
	t.writer = writer
	t.generation++
	t.dirty, t.closed, t.closedOffset = t.closed[:0], t.dirty, 0
	t.dirtyBytes, t.checkpointBytes = 0, t.dirtyBytes
}

// WriteCheckpoint implements rows.Checkpointer.
func (t *Tracker) WriteCheckpoint() (complete bool) {
	for budgetBytes := stepBudgetBytes; budgetBytes > 0 && t.closedOffset < len(t.closed); t.closedOffset++ {
		entry := t.closed[t.closedOffset]
		t.closed[t.closedOffset] = dirtyRow{}
		budgetBytes -= rowOverheadBytes
		if !t.IsModified(entry.state) {
			entry.state.isUnwritten = false
			budgetBytes -= t.writeRow(entry.row)
		}
	}
	return t.closedOffset == len(t.closed)
}

// EndCheckpoint implements rows.Checkpointer.
func (t *Tracker) EndCheckpoint() {
	if t.closedOffset < len(t.closed) {
		panic("writeback: EndCheckpoint before WriteCheckpoint reported completion")
	}
	t.writer, t.durableGeneration, t.checkpointBytes = nil, t.generation-1, 0
}

func (t *Tracker) writeRow(row Row) (valueBytes int) {
	t.key, t.value = row.AppendKey(t.key[:0]), row.AppendValue(t.value[:0])
	if len(t.value) == 0 {
		t.writer.Delete(t.key)
	} else {
		t.writer.Set(t.key, t.value)
	}
	return len(t.value)
}
