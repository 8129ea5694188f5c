package paged

import "github.com/dovetailforge/meridian/internal/base/codec"

// changeType starts each change in a delta.
type changeType byte

const (
	// changeSelect holds the Prefix of the tree that the next changes apply to.
	changeSelect     changeType = 1
	changeClearMarks changeType = 2
	// changeInsert holds an index in a page, and the new record.
	changeInsert changeType = 3
	// The other changes hold the index and the key of their record. changeReplace then holds the new record.
	changeReplace    changeType = 4
	changeDelete     changeType = 5
	changeToggleMark changeType = 6
)

// isTreeChange marks the types that change the selected tree.
var isTreeChange = [256]bool{changeClearMarks: true, changeInsert: true, changeReplace: true, changeDelete: true, changeToggleMark: true}

// deltaRecorder encodes every change of a Store's trees, so that another replica can repeat them.
type deltaRecorder struct {
	isRecording bool
	encoded     []byte
	// prefix and high are those of the previous change.
	prefix Prefix
	high   uint64
}

// ResetDelta forgets the recorded changes, and starts or stops recording.
func (s *Store) ResetDelta(isRecording bool) {
	s.delta = deltaRecorder{isRecording: isRecording, encoded: s.delta.encoded[:0]}
}

// Delta returns the changes since ResetDelta, for a DeltaReader.
func (s *Store) Delta() []byte { return s.delta.encoded }

// recordChange records a change at the cursor. record is nil unless the change holds one.
func (c Cursor) recordChange(kind changeType, record *Record) {
	r := &c.tree.store.delta
	if !r.isRecording {
		return
	}
	encoded := r.encoded
	if prefix := c.tree.prefix; prefix != r.prefix || len(encoded) == 0 {
		encoded, r.prefix = append(append(encoded, byte(changeSelect)), prefix[:]...), prefix
	}
	if encoded = append(encoded, byte(kind)); kind >= changeInsert {
		encoded = codec.AppendUint(encoded, uint64(c.index))
	}
	if kind > changeInsert {
		key := c.Key()
		encoded, r.high = appendRecord(encoded, &Record{Key: key, Amount: 1, Version: 1}, key.High^r.high, 0), key.High
	}
	if record != nil {
		encoded, r.high = appendRecord(encoded, record, record.Key.High^r.high, 0), record.Key.High
	}
	r.encoded = encoded
}
