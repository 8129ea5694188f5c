// Package codec provides the varint encoding that the internal binary formats share.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated or holds an impossible length or value.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends value as an unsigned varint.
func AppendUint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendInt appends value as a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte { return binary.AppendVarint(buffer, value) }

// AppendFixed64 appends value as 8 little-endian bytes.
func AppendFixed64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value, then value.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendUint(buffer, uint64(len(value))), value...)
}

// AppendString appends the length of value, then value.
func AppendString(buffer []byte, value string) []byte {
	return append(AppendUint(buffer, uint64(len(value))), value...)
}

// AppendSection appends what appendContent appends, after its length as 4 little-endian bytes.
func AppendSection(buffer []byte, appendContent func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendContent(binary.LittleEndian.AppendUint32(buffer, 0))
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	return buffer
}

// Reader decodes what the Append functions wrote. After a failure every method returns a zero value
// and Err returns ErrMalformed, so a caller checks Err once, at the end.
type Reader struct {
	data   []byte
	offset int
	failed bool
}

// NewReader returns a Reader of data. Slices that it returns alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns ErrMalformed if a read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.failed, r.offset = true, len(r.data) }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	var value uint64
	// The unsigned index and the masked shift spare a bounds check and a range check for each byte.
	for index, shift := uint(r.offset), uint(0); index < uint(len(r.data)) && shift < 64; shift += 7 {
		next := r.data[index]
		value |= uint64(next&0x7f) << (shift & 63)
		if index++; next < 0x80 {
			r.offset = int(index)
			return value
		}
	}
	r.Fail()
	return 0
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	value := r.Uint()
	return int64(value>>1) ^ -int64(value&1)
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if data, index := r.data, uint(r.offset); index < uint(len(data)) {
		r.offset++
		return data[index]
	}
	r.Fail()
	return 0
}

// Bool reads one byte as a boolean.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Fixed64 reads 8 little-endian bytes.
func (r *Reader) Fixed64() uint64 {
	if data := r.data[r.offset:]; len(data) >= 8 {
		r.offset += 8
		return binary.LittleEndian.Uint64(data)
	}
	r.Fail()
	return 0
}

// Fixed32 reads 4 little-endian bytes.
func (r *Reader) Fixed32() uint32 {
	if data := r.Raw(4); len(data) == 4 {
		return binary.LittleEndian.Uint32(data)
	}
	return 0
}

// Section reads the content that AppendSection wrote.
func (r *Reader) Section() []byte { return r.Raw(int(r.Fixed32())) }

// Count reads the length of a list whose elements take at least one byte each, so that malformed
// input cannot cause a large allocation.
func (r *Reader) Count() int {
	if count := r.Uint(); count <= uint64(r.Len()) {
		return int(count)
	}
	r.Fail()
	return 0
}

// Bytes reads a length-prefixed byte string.
func (r *Reader) Bytes() []byte {
	length := r.Uint()
	rest := r.data[r.offset:]
	if length > uint64(len(rest)) {
		r.Fail()
		return rest[:0:0]
	}
	r.offset += int(length)
	return rest[:length:length]
}

// Raw reads the next length bytes.
func (r *Reader) Raw(length int) []byte {
	if length < 0 || length > r.Len() {
		r.Fail()
		return nil
	}
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}

// Rest reads all unread bytes.
func (r *Reader) Rest() []byte { return r.Raw(r.Len()) }
