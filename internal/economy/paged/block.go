package paged

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// PageCapacity is the most records that a page holds. A Tree with no more than this has a single page.
const PageCapacity = 256

const (
	recordBytes = int64(unsafe.Sizeof(Record{}))
	// lengthBytes is the size of the length that precedes a record's attributes in block.attributes.
	lengthBytes = 2
	markBit     = 1
	// searchStride is the distance between the records that the first pass of a search compares.
	searchStride = 8
)

// Key orders records by High, then Low.
type Key struct{ High, Low uint64 }

func (k Key) isLess(other Key) bool {
	return k.High < other.High || k.High == other.High && k.Low < other.Low
}

// Record is one entry of a Tree. It holds no pointer, so the garbage collector does not scan pages.
type Record struct {
	Key     Key
	Amount  int64
	Version uint64
	Type    uint32
	// tag holds markBit and, above it, the offset of the attributes in block.attributes, or 0 for none.
	tag uint32
}

// block is the content of one page: the records whose keys are from lower up to the next page's lower.
type block struct {
	records []Record
	lower   Key
	// markGeneration is the Tree.markGeneration for which the records' mark bits are valid.
	markGeneration uint64
	// attributes is append-only, and is replaced when it is full, so slices of it never change.
	attributes []byte
}

func (b *block) getSizeBytes() int64 {
	return int64(cap(b.records))*recordBytes + int64(cap(b.attributes))
}

// search returns the index of the first record whose key is at least key. The block is usually not in
// the CPU cache, so the last 64 candidates are compared in two linear passes, whose loads overlap,
// rather than by bisection, whose loads depend on each other.
func (b *block) search(key Key) int {
	records := b.records
	low, high := 0, len(records)
	for high-low > searchStride*searchStride {
		if middle := (low + high) / 2; records[middle].Key.isLess(key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for low+searchStride <= high && records[low+searchStride-1].Key.isLess(key) {
		low += searchStride
	}
	for low < high && records[low].Key.isLess(key) {
		low++
	}
	return low
}

func getAttributes(attributes []byte, record *Record) []byte {
	offset := int(record.tag >> 1)
	if offset == 0 {
		return nil
	}
	end := offset + int(binary.LittleEndian.Uint16(attributes[offset-lengthBytes:]))
	return attributes[offset:end:end]
}

func (b *block) setAttributes(record *Record, attributes []byte) {
	record.tag &= markBit
	if len(attributes) == 0 {
		return
	}
	if neededBytes := lengthBytes + len(attributes); cap(b.attributes)-len(b.attributes) < neededBytes {
		b.compactAttributes(neededBytes)
	}
	b.attributes = binary.LittleEndian.AppendUint16(b.attributes, uint16(len(attributes)))
	record.tag |= uint32(len(b.attributes)) << 1
	b.attributes = append(b.attributes, attributes...)
}

// compactAttributes copies the attributes still in use to a new array with room for extraBytes more.
func (b *block) compactAttributes(extraBytes int) {
	previous, sizeBytes := b.attributes, extraBytes
	for index := range b.records {
		if attributes := getAttributes(previous, &b.records[index]); attributes != nil {
			sizeBytes += lengthBytes + len(attributes)
		}
	}
	b.attributes = slices.Grow([]byte(nil), sizeBytes+sizeBytes/2)
	for index := range b.records {
		b.setAttributes(&b.records[index], getAttributes(previous, &b.records[index]))
	}
}

// refreshMarks clears the marks of generations before markGeneration.
func (b *block) refreshMarks(markGeneration uint64) {
	if b.markGeneration == markGeneration {
		return
	}
	b.markGeneration = markGeneration
	for index := range b.records {
		b.records[index].tag &^= markBit
	}
}

// allocateRecords returns an empty page with room for recordCount records and a few more. Its capacity
// is all that the allocator gave, so that the memory accounting is exact.
func allocateRecords(recordCount int) []Record {
	return slices.Grow([]Record(nil), min(recordCount+recordCount/16+3, PageCapacity))
}

// resize gives the block the capacity for recordCount records.
func (b *block) resize(recordCount int) {
	b.records = append(allocateRecords(recordCount), b.records...)
}

func (b *block) insert(index int, record Record) {
	if len(b.records) == cap(b.records) {
		b.resize(len(b.records))
	}
	b.records = b.records[:len(b.records)+1]
	copy(b.records[index+1:], b.records[index:])
	b.records[index] = record
}

func (b *block) remove(index int) {
	b.records = append(b.records[:index], b.records[index+1:]...)
	if cap(b.records) > 4*len(b.records)+16 {
		b.resize(len(b.records))
	}
}

// appendRecords appends copies of records, which belong to source and sort after those of b.
func (b *block) appendRecords(source *block, records []Record) {
	for index := range records {
		b.records = append(b.records, records[index])
		b.setAttributes(&b.records[len(b.records)-1], getAttributes(source.attributes, &records[index]))
	}
}

// copyRange returns a block that starts at lower and holds copies of records, which belong to b.
func (b *block) copyRange(lower Key, records []Record) block {
	result := block{records: allocateRecords(len(records)), lower: lower, markGeneration: b.markGeneration}
	result.appendRecords(b, records)
	return result
}
