package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// entryID identifies a log entry. Raft compares two logs by the IDs of their last entries.
type entryID struct{ term, index uint64 }

func (e entryID) isBefore(other entryID) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

func getLaterEntry(first, second entryID) entryID {
	if first.isBefore(second) {
		return second
	}
	return first
}

func appendEntryID(buffer []byte, id entryID) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.term), id.index)
}

func readEntryID(reader *codec.Reader) entryID {
	return entryID{term: reader.Uint(), index: reader.Uint()}
}

// configuration is a group's committed membership from a log index on. The host changes one member at a
// time, so there are no joint configurations. The slices are sorted and immutable.
type configuration struct {
	// index is 0 for a replica that knows no configuration.
	index            uint64
	voters, learners []ID
}

func newConfiguration(index uint64, state *raftpb.ConfState) configuration {
	return configuration{index, convertIDs[ID](state.GetVoters()), convertIDs[ID](state.GetLearners())}
}

func convertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

func (c configuration) toConfState() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: convertIDs[uint64](c.voters), Learners: convertIDs[uint64](c.learners), AutoLeave: new(false)}
}

func (c configuration) hasVoter(id ID) bool { return slices.Contains(c.voters, id) }

func (c configuration) hasMember(id ID) bool {
	return c.hasVoter(id) || slices.Contains(c.learners, id)
}

func (c configuration) getQuorumSize() int { return len(c.voters)/2 + 1 }

func appendIDs(buffer []byte, ids []ID) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(ids)))
	for _, id := range ids {
		buffer = codec.AppendUint(buffer, uint64(id))
	}
	return buffer
}

func readIDs(reader *codec.Reader) (ids []ID) {
	for range reader.Count() {
		ids = append(ids, ID(reader.Uint()))
	}
	return ids
}

func appendConfiguration(buffer []byte, c configuration) []byte {
	return appendIDs(appendIDs(codec.AppendUint(buffer, c.index), c.voters), c.learners)
}

func readConfiguration(reader *codec.Reader) configuration {
	return configuration{index: reader.Uint(), voters: readIDs(reader), learners: readIDs(reader)}
}

// metadataVersion is the format version of Checkpoint.Metadata. The machine checksums it.
const metadataVersion = 1

func newCheckpoint(last entryID, c configuration) Checkpoint {
	metadata := appendConfiguration(codec.AppendUint([]byte{metadataVersion}, last.term), c)
	return Checkpoint{Index: last.index, Metadata: metadata}
}

// decodeCheckpoint returns the last entry and the configuration of a checkpoint from newCheckpoint.
func decodeCheckpoint(checkpoint Checkpoint) (entryID, configuration, error) {
	reader := codec.NewReader(checkpoint.Metadata)
	if version := reader.Byte(); version > metadataVersion {
		return entryID{}, configuration{}, fmt.Errorf("unsupported checkpoint metadata version %d, expected %d", version, metadataVersion)
	}
	last := entryID{term: reader.Uint(), index: checkpoint.Index}
	c := readConfiguration(&reader)
	if reader.Err() != nil {
		return entryID{}, configuration{}, fmt.Errorf("metadata of checkpoint %d: %w", checkpoint.Index, platform.ErrCorrupt)
	}
	return last, c, nil
}
