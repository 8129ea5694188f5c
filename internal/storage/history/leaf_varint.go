package history

import (
	"encoding/binary"
	"math/bits"
)

// A posting in a leaf is two varints of unpredictable lengths. These functions process a pair of up to 8 bytes as one word.
const continuationBits = 0x8080808080808080

// getVarintLength divides by 7 as a multiplication by 37/256, which is precise enough for up to 64 bits.
func getVarintLength(value uint64) uint { return uint(bits.Len64(value|1)-1)*37>>8 + 1 }

// putVarintPair is binary.PutUvarint of two values, for a buffer of at least maxPostingBytes, which it may all overwrite.
func putVarintPair(buffer []byte, first, second uint64) (length int) {
	firstLength := getVarintLength(first)
	pairLength := firstLength + getVarintLength(second)
	if pairLength > 8 {
		return binary.PutUvarint(buffer, first) + binary.PutUvarint(buffer[firstLength:], second)
	}
	word := first | second<<(7*firstLength%64)
	word = word&0x000000000FFFFFFF | word<<4&0x0FFFFFFF00000000
	word = word&0x00003FFF00003FFF | word<<2&0x3FFF00003FFF0000
	word = word&0x007F007F007F007F | word<<1&0x7F007F007F007F00
	continued := continuationBits & (uint64(1)<<((8*pairLength-1)%64) - 1) &^ (1 << ((8*firstLength - 1) % 64))
	binary.LittleEndian.PutUint64(buffer, word|continued)
	return int(pairLength)
}

// readVarintPair is binary.Uvarint of two values. length is 0 if either is truncated or overflows.
func readVarintPair(buffer []byte) (first, second uint64, length int) {
	if len(buffer) < 8 {
		return readLongVarintPair(buffer)
	}
	word := binary.LittleEndian.Uint64(buffer)
	ends := ^word & continuationBits
	laterEnds := ends & (ends - 1)
	if laterEnds == 0 {
		return readLongVarintPair(buffer)
	}
	word &= laterEnds ^ (laterEnds - 1)
	word = word&0x007F007F007F007F | word&0x7F007F007F007F00>>1
	word = word&0x00003FFF00003FFF | word&0x3FFF00003FFF0000>>2
	word = word&0x000000000FFFFFFF | word&0x0FFFFFFF00000000>>4
	firstBitCount := 7 * uint(bits.TrailingZeros64(ends)>>3+1) % 64
	return word & (1<<firstBitCount - 1), word >> firstBitCount, bits.TrailingZeros64(laterEnds)>>3 + 1
}

func readLongVarintPair(buffer []byte) (first, second uint64, length int) {
	if first, firstLength := binary.Uvarint(buffer); firstLength > 0 {
		if second, secondLength := binary.Uvarint(buffer[firstLength:]); secondLength > 0 {
			return first, second, firstLength + secondLength
		}
	}
	return 0, 0, 0
}
