package paged

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/economy/slab"
)

// PageCapacity is the most records that a page holds. A Tree with no more than this has a single page.
const PageCapacity = 256

const (
	slotBytes = int64(unsafe.Sizeof(Slot{}))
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
type block struct {
	slots []Slot
	lower Key
	// markGeneration is the Tree.markGeneration for which the records' mark bits are valid.
	markGeneration uint64
	// extensions is append-only, and is compacted into a new array when it is full.
	extensions []byte
	// store allocates slots and extensions, from these slabs. It is nil in a tree that is not attached.
	store                     *Store
	slotsSlab, extensionsSlab slab.ID
}

// freeArrays releases the memory of a block that is no longer used.
func (b *block) freeArrays() {
	b.store.getSlotAllocator().Free(b.slots, b.slotsSlab)
	b.store.getExtensionAllocator().Free(b.extensions, b.extensionsSlab)
}

func (b *block) getSizeBytes() int64 { return int64(cap(b.slots))*slotBytes + int64(cap(b.extensions)) }

// search returns the index of the first record whose key is at least key. It bisects with arithmetic
// instead of branches, half of which would be mispredicted.
func (b *block) search(key Key) int {
	slots, low := b.slots, 0
	for length := len(slots); length > 0; length >>= 1 {
		middle := &slots[low+length>>1].Key
		_, isLess := bits.Sub64(middle.Low, key.Low, 0)
		_, isLess = bits.Sub64(middle.High, key.High, isLess)
		low += (length + 1) >> 1 & -int(isLess)
	}
	return low
}

func getExtension(extensions []byte, slot *Slot) []byte {
	offset := int(slot.tag >> offsetShift)
	if offset == 0 {
		return nil
	}
	end := offset + int(binary.LittleEndian.Uint16(extensions[offset-lengthBytes:]))
	return extensions[offset:end:end]
}

// setExtension gives slot the concatenation of prefix and suffix as its extension.
func (b *block) setExtension(slot *Slot, prefix, suffix []byte) {
	slot.tag &= markBit | wideBit
	length := len(prefix) + len(suffix)
	if length == 0 {
		return
	}
	if cap(b.extensions)-len(b.extensions) < lengthBytes+length {
		b.compactExtensions(lengthBytes + length)
	}
	b.extensions = binary.LittleEndian.AppendUint16(b.extensions, uint16(length))
	slot.tag |= uint32(len(b.extensions)) << offsetShift
	b.extensions = append(append(b.extensions, prefix...), suffix...)
}

// compactExtensions copies the extensions still in use to a new array with room for extraBytes more.
func (b *block) compactExtensions(extraBytes int) {
	previous, previousSlab, sizeBytes := b.extensions, b.extensionsSlab, extraBytes
	for index := range b.slots {
		if extension := getExtension(previous, &b.slots[index]); extension != nil {
			sizeBytes += lengthBytes + len(extension)
		}
	}
	allocator := b.store.getExtensionAllocator()
	b.extensions, b.extensionsSlab = allocator.Allocate(sizeBytes + sizeBytes/4)
	for index := range b.slots {
		b.setExtension(&b.slots[index], nil, getExtension(previous, &b.slots[index]))
	}
	allocator.Free(previous, previousSlab)
}

func (b *block) getRecord(slot *Slot) Record {
	record := Record{slot.Key, int64(slot.amount), uint64(slot.version), slot.recordType, getExtension(b.extensions, slot)}
	if wide := record.Attributes; slot.tag&wideBit != 0 {
		record.Amount, record.Version = int64(binary.LittleEndian.Uint64(wide)), binary.LittleEndian.Uint64(wide[8:])
		record.Attributes = wide[wideBytes:]
	}
	return record
}

// setRecord stores record in slot, which keeps its mark.
func (b *block) setRecord(slot *Slot, record *Record) {
	slot.Key, slot.amount, slot.version, slot.recordType = record.Key, uint32(record.Amount), uint32(record.Version), record.Type
	if uint64(record.Amount)|record.Version > math.MaxUint32 {
		var wide [wideBytes]byte
		binary.LittleEndian.PutUint64(wide[:], uint64(record.Amount))
		binary.LittleEndian.PutUint64(wide[8:], record.Version)
		slot.tag |= wideBit
		b.setExtension(slot, wide[:], record.Attributes)
		return
	}
	if slot.tag &^= wideBit; !bytes.Equal(getExtension(b.extensions, slot), record.Attributes) {
		b.setExtension(slot, nil, record.Attributes)
	}
}

// refreshMarks clears the marks of generations before markGeneration.
func (b *block) refreshMarks(markGeneration uint64) {
	if b.markGeneration == markGeneration {
		return
	}
	b.markGeneration = markGeneration
	for index := range b.slots {
		b.slots[index].tag &^= markBit
	}
}

// resize gives the block room for recordCount records and a few more.
func (b *block) resize(recordCount int) {
	allocator := b.store.getSlotAllocator()
	slots, slotsSlab := allocator.Allocate(min(recordCount+recordCount/32+2, PageCapacity))
	slots = append(slots, b.slots...)
	allocator.Free(b.slots, b.slotsSlab)
	b.slots, b.slotsSlab = slots, slotsSlab
}

func (b *block) insert(index int, record *Record) {
	if recordCount := len(b.slots); recordCount == cap(b.slots) {
		// Appending to a later page of a tree is usually part of a bulk insertion, which fills it.
		if index == recordCount && b.lower != (Key{}) {
			recordCount += recordCount/2 + 8
		}
		b.resize(recordCount)
	}
	b.slots = b.slots[:len(b.slots)+1]
	copy(b.slots[index+1:], b.slots[index:])
	b.slots[index] = Slot{}
	b.setRecord(&b.slots[index], record)
}

func (b *block) remove(index int) {
	b.slots = append(b.slots[:index], b.slots[index+1:]...)
	if cap(b.slots) > 2*len(b.slots)+16 {
		b.resize(len(b.slots))
	}
}

// appendSlots appends copies of slots, which belong to source and sort after those of b.
func (b *block) appendSlots(source *block, slots []Slot) {
	for index := range slots {
		b.slots = append(b.slots, slots[index])
		b.setExtension(&b.slots[len(b.slots)-1], nil, getExtension(source.extensions, &slots[index]))
	}
}

// copyRange returns a block that starts at lower and holds copies of slots, which belong to b.
func (b *block) copyRange(lower Key, slots []Slot) block {
	result := block{lower: lower, markGeneration: b.markGeneration, store: b.store}
	result.resize(len(slots))
	result.appendSlots(b, slots)
	return result
}
