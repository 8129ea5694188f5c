package history

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestVarintPairsEqualStandardEncoding(t *testing.T) {
	var values []uint64
	for bitCount := range 65 {
		values = append(values, 1<<bitCount-1, 1<<bitCount, 0xD1B54A32D192ED03>>bitCount)
	}
	for _, first := range values {
		for _, second := range values {
			expected, buffer := binary.AppendUvarint(binary.AppendUvarint(nil, first), second), make([]byte, maxPostingBytes)
			if length := putVarintPair(buffer, first, second); !bytes.Equal(buffer[:length], expected) {
				t.Fatalf("%d and %d are encoded as %x, expected %x", first, second, buffer[:length], expected)
			}
			for _, suffix := range [][]byte{nil, bytes.Repeat([]byte{0x7f}, 8), bytes.Repeat([]byte{0xff}, 8)} {
				encoded := append(bytes.Clone(expected), suffix...)
				if actualFirst, actualSecond, length := readVarintPair(encoded); actualFirst != first || actualSecond != second || length != len(expected) {
					t.Fatalf("%x is decoded as %d and %d in %d bytes, expected %d and %d in %d", encoded, actualFirst, actualSecond, length, first, second, len(expected))
				}
			}
			if _, _, length := readVarintPair(expected[:len(expected)-1]); length != 0 {
				t.Fatalf("%x without its last byte has length %d, expected 0", expected, length)
			}
		}
	}
}

func TestOverflowingVarintPairIsRejected(t *testing.T) {
	overflowing := append(bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64), 1, 1)
	for _, encoded := range [][]byte{overflowing, append([]byte{1}, overflowing...)} {
		if _, _, length := readVarintPair(encoded); length != 0 {
			t.Errorf("%x has length %d, expected 0", encoded, length)
		}
	}
}
