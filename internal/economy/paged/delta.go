package paged

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/codec"
)

// changeType starts each change in a delta.
type changeType byte

const (
	// changeSelect holds the Prefix of the tree that the next changes apply to.
	changeSelect changeType = iota + 1
	changeClearMarks
	// changeInsert holds the new record.
	changeInsert
	// The other changes hold the key of their record. changeReplace then holds the new record.
	changeReplace
	changeDelete
	changeToggleMark
)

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

// recordChange records a change at key. record is nil unless the change holds one.
func (t Tree) recordChange(kind changeType, key Key, record *Record) {
	r := &t.store.delta
	if !r.isRecording {
		return
	}
	encoded := r.encoded
	if t.prefix != r.prefix || len(encoded) == 0 {
		encoded, r.prefix = append(append(encoded, byte(changeSelect)), t.prefix[:]...), t.prefix
	}
	if encoded = append(encoded, byte(kind)); kind > changeInsert {
		encoded, r.high = appendRecord(encoded, &Record{Key: key, Amount: 1, Version: 1}, key.High^r.high, 0), key.High
	}
	if record != nil {
		encoded, r.high = appendRecord(encoded, record, record.Key.High^r.high, 0), record.Key.High
	}
	r.encoded = encoded
}

// DeltaReader repeats the changes of Store.Delta on trees that equal those in which they began.
type DeltaReader struct {
	reader    codec.Reader
	sizeBytes int
	// findTree returns the tree with a prefix, whose owner it has marked as modified.
	findTree func(Prefix) Tree
	tree     Tree
	high     uint64
}

// NewDeltaReader returns a reader of delta.
func NewDeltaReader(delta []byte, findTree func(Prefix) Tree) DeltaReader {
	return DeltaReader{reader: codec.NewReader(delta), sizeBytes: len(delta), findTree: findTree}
}

// ApplyUntil applies the changes that were recorded until the delta had the length endOffset.
func (d *DeltaReader) ApplyUntil(endOffset int) error {
	for d.sizeBytes-d.reader.Len() < endOffset && d.reader.Err() == nil {
		switch kind := changeType(d.reader.Byte()); {
		case kind == changeSelect && d.reader.Len() >= len(Prefix{}):
			d.tree = d.findTree(Prefix(d.reader.Raw(len(Prefix{}))))
		case d.tree.Root == nil || kind <= changeSelect || kind > changeToggleMark:
			d.reader.Fail()
		case kind == changeClearMarks:
			d.tree.ClearMarks()
		default:
			if err := d.applyRecordChange(kind); err != nil {
				return err
			}
		}
	}
	return d.reader.Err()
}

func (d *DeltaReader) readRecord(record *Record) {
	flags := d.reader.Byte()
	*record, d.high = Record{}, d.high^d.reader.Uint()
	record.readFields(&d.reader, d.high, flags)
}

func (d *DeltaReader) applyRecordChange(kind changeType) error {
	var record Record
	d.readRecord(&record)
	cursor, hasRecord := d.tree.Seek(record.Key)
	if isPresent := hasRecord && cursor.Key() == record.Key; isPresent == (kind == changeInsert) {
		return fmt.Errorf("tree %x: change of type %d at key %x, whose presence is %t", d.tree.prefix, kind, record.Key, isPresent)
	}
	switch kind {
	case changeInsert:
		cursor.Insert(record)
	case changeReplace:
		d.readRecord(&record)
		cursor.Replace(record)
	case changeDelete:
		cursor.Delete()
	case changeToggleMark:
		cursor.SetMarked(!cursor.IsMarked())
	}
	return nil
}
