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

// configuration is a group's committed membership from a log index on. The slices are sorted and immutable.
type configuration struct {
	// index is 0 for a replica that knows no configuration.
	index            uint64
	voters, learners []ID
	// A joint configuration has voters that are only in its new voter set (joining) or only in its old one (leaving).
	joining, leaving []ID
	// branches identifies the history, up to the entry for which the configuration is stated: see branches.go.
	branches []Branch
}

func newConfiguration(index uint64, state *raftpb.ConfState) configuration {
	c := configuration{index: index, voters: convertIDs[ID](state.GetVoters()), learners: convertIDs[ID](state.GetLearners())}
	if oldVoters := convertIDs[ID](state.GetVotersOutgoing()); len(oldVoters) > 0 {
		c.joining, c.leaving = subtractIDs(c.voters, oldVoters), subtractIDs(oldVoters, c.voters)
		c.voters = slices.Sorted(slices.Values(slices.Concat(c.voters, c.leaving)))
	}
	return c
}

func subtractIDs(ids, excluded []ID) []ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ID) bool { return slices.Contains(excluded, id) })
}

func convertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

func (c configuration) toConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: convertIDs[uint64](subtractIDs(c.voters, c.leaving)), Learners: convertIDs[uint64](c.learners), AutoLeave: new(false)}
	if c.isJoint() {
		state.VotersOutgoing = convertIDs[uint64](subtractIDs(c.voters, c.joining))
	}
	return state
}

// addJoiningVoters returns the joint configuration of c and of c with the further voters ids. It keeps the index of c.
func (c configuration) addJoiningVoters(ids []ID) configuration {
	added := subtractIDs(ids, c.voters)
	c.voters, c.joining = slices.Sorted(slices.Values(slices.Concat(c.voters, added))), slices.Sorted(slices.Values(slices.Concat(c.joining, added)))
	c.learners = subtractIDs(c.learners, added)
	return c
}

func (c configuration) isJoint() bool { return len(c.joining)+len(c.leaving) > 0 }

func (c configuration) hasVoter(id ID) bool { return slices.Contains(c.voters, id) }

func (c configuration) hasMember(id ID) bool {
	return c.hasVoter(id) || slices.Contains(c.learners, id)
}

// hasQuorum reports whether isIncluded accepts a majority of the old voter set and a majority of the new one.
func (c configuration) hasQuorum(isIncluded func(ID) bool) bool {
	count := countIDs(c.voters, isIncluded)
	return 2*(count-countIDs(c.joining, isIncluded)) > len(c.voters)-len(c.joining) &&
		2*(count-countIDs(c.leaving, isIncluded)) > len(c.voters)-len(c.leaving)
}

func countIDs(ids []ID, isIncluded func(ID) bool) (count int) {
	for _, id := range ids {
		if isIncluded(id) {
			count++
		}
	}
	return count
}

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

// appendConfiguration encodes a configuration that is not joint.
func appendConfiguration(buffer []byte, c configuration) []byte {
	return appendIDs(appendIDs(codec.AppendUint(buffer, c.index), c.voters), c.learners)
}

func readConfiguration(reader *codec.Reader) configuration {
	return configuration{index: reader.Uint(), voters: readIDs(reader), learners: readIDs(reader)}
}

// appendJointConfiguration encodes any configuration.
func appendJointConfiguration(buffer []byte, c configuration) []byte {
	return appendIDs(appendIDs(appendConfiguration(buffer, c), c.joining), c.leaving)
}

func readJointConfiguration(reader *codec.Reader) configuration {
	c := readConfiguration(reader)
	c.joining, c.leaving = readIDs(reader), readIDs(reader)
	return c
}

// metadataVersion is the format version of Checkpoint.Metadata. The machine checksums it. Version 1 has no joint configurations.
// Version 2 has no branches, and is written for a history without any, which is every history before cluster version 5.
const metadataVersion = 3

func newCheckpoint(last entryID, c configuration) Checkpoint {
	metadata := appendJointConfiguration(codec.AppendUint([]byte{2}, last.term), c)
	if len(c.branches) > 0 {
		metadata[0] = metadataVersion
		metadata = appendBranches(metadata, c.branches)
	}
	return Checkpoint{Index: last.index, Metadata: metadata}
}

// decodeCheckpoint returns the last entry and the configuration of a checkpoint from newCheckpoint.
func decodeCheckpoint(checkpoint Checkpoint) (entryID, configuration, error) {
	reader := codec.NewReader(checkpoint.Metadata)
	version := reader.Byte()
	if version > metadataVersion {
		return entryID{}, configuration{}, fmt.Errorf("unsupported checkpoint metadata version %d, expected %d", version, metadataVersion)
	}
	last := entryID{term: reader.Uint(), index: checkpoint.Index}
	read := readJointConfiguration
	if version == 1 {
		read = readConfiguration
	}
	c := read(&reader)
	if version >= 3 {
		c.branches = readBranches(&reader)
	}
	if reader.Err() != nil {
		return entryID{}, configuration{}, fmt.Errorf("metadata of checkpoint %d: %w", checkpoint.Index, platform.ErrCorrupt)
	}
	return last, c, nil
}
