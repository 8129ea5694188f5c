package history

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// state describes a durable prefix of a log. It takes the place of a manifest file: the owner stores it
// in its checkpoint, so the history and the rows always recover to the same log index.
type state struct {
	// sequence numbers the states of one log from 1.
	sequence        uint64
	pagesPerSegment uint64
	// pageCount is the number of complete pages, which are in the segment files.
	pageCount uint64
	// openPage is the incomplete page. Keeping it here means that no written page is ever rewritten or
	// padded, so the segments of all replicas are identical whenever each of them syncs.
	openPage    []byte
	maxLateness int64
	runNumbers  []uint64
}

func (s *state) encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(make([]byte, sealBytes), s.sequence), s.pagesPerSegment)
	buffer = codec.AppendBytes(codec.AppendUint(buffer, s.pageCount), s.openPage)
	buffer = codec.AppendUint(codec.AppendInt(buffer, s.maxLateness), uint64(len(s.runNumbers)))
	for _, number := range s.runNumbers {
		buffer = codec.AppendUint(buffer, number)
	}
	sealBlock(buffer, 0)
	return buffer
}

func decodeState(encoded []byte) (state, error) {
	if err := verifyBlock(encoded, 0); err != nil {
		return state{}, fmt.Errorf("state: %w", err)
	}
	reader := codec.NewReader(encoded[sealBytes:])
	decoded := state{sequence: reader.Uint(), pagesPerSegment: reader.Uint(), pageCount: reader.Uint(), openPage: reader.Bytes(), maxLateness: reader.Int()}
	for range reader.Count() {
		decoded.runNumbers = append(decoded.runNumbers, reader.Uint())
	}
	if reader.Err() != nil || decoded.pagesPerSegment == 0 {
		return state{}, fmt.Errorf("malformed state: %w", platform.ErrCorrupt)
	}
	return decoded, nil
}

// getSealedCount returns the number of full segments.
func (s *state) getSealedCount() uint64 { return s.pageCount / s.pagesPerSegment }

// getOpenSegmentBytes returns the length of the segment that follows the full ones.
func (s *state) getOpenSegmentBytes() int64 { return int64(s.pageCount%s.pagesPerSegment) * pageBytes }
