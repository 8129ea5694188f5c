package paged

import (
	"bytes"
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

// PageCapacity is the most records that a page holds. A Tree with no more than this has a single page.
const PageCapacity = 256

const (
	slotBytes = int64(unsafe.Sizeof(Slot{}))
	// maxMovedSlotCount keeps a copy below 2 KiB. From that size Go uses a string instruction on x86, which is
	// slow if the target overlaps the source within a cache line.
	maxMovedSlotCount = 63
	// An extension is its length, the hash of its record, the Amount and Version of a wide record, and the attributes.
	lengthBytes = 2
	hashBytes   = 4
	wideBytes   = 16
	// A compaction leaves room for spareExtensionCount extensions like the new one, but not over maxSpareExtensionBytes beyond it.
	spareExtensionCount    = 4
	maxSpareExtensionBytes = 192
	// The bits of Slot.tag. A record is wide if its Amount or Version does not fit its slot.
	markBit      = 1
	wideBit      = 2
	extensionBit = 4
	payloadShift = 3
	parityShift  = 24
	payloadMask  = 1<<parityShift - 1<<payloadShift
	// maxExtensionBytes is the length up to which block.extensions is used. It allows 8 KiB of attributes for each record of a page.
	maxExtensionBytes = payloadMask >> payloadShift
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
	// tag holds markBit, wideBit, extensionBit, a payload and the parity byte. The payload is the offset of the record's
	// extension in block.extensions, or without one the low bits of the record's hash.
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

func (s *Slot) hasExtension() bool { return s.tag&extensionBit != 0 }

func (s *Slot) getExtension(extensions []byte) []byte {
	if !s.hasExtension() {
		return nil
	}
	offset := int(s.tag & payloadMask >> payloadShift)
	end := offset + int(binary.LittleEndian.Uint16(extensions[offset-lengthBytes:]))
	return extensions[offset:end:end]
}

// beginExtension appends the length of the slot's new extension, whose bytes the caller appends next.
func (s *Slot) beginExtension(extensions []byte, length int) []byte {
	extensions = binary.LittleEndian.AppendUint16(extensions, uint16(length))
	s.flipTagBits(s.tag&(extensionBit|payloadMask) ^ (extensionBit | uint32(len(extensions))<<payloadShift))
	return extensions
}

// setFields stores record in the slot, which keeps its mark and loses its extension and its checks. It returns the
// length of the extension that record needs.
func (s *Slot) setFields(record *Record) (length int) {
	s.Key, s.amount, s.version, s.recordType = record.Key, uint32(record.Amount), uint32(record.Version), record.Type
	if s.tag &= markBit; uint64(record.Amount)|record.Version > math.MaxUint32 {
		s.tag, length = s.tag|wideBit, wideBytes
	}
	if length += len(record.Attributes); length == 0 {
		return 0
	}
	return hashBytes + length
}

// appendExtension appends the extension of record, whose length setFields returned. seal fills in its hash.
func (s *Slot) appendExtension(extensions []byte, record *Record, length int) []byte {
	if extensions = binary.LittleEndian.AppendUint32(s.beginExtension(extensions, length), 0); s.tag&wideBit != 0 {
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

// readFields returns the fields of the record in slot other than its key and its type.
func (b *block) readFields(store *Store, slot *Slot) (amount int64, version uint64, attributes []byte) {
	if !slot.hasExtension() {
		return int64(slot.amount), uint64(slot.version), nil
	}
	return b.readExtendedFields(store, slot)
}

func (b *block) readExtendedFields(store *Store, slot *Slot) (amount int64, version uint64, attributes []byte) {
	extension := slot.getExtension(store.extensions.Get(b.extensions))[hashBytes:]
	if slot.tag&wideBit == 0 {
		return int64(slot.amount), uint64(slot.version), extension
	}
	return int64(binary.LittleEndian.Uint64(extension)), binary.LittleEndian.Uint64(extension[8:]), extension[wideBytes:]
}

func (b *block) readRecord(store *Store, slot *Slot, record *Record) {
	record.Key, record.Type = slot.Key, slot.recordType
	record.Amount, record.Version, record.Attributes = b.readFields(store, slot)
}

// setRecord stores record in slot, which keeps its mark, and returns the part of the checksum that the slot then adds.
func (b *block) setRecord(store *Store, slot *Slot, record *Record) checksum {
	previousTag := slot.tag
	length := slot.setFields(record)
	// setExtension may move the attributes that record refers to.
	fields := hashFields(record.Amount, record.Version, record.Attributes)
	if length == 0 {
		return slot.seal(nil, fields)
	}
	b.setExtension(store, slot, previousTag, record, length)
	return slot.seal(store.extensions.Get(b.extensions), fields)
}

// setExtension gives slot, which had previousTag, the extension of record, whose length setFields returned.
func (b *block) setExtension(store *Store, slot *Slot, previousTag uint32, record *Record, length int) {
	previous := Slot{tag: previousTag}
	if (previous.tag|slot.tag)&wideBit == 0 && previous.hasExtension() &&
		bytes.Equal(previous.getExtension(store.extensions.Get(b.extensions))[hashBytes:], record.Attributes) {
		slot.tag = previous.tag
		return
	}
	if capacity := b.extensions.Capacity; int(min(capacity, maxExtensionBytes)-b.extensions.Length) < lengthBytes+length {
		b.compactExtensions(store, min(spareExtensionCount*(lengthBytes+length), lengthBytes+length+maxSpareExtensionBytes))
		store.addModifiedBytes(int64(b.extensions.Capacity - capacity))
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

// resizeModified is resize for a block whose memory the store has counted.
func (b *block) resizeModified(store *Store, recordCount int) {
	capacity := b.slots.Capacity
	b.resize(store, recordCount)
	store.addModifiedBytes(int64(b.slots.Capacity-capacity) * slotBytes)
}

// insertSlot returns a new slot at index, whose fields are unspecified.
func (b *block) insertSlot(store *Store, index int) *Slot {
	if recordCount := b.getRecordCount(); b.slots.Length == b.slots.Capacity {
		// Appending to a later page of a tree is usually part of a bulk insertion, which fills it.
		if index == recordCount && b.lower != (Key{}) {
			recordCount += recordCount/2 + 8
		}
		b.resizeModified(store, recordCount)
	}
	b.slots.Length++
	moved := store.slots.Get(b.slots)[index:]
	if len(moved) > 1 {
		copy(moved[1:], moved)
	}
	return &moved[0]
}

// removeSlot deletes the record at index, and returns the part of the checksum that it added.
func (b *block) removeSlot(store *Store, index int) (sum checksum, hadMarkBit bool) {
	moved := store.slots.Get(b.slots)[index:]
	sum, hadMarkBit = b.hashSlot(store, &moved[0]), moved[0].tag&markBit != 0
	for ; len(moved) > maxMovedSlotCount; moved = moved[maxMovedSlotCount:] {
		copy(moved[:maxMovedSlotCount], moved[1:])
	}
	copy(moved, moved[1:])
	if b.slots.Length--; b.slots.Capacity > 2*b.slots.Length+16 {
		b.resizeModified(store, b.getRecordCount())
	}
	return sum, hadMarkBit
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
		slots[index].flipTagBits(slots[index].tag & markBit)
	}
}
