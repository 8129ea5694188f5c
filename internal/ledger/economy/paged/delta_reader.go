package paged

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

// DeltaReader repeats the changes of Store.Delta on trees that equal those in which they began.
type DeltaReader struct {
	store     *Store
	reader    codec.Reader
	sizeBytes int
	// findTree returns the tree with a prefix, whose owner it has marked as modified.
	findTree func(Prefix) Tree
	root     *Root
	high     uint64
}

// change is a decoded change of a delta.
type change struct {
	kind  changeType
	root  *Root
	index int
	key   Key
	// record is set for changeInsert and changeReplace.
	record Record
	// prefetched is the resident block that covered key before the earlier changes, or nil.
	prefetched *block
}

// NewDeltaReader returns a reader of delta.
func (s *Store) NewDeltaReader(delta []byte, findTree func(Prefix) Tree) DeltaReader {
	return DeltaReader{store: s, reader: codec.NewReader(delta), sizeBytes: len(delta), findTree: findTree}
}

// ApplyUntil applies the changes that were recorded until the delta had the length endOffset.
func (d *DeltaReader) ApplyUntil(endOffset int) error {
	for changes := d.decodeChanges(endOffset); len(changes) > 0 && d.reader.Err() == nil; changes = d.decodeChanges(endOffset) {
		d.store.prefetchChanges(changes)
		for index := range changes {
			if err := d.store.applyChange(&changes[index]); err != nil {
				return err
			}
		}
	}
	return d.reader.Err()
}

// decodeChanges returns the next changes before endOffset, in Store.decodedChanges.
func (d *DeltaReader) decodeChanges(endOffset int) []change {
	changes := d.store.decodedChanges[:0]
	for len(changes) < cap(changes) && d.sizeBytes-d.reader.Len() < endOffset && d.reader.Err() == nil {
		switch kind := changeType(d.reader.Byte()); {
		case kind == changeSelect && d.reader.Len() >= len(Prefix{}):
			d.root = d.findTree(Prefix(d.reader.Raw(len(Prefix{})))).Root
		case d.root == nil || !isTreeChange[kind]:
			d.reader.Fail()
		default:
			changes = changes[:len(changes)+1]
			d.readChange(kind, &changes[len(changes)-1])
		}
	}
	return changes
}

func (d *DeltaReader) readChange(kind changeType, decoded *change) {
	if decoded.kind, decoded.root = kind, d.root; kind == changeClearMarks {
		return
	}
	decoded.index = int(min(d.reader.Uint(), PageCapacity+1))
	d.readRecord(&decoded.record)
	if decoded.key = decoded.record.Key; kind == changeReplace {
		d.readRecord(&decoded.record)
	}
}

func (d *DeltaReader) readRecord(record *Record) {
	flags := d.reader.Byte()
	*record, d.high = Record{}, d.high^d.reader.Uint()
	record.readFields(&d.reader, d.high, flags)
}

// prefetchChanges starts to load the slots that changes will write or move into the CPU cache.
func (s *Store) prefetchChanges(changes []change) {
	for index := range changes {
		next := &changes[index]
		if next.prefetched = s.GetTree(next.root).findResidentBlock(next.key); next.prefetched == &next.root.tail {
			s.GetTree(next.root).PrefetchAddresses()
		} else if next.prefetched != nil {
			cpucache.Prefetch(next.prefetched)
		}
	}
	for index := range changes {
		next := &changes[index]
		if next.prefetched == nil || next.kind == changeClearMarks {
			continue
		}
		slots := s.slots.Get(next.prefetched.slots)
		slots, slotCount := slots[max(min(next.index, len(slots))-1, 0):], 2
		if next.kind == changeInsert || next.kind == changeDelete {
			slotCount += len(slots)
		}
		if cpucache.PrefetchCapacity(slots, slotCount); len(next.record.Attributes) > 0 {
			extensions := s.extensions.Get(next.prefetched.extensions)
			cpucache.PrefetchCapacity(extensions[len(extensions):], lengthBytes+len(next.record.Attributes))
		}
	}
}

func (s *Store) applyChange(next *change) error {
	tree := s.GetTree(next.root)
	if next.kind == changeClearMarks {
		tree.ClearMarks()
		return nil
	}
	cursor := tree.findPage(next.key)
	if cursor.index = next.index; !next.matchesSlots(s.slots.Get(cursor.getBlock().slots)) {
		return fmt.Errorf("tree %x: change of type %d at key %x does not match the record at index %d", tree.prefix, next.kind, next.key, next.index)
	}
	switch next.kind {
	case changeInsert:
		cursor.Insert(next.record)
	case changeReplace:
		cursor.Replace(next.record)
	case changeDelete:
		cursor.Delete()
	case changeToggleMark:
		cursor.SetMarked(!cursor.IsMarked())
	default:
		return fmt.Errorf("tree %x: change of type %d does not apply to a record", tree.prefix, next.kind)
	}
	return nil
}

// matchesSlots reports whether the change's key is at its index in slots or, for an insertion, belongs there.
func (c *change) matchesSlots(slots []Slot) bool {
	if c.kind != changeInsert {
		return c.index < len(slots) && slots[c.index].Key == c.key
	}
	return c.index <= len(slots) && (c.index == 0 || slots[c.index-1].Key.isLess(c.key)) &&
		(c.index == len(slots) || c.key.isLess(slots[c.index].Key))
}
