package command

import "github.com/dovetailforge/meridian/internal/base/codec"

// PeekOtherAccount returns the account beside the actor of an encoded command that has exactly two and no book, and otherwise 0.
func PeekOtherAccount(encoded []byte) uint64 {
	reader := codec.NewReader(encoded)
	header := readHeader(&reader)
	if header.LegCount != 2 || header.UsesBook {
		return 0
	}
	if first := readLeg(&reader, header.Actor).Account; first != header.Actor {
		return first
	}
	return readLeg(&reader, header.Actor).Account
}
