package history

import (
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// The first format versions of a state that have heldPage, archiveManifest, its runs with firstLocalAddress, and a generation.
// The last two are written only for a manifest with runs, and after a merge.
const (
	heldPageStateVersion     = 2
	manifestStateVersion     = 3
	archivedRunsStateVersion = 4
	generationStateVersion   = 5
)

// state describes a durable prefix of a log. It takes the place of a manifest file: the owner stores it
// in its checkpoint, so the history and the rows always recover to the same log index.
type state struct {
	// sequence numbers the states of one log from 1.
	sequence        uint64
	pagesPerSegment uint64
	// pageCount is the number of complete pages, which are in the segment files, apart from heldPage.
	pageCount uint64
	// openPage is the incomplete page. Keeping it here means that no written page is ever rewritten or
	// padded, so the segments of all replicas are identical whenever each of them syncs.
	openPage    []byte
	maxLateness int64
	runNumbers  []uint64
	// heldPage is the last complete page if that ends inside a disk block, and otherwise empty. The write of the next
	// page rewrites the whole block, which a power loss may then garble, so the state must not need it.
	heldPage        []byte
	archiveManifest ArchiveManifest
	// firstLocalAddress is where the first of runNumbers starts.
	firstLocalAddress recordAddress
	// ancestry describes these.
	generation   uint64
	minTimestamp int64
	predecessors []predecessorState
}

func (s *state) encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(make([]byte, sealBytes), s.sequence), s.pagesPerSegment)
	buffer = codec.AppendBytes(codec.AppendUint(buffer, s.pageCount), s.openPage)
	buffer = codec.AppendUint(codec.AppendInt(buffer, s.maxLateness), uint64(len(s.runNumbers)))
	for _, number := range s.runNumbers {
		buffer = codec.AppendUint(buffer, number)
	}
	buffer, version := codec.AppendBytes(buffer, s.heldPage), byte(manifestStateVersion)
	if s.archiveManifest.HasRuns() || s.generation > 0 {
		buffer, version = codec.AppendUint(buffer, uint64(s.firstLocalAddress)), archivedRunsStateVersion
	}
	if s.generation > 0 {
		buffer, version = codec.AppendInt(codec.AppendUint(buffer, s.generation), s.minTimestamp), generationStateVersion
		buffer = codec.AppendUint(buffer, uint64(len(s.predecessors)))
		for _, listed := range s.predecessors {
			buffer = listed.appendTo(buffer)
		}
	}
	buffer = s.archiveManifest.Append(buffer)
	sealBlockWithVersion(buffer, 0, version)
	return buffer
}

func decodeState(encoded []byte) (state, error) {
	if err := verifyBlockUpToVersion(encoded, 0, generationStateVersion); err != nil {
		return state{}, fmt.Errorf("state: %w", err)
	}
	// A log keeps its confirmed state, whose slices refer to this copy.
	reader := codec.NewReader(slices.Clone(encoded[sealBytes:]))
	decoded := state{sequence: reader.Uint(), pagesPerSegment: reader.Uint(), pageCount: reader.Uint(), openPage: reader.Bytes(), maxLateness: reader.Int()}
	for range reader.Count() {
		decoded.runNumbers = append(decoded.runNumbers, reader.Uint())
	}
	if encoded[sealBytes-1] >= heldPageStateVersion {
		decoded.heldPage = reader.Bytes()
	}
	if encoded[sealBytes-1] >= archivedRunsStateVersion {
		decoded.firstLocalAddress = recordAddress(reader.Uint())
	}
	if encoded[sealBytes-1] >= generationStateVersion {
		decoded.generation, decoded.minTimestamp = reader.Uint(), reader.Int()
		for range reader.Count() {
			decoded.predecessors = append(decoded.predecessors, readPredecessorState(&reader))
		}
	}
	if decoded.archiveManifest.inheritedPageCount = unknownPageCount; encoded[sealBytes-1] >= manifestStateVersion {
		decoded.archiveManifest = ReadArchiveManifest(&reader)
	}
	if reader.Err() != nil || decoded.pagesPerSegment == 0 || len(decoded.heldPage) > 0 && (len(decoded.heldPage) != pageBytes || !decoded.endsInsideBlock()) {
		return state{}, fmt.Errorf("malformed state: %w", platform.ErrCorrupt)
	}
	return decoded, nil
}

// getSealedCount returns the number of full segments.
func (s *state) getSealedCount() uint64 { return s.pageCount / s.pagesPerSegment }

// endsInsideBlock reports whether the last complete page shares its disk block with the next page.
func (s *state) endsInsideBlock() bool {
	return s.pageCount%s.pagesPerSegment*pageBytes%diskBlockBytes != 0
}

// getFilePageCount returns the number of pages that the state needs from the segments.
func (s *state) getFilePageCount() uint64 { return s.pageCount - uint64(len(s.heldPage)/pageBytes) }

// getSegmentCount returns the number of segments that have such a page.
func (s *state) getSegmentCount() uint64 {
	return (s.getFilePageCount() + s.pagesPerSegment - 1) / s.pagesPerSegment
}
