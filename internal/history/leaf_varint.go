package history

import (
	"encoding/binary"
	"math/bits"
)

// The lengths of the varints in a leaf are unpredictable, so these functions process 8 bytes without a branch.
const (
	continuationBits = 0x8080808080808080
	// maxWordValue is the highest value whose varint has at most 8 bytes.
	maxWordValue = 1<<56 - 1
)

// putLeafVarint is binary.PutUvarint for a buffer of at least binary.MaxVarintLen64 bytes, which it may all overwrite.
func putLeafVarint(buffer []byte, value uint64) (length int) {
	if value > maxWordValue {
		return binary.PutUvarint(buffer, value)
	}
	// 37/256 is 1/7, precisely enough for up to 56 bits.
	continuedCount := uint(bits.Len64(value|1)-1) * 37 >> 8
	value = value&0x000000000FFFFFFF | value<<4&0x0FFFFFFF00000000
	value = value&0x00003FFF00003FFF | value<<2&0x3FFF00003FFF0000
	value = value&0x007F007F007F007F | value<<1&0x7F007F007F007F00
	binary.LittleEndian.PutUint64(buffer, value|continuationBits&(1<<(8*continuedCount%64)-1))
	return int(continuedCount) + 1
}

// readLeafVarint is binary.Uvarint.
func readLeafVarint(buffer []byte) (value uint64, length int) {
	if len(buffer) < 8 {
		return binary.Uvarint(buffer)
	}
	value = binary.LittleEndian.Uint64(buffer)
	lastBytes := ^value & continuationBits
	if lastBytes == 0 {
		return binary.Uvarint(buffer)
	}
	value &= lastBytes ^ (lastBytes - 1)
	value = value&0x007F007F007F007F | value&0x7F007F007F007F00>>1
	value = value&0x00003FFF00003FFF | value&0x3FFF00003FFF0000>>2
	value = value&0x000000000FFFFFFF | value&0x0FFFFFFF00000000>>4
	return value, bits.TrailingZeros64(lastBytes)>>3 + 1
}
