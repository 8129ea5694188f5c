package history

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestLeafVarintsEqualThoseOfTheStandardLibrary(t *testing.T) {
	for shift := range 65 {
		for _, expected := range []uint64{1<<shift - 1, 1 << shift, 0xD6E8FEB86659FD93 >> shift} {
			buffer, encoded := bytes.Repeat([]byte{0xFF}, 2*binary.MaxVarintLen64), binary.AppendUvarint(nil, expected)
			if actual := buffer[:putLeafVarint(buffer, expected)]; !bytes.Equal(actual, encoded) {
				t.Fatalf("value %d is encoded as %x, expected %x", expected, actual, encoded)
			}
			for _, suffixBytes := range []int{0, 8} {
				actual, length := readLeafVarint(append(encoded, bytes.Repeat([]byte{0xFF}, suffixBytes)...))
				if actual != expected || length != len(encoded) {
					t.Fatalf("%x is decoded as %d with length %d, expected %d", encoded, actual, length, expected)
				}
			}
			if _, length := readLeafVarint(encoded[:len(encoded)-1]); length > 0 {
				t.Fatalf("%x without its last byte has length %d, expected an error", encoded, length)
			}
		}
	}
}
