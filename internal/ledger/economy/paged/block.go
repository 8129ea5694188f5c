package paged

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

// PageCapacity is the most records that a page holds. A Tree with no more than this has a single page.
const PageCapacity = 256

const (
	slotBytes = int64(unsafe.Sizeof(Slot{}))
	// A page of more than maxPrefetchSlotCount records is not loaded into the CPU cache as a whole. A search loads it in two
	// stages: the slots of its first prefetchStepCount steps, and the range that those leave.
	maxPrefetchSlotCount = 112
	prefetchStepCount    = 3
	// An extension is its length, the Amount and Version of a wide record, and the attributes.
	lengthBytes = 2
	wideBytes   = 16
	// The bits of Slot.tag. A record is wide if its Amount or Version does not fit its slot.
	markBit     = 1
	wideBit     = 2
	offsetShift = 2
)

// Key orders records by High, then Low.
type Key struct{ High, Low uint64 }

func (k Key) isLess(other Key) bool {
	return k.High < other.High || k.High == other.High && k.Low < other.Low
}

// Record is one entry of a Tree.
type Record struct {
	Key     Key
	Amount  int64
	Version uint64
	Type    uint32
	// Attributes, in a record that a Tree returned, are valid until a tree of the Store changes or evicts.
	Attributes []byte
}

// Slot is the resident form of a Record: half a cache line, with no pointer for the garbage collector to scan.
type Slot struct {
	Key                         Key
	amount, version, recordType uint32
	// tag holds markBit, wideBit, and the offset of the record's extension in block.extensions, or 0 for none.
	tag uint32
}

// block is the content of one page: the records whose keys are from lower up to the next page's lower.
// Its arrays belong to a Store.
type block struct {
	slots slab.Array
	lower Key
	// extensions is append-only, and is compacted into a new array when it is full.
	extensions slab.Array
	// markGeneration is the Root.markGeneration for which the records' mark bits are valid.
	markGeneration uint64
}

// freeArrays releases the memory of a block that is no longer used.
func (b *block) freeArrays(store *Store) {
	store.slots.Free(b.slots)
	store.extensions.Free(b.extensions)
}

func (b *block) getRecordCount() int { return int(b.slots.Length) }

func (b *block) getSizeBytes() int64 {
	return int64(b.slots.Capacity)*slotBytes + int64(b.extensions.Capacity)
}

// prefetchSearch starts to load the slots that the first prefetchStepCount steps of searchSlots may read.
func prefetchSearch(slots []Slot) {
	lows := [1 << prefetchStepCount]int{}
	for step, length := 0, len(slots); step < prefetchStepCount; step, length = step+1, length>>1 {
		for index, low := range lows[:1<<step] {
			cpucache.Prefetch(&slots[low+length>>1].Key)
			lows[1<<step+index] = low + (length+1)>>1
		}
	}
}

// searchSlots returns the index of the first record whose key is at least key. It bisects with arithmetic
// instead of branches, half of which would be mispredicted.
func searchSlots(slots []Slot, key Key) (low int) {
	isCold := len(slots) > maxPrefetchSlotCount
	if isCold {
		prefetchSearch(slots)
	}
	for length := len(slots); length > 0; length >>= 1 {
		if isCold && length == len(slots)>>prefetchStepCount {
			cpucache.PrefetchSlice(slots[low : low+length])
		}
		middle := &slots[low+length>>1].Key
		_, isLess := bits.Sub64(middle.Low, key.Low, 0)
		_, isLess = bits.Sub64(middle.High, key.High, isLess)
		low += (length + 1) >> 1 & -int(isLess)
	}
	return low
}

func (s *Slot) getExtension(extensions []byte) []byte {
	offset := int(s.tag >> offsetShift)
	if offset == 0 {
		return nil
	}
	end := offset + int(binary.LittleEndian.Uint16(extensions[offset-lengthBytes:]))
	return extensions[offset:end:end]
}

// beginExtension appends the length of the slot's new extension, whose bytes the caller appends next.
func (s *Slot) beginExtension(extensions []byte, length int) []byte {
	extensions = binary.LittleEndian.AppendUint16(extensions, uint16(length))
	s.tag = s.tag&(markBit|wideBit) | uint32(len(extensions))<<offsetShift
	return extensions
}

// setFields stores record in the slot, which keeps its mark and loses its extension. It returns the
// length of the extension that record needs.
func (s *Slot) setFields(record *Record) (length int) {
	s.Key, s.amount, s.version, s.recordType = record.Key, uint32(record.Amount), uint32(record.Version), record.Type
	if s.tag &= markBit; uint64(record.Amount)|record.Version > math.MaxUint32 {
		s.tag, length = s.tag|wideBit, wideBytes
	}
	return length + len(record.Attributes)
}

// appendExtension appends the extension of record, whose length setFields returned.
func (s *Slot) appendExtension(extensions []byte, record *Record, length int) []byte {
	if extensions = s.beginExtension(extensions, length); s.tag&wideBit != 0 {
		extensions = codec.AppendFixed64(codec.AppendFixed64(extensions, uint64(record.Amount)), record.Version)
	}
	return append(extensions, record.Attributes...)
}

// copyExtensions gives slots, which are part of the block, copies of their extensions in source.
func (b *block) copyExtensions(store *Store, slots []Slot, source []byte) {
	extensions := store.extensions.Get(b.extensions)
	for index := range slots {
		if extension := slots[index].getExtension(source); extension != nil {
			extensions = append(slots[index].beginExtension(extensions, len(extension)), extension...)
		}
	}
	b.extensions.Length = int32(len(extensions))
}

func measureExtensions(slots []Slot, extensions []byte) (sizeBytes int) {
	for index := range slots {
		if extension := slots[index].getExtension(extensions); extension != nil {
			sizeBytes += lengthBytes + len(extension)
		}
	}
	return sizeBytes
}

// allocateExtensions returns an array for sizeBytes of extensions and a few more.
func (s *Store) allocateExtensions(sizeBytes int) slab.Array {
	if sizeBytes == 0 {
		return slab.Array{}
	}
	return s.extensions.Allocate(sizeBytes + sizeBytes/4)
}

// compactExtensions copies the extensions still in use to a new array with room for extraBytes more.
func (b *block) compactExtensions(store *Store, extraBytes int) {
	slots, previous, source := store.slots.Get(b.slots), b.extensions, store.extensions.Get(b.extensions)
	b.extensions = store.allocateExtensions(measureExtensions(slots, source) + extraBytes)
	b.copyExtensions(store, slots, source)
	store.extensions.Free(previous)
}

func (b *block) readRecord(store *Store, slot *Slot, record *Record) {
	record.Key, record.Amount, record.Version, record.Type = slot.Key, int64(slot.amount), uint64(slot.version), slot.recordType
	if record.Attributes = nil; slot.tag>>offsetShift == 0 {
		return
	}
	extension := slot.getExtension(store.extensions.Get(b.extensions))
	if slot.tag&wideBit != 0 {
		record.Amount, record.Version = int64(binary.LittleEndian.Uint64(extension)), binary.LittleEndian.Uint64(extension[8:])
		extension = extension[wideBytes:]
	}
	record.Attributes = extension
}

// setRecord stores record in slot, which keeps its mark.
func (b *block) setRecord(store *Store, slot *Slot, record *Record) {
	previous := Slot{tag: slot.tag}
	length := slot.setFields(record)
	if length == 0 {
		return
	}
	if (previous.tag|slot.tag)&wideBit == 0 && bytes.Equal(previous.getExtension(store.extensions.Get(b.extensions)), record.Attributes) {
		slot.tag = previous.tag
		return
	}
	if int(b.extensions.Capacity-b.extensions.Length) < lengthBytes+length {
		b.compactExtensions(store, lengthBytes+length)
	}
	b.extensions.Length = int32(len(slot.appendExtension(store.extensions.Get(b.extensions), record, length)))
}

// resize gives the block room for recordCount records and a few more.
func (b *block) resize(store *Store, recordCount int) {
	slots := store.slots.Allocate(min(recordCount+recordCount/32+2, PageCapacity))
	slots.Length = b.slots.Length
	copy(store.slots.Get(slots), store.slots.Get(b.slots))
	store.slots.Free(b.slots)
	b.slots = slots
}

func (b *block) insert(store *Store, index int, record *Record) {
	if recordCount := b.getRecordCount(); b.slots.Length == b.slots.Capacity {
		// Appending to a later page of a tree is usually part of a bulk insertion, which fills it.
		if index == recordCount && b.lower != (Key{}) {
			recordCount += recordCount/2 + 8
		}
		b.resize(store, recordCount)
	}
	b.slots.Length++
	slots := store.slots.Get(b.slots)
	copy(slots[index+1:], slots[index:])
	slots[index].tag = 0
	b.setRecord(store, &slots[index], record)
}

func (b *block) remove(store *Store, index int) {
	slots := store.slots.Get(b.slots)
	copy(slots[index:], slots[index+1:])
	if b.slots.Length--; b.slots.Capacity > 2*b.slots.Length+16 {
		b.resize(store, b.getRecordCount())
	}
}

// reserve gives an empty block room for recordCount records with extensionBytes of extensions.
func (b *block) reserve(store *Store, recordCount, extensionBytes int) {
	b.resize(store, recordCount)
	b.extensions = store.allocateExtensions(extensionBytes)
}

// appendSlots appends copies of slots, which belong to source, sort after those of b, and fit its arrays.
func (b *block) appendSlots(store *Store, source *block, slots []Slot) {
	start := b.getRecordCount()
	b.slots.Length += int32(len(slots))
	added := store.slots.Get(b.slots)[start:]
	copy(added, slots)
	b.copyExtensions(store, added, store.extensions.Get(source.extensions))
}

// copyRange returns a block that starts at lower and holds copies of slots, which belong to b.
func (b *block) copyRange(store *Store, lower Key, slots []Slot) block {
	result := block{lower: lower, markGeneration: b.markGeneration}
	result.reserve(store, len(slots), measureExtensions(slots, store.extensions.Get(b.extensions)))
	result.appendSlots(store, b, slots)
	return result
}

// refreshMarks clears the marks of generations before that of the tree, in the cursor's page.
func (c Cursor) refreshMarks() {
	b := c.getBlock()
	if b.markGeneration == c.tree.markGeneration {
		return
	}
	b.markGeneration = c.tree.markGeneration
	slots, sum := c.tree.store.slots.Get(b.slots), c.getChecksum()
	for index := range slots {
		*sum -= hashMark(&slots[index])
		slots[index].tag &^= markBit
	}
}
