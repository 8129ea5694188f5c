package paged

import (
	"encoding/binary"
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

const pageFormatVersion = 1

// Bits of the byte that precedes an encoded record. An absent Amount or Version is 1.
const (
	isMarked = 1 << iota
	hasLow
	hasAmount
	hasVersion
	hasType
	hasAttributes
)

// appendTo appends the encoding of the block. Keys are deltas, so an imported item takes about 6 bytes.
// sum is the checksum of the records that it has appended.
func (b *block) appendTo(store *Store, buffer []byte) (_ []byte, sum checksum) {
	slots := store.slots.Get(b.slots)
	cpucache.PrefetchSlice(slots)
	cpucache.PrefetchSlice(store.extensions.Get(b.extensions))
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.lower.High), b.lower.Low)
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.markGeneration), uint64(len(slots)))
	previousHigh := b.lower.High
	var record Record
	for index := range slots {
		b.readRecord(store, &slots[index], &record)
		buffer = appendRecord(buffer, &record, record.Key.High-previousHigh, byte(slots[index].tag&markBit))
		previousHigh, sum = record.Key.High, sum+b.hashSlot(store, &slots[index])
	}
	return buffer, sum
}

// appendRecord appends record, with encodedHigh for its Key.High. flags is isMarked or 0.
func appendRecord(buffer []byte, record *Record, encodedHigh uint64, flags byte) []byte {
	flagsOffset := len(buffer)
	buffer = codec.AppendUint(append(buffer, 0), encodedHigh)
	if record.Key.Low != 0 {
		buffer, flags = codec.AppendInt(buffer, int64(record.Key.Low-record.Key.High)), flags|hasLow
	}
	if record.Amount != 1 {
		buffer, flags = codec.AppendUint(buffer, uint64(record.Amount)), flags|hasAmount
	}
	if record.Version != 1 {
		buffer, flags = codec.AppendUint(buffer, record.Version), flags|hasVersion
	}
	if record.Type != 0 {
		buffer, flags = codec.AppendUint(buffer, uint64(record.Type)), flags|hasType
	}
	if len(record.Attributes) > 0 {
		buffer, flags = codec.AppendBytes(buffer, record.Attributes), flags|hasAttributes
	}
	buffer[flagsOffset] = flags
	return buffer
}

// readNext fills a zero record from what appendRecord wrote, and returns the mark bit of its slot. It advances high from the
// Key.High of the previous record.
func (r *Record) readNext(reader *codec.Reader, high *uint64) (tag uint32) {
	flags := reader.Byte()
	*high += reader.Uint()
	r.Key.High, r.Amount, r.Version = *high, 1, 1
	if flags&hasLow != 0 {
		r.Key.Low = *high + uint64(reader.Int())
	}
	if flags&hasAmount != 0 {
		r.Amount = int64(reader.Uint())
	}
	if flags&hasVersion != 0 {
		r.Version = reader.Uint()
	}
	if flags&hasType != 0 {
		r.Type = uint32(reader.Uint())
	}
	if flags&hasAttributes != 0 {
		r.Attributes = reader.Bytes()
	}
	return uint32(flags & isMarked)
}

// readHeader replaces the block with one without records, and returns the number of records that follow.
func (b *block) readHeader(reader *codec.Reader) (recordCount int) {
	*b = block{lower: Key{reader.Uint(), reader.Uint()}, markGeneration: reader.Uint()}
	if recordCount = reader.Count(); recordCount > PageCapacity {
		reader.Fail()
		return 0
	}
	return recordCount
}

// readFrom fills an empty block with the one that appendTo wrote. The result does not alias the input.
// sum is the checksum of its records.
func (b *block) readFrom(store *Store, reader *codec.Reader) (sum checksum) {
	recordCount := b.readHeader(reader)
	if recordCount > 0 {
		b.resize(store, recordCount)
	}
	b.slots.Length = int32(recordCount)
	slots, extensions, high := store.slots.Get(b.slots), store.decodedExtensions[:0], b.lower.High
	for index := range slots {
		var record Record
		slots[index].tag = record.readNext(reader, &high)
		if length := slots[index].setFields(&record); length > 0 {
			extensions = slots[index].appendExtension(extensions, &record, length)
		}
		sum += slots[index].seal(extensions, hashFields(record.Amount, record.Version, record.Attributes))
	}
	b.extensions, store.decodedExtensions = store.allocateExtensions(len(extensions)), extensions
	b.extensions.Length = int32(len(extensions))
	copy(store.extensions.Get(b.extensions), extensions)
	return sum
}

func (b *block) decodePage(store *Store, value []byte) (checksum, error) {
	reader := codec.NewReader(value)
	if version := reader.Byte(); version != pageFormatVersion {
		return 0, fmt.Errorf("page format version %d, expected %d", version, pageFormatVersion)
	}
	sum := b.readFrom(store, &reader)
	return sum, reader.Err()
}

func appendKey(buffer []byte, key Key) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, key.High), key.Low)
}

// Append appends the part of the tree that its owner stores: the last page.
func (t Tree) Append(buffer []byte) []byte {
	buffer, sum := t.tail.appendTo(t.store, codec.AppendUint(buffer, t.markGeneration))
	requireChecksum(sum, t.checksum, t.prefix)
	return buffer
}

// Read fills an empty tree with the one that Append wrote.
func (t Tree) Read(reader *codec.Reader) {
	t.markGeneration = reader.Uint()
	t.checksum = t.tail.readFrom(t.store, reader)
	t.store.residentBytes += t.tail.getSizeBytes()
}

// ReadPage fills an empty tree with the records of one stored page, for VisitLastPage.
func (t Tree) ReadPage(value []byte) error {
	_, err := t.tail.decodePage(t.store, value)
	t.store.residentBytes += t.tail.getSizeBytes()
	return err
}

// VisitLastPage calls visit for each record of the last page, in key order. It reads no row.
func (t Tree) VisitLastPage(visit func(Cursor)) {
	for index := range t.tail.getRecordCount() {
		visit(Cursor{tree: t, index: index})
	}
}
