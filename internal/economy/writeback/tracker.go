// Package writeback tracks which resident rows differ from the stored checkpoint, and writes them
// incrementally while they go on changing.
package writeback

import "github.com/dovetailforge/meridian/internal/rows"

const (
	// stepBudgetBytes is what one call of WriteCheckpoint encodes: about a millisecond of work.
	stepBudgetBytes = 192 << 10
	// rowOverheadBytes charges a step for the cache misses of visiting a row.
	rowOverheadBytes = 64
	// warmDistance is the number of rows by which each stage of warmRows precedes the next.
	warmDistance = 2
)

// Row is resident state that is stored under one key. Memory holds what a row refers to without a pointer.
type Row[Memory any] interface {
	// AppendKey appends the row's key to buffer.
	AppendKey(buffer []byte) []byte
	// AppendValue appends the row's value to buffer. Appending nothing deletes the stored row.
	AppendValue(buffer []byte, memory Memory) []byte
}

// Warmer is a Row whose value is partly outside it.
type Warmer[Memory any] interface {
	// WarmValue starts to load what AppendValue reads into the CPU cache. Its stages, from 0 to
	// WarmStageCount - 1, each follow one reference.
	WarmValue(stage int, memory Memory)
}

// WarmStageCount is the number of stages of Warmer.WarmValue.
const WarmStageCount = 2

// State is the Tracker's record of one row, kept inside the row. The zero value is a clean row.
type State struct {
	// generation is that of the latest modification.
	generation  uint32
	isUnwritten bool
}

type dirtyRow[Memory any] struct {
	state *State
	row   Row[Memory]
}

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
	dirty             []dirtyRow[Memory]
	// closed lists the rows of the checkpoint in progress; those before closedOffset are written.
	closed       []dirtyRow[Memory]
	closedOffset int
	writer       rows.Writer
	key, value   []byte

	dirtyBytes, checkpointBytes int64
}

// NewTracker returns a Tracker with no dirty row.
func NewTracker[Memory any](memory Memory) *Tracker[Memory] {
	return &Tracker[Memory]{memory: memory, generation: 1}
}

// IsModified reports whether Modify was called for state since the last BeginCheckpoint.
func (t *Tracker[Memory]) IsModified(state *State) bool { return state.generation == t.generation }

// IsClean reports whether the stored row equals the resident one, which may then be evicted.
func (t *Tracker[Memory]) IsClean(state *State) bool { return state.generation <= t.durableGeneration }

// Modify must be called before row changes. sizeBytes is the memory that row occupies.
func (t *Tracker[Memory]) Modify(state *State, row Row[Memory], sizeBytes int64) {
	if t.IsModified(state) {
		return
	}
	if state.isUnwritten {
		t.writeRow(row)
	}
	state.generation, state.isUnwritten = t.generation, true
	t.dirty = append(t.dirty, dirtyRow[Memory]{state, row})
	t.dirtyBytes += sizeBytes
}

// AddDirtyBytes records that a modified row grew by deltaBytes, which may be negative.
func (t *Tracker[Memory]) AddDirtyBytes(deltaBytes int64) { t.dirtyBytes += deltaBytes }

// DirtyBytes returns the memory of the rows modified since the last BeginCheckpoint.
func (t *Tracker[Memory]) DirtyBytes() int64 { return t.dirtyBytes }

// CheckpointBytes returns the memory of the rows of the checkpoint in progress.
func (t *Tracker[Memory]) CheckpointBytes() int64 { return t.checkpointBytes }

// BeginCheckpoint implements rows.Checkpointer.
func (t *Tracker[Memory]) BeginCheckpoint(writer rows.Writer) {
	if t.writer != nil {
		panic("writeback: BeginCheckpoint before the previous EndCheckpoint")
	}
	t.writer = writer
	t.generation++
	t.dirty, t.closed, t.closedOffset = t.closed[:0], t.dirty, 0
	t.dirtyBytes, t.checkpointBytes = 0, t.dirtyBytes
}

// WriteCheckpoint implements rows.Checkpointer.
func (t *Tracker[Memory]) WriteCheckpoint() (complete bool) {
	for budgetBytes := stepBudgetBytes; budgetBytes > 0 && t.closedOffset < len(t.closed); t.closedOffset++ {
		t.warmRows()
		entry := t.closed[t.closedOffset]
		t.closed[t.closedOffset] = dirtyRow[Memory]{}
		budgetBytes -= rowOverheadBytes
		if !t.IsModified(entry.state) {
			entry.state.isUnwritten = false
			budgetBytes -= t.writeRow(entry.row)
		}
	}
	return t.closedOffset == len(t.closed)
}

func (t *Tracker[Memory]) warmRows() {
	for stage := range WarmStageCount {
		if index := t.closedOffset + (WarmStageCount-stage)*warmDistance; index < len(t.closed) {
			if warmer, isWarmer := t.closed[index].row.(Warmer[Memory]); isWarmer {
				warmer.WarmValue(stage, t.memory)
			}
		}
	}
}

// EndCheckpoint implements rows.Checkpointer.
func (t *Tracker[Memory]) EndCheckpoint() {
	if t.closedOffset < len(t.closed) {
		panic("writeback: EndCheckpoint before WriteCheckpoint reported completion")
	}
	t.writer, t.durableGeneration, t.checkpointBytes = nil, t.generation-1, 0
}

func (t *Tracker[Memory]) writeRow(row Row[Memory]) (valueBytes int) {
	t.key, t.value = row.AppendKey(t.key[:0]), row.AppendValue(t.value[:0], t.memory)
	if len(t.value) == 0 {
		t.writer.Delete(t.key)
	} else {
		t.writer.Set(t.key, t.value)
	}
	return len(t.value)
}
