package replica

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// recordKind is the first byte of a write-ahead log record. A group ID follows it. A changed layout takes a
// new kind, which an older version refuses to open.
type recordKind byte

const (
	// recordStart holds a startRecord. Its group ID is 0.
	recordStart recordKind = 1
	// recordDescriptor holds a descriptor, which replaces the previous one.
	recordDescriptor recordKind = 2
	// recordHardState holds a hardState, which replaces the previous one.
	recordHardState recordKind = 3
	// recordEntry holds an entry ID, type and data. It replaces the entries from its index on.
	recordEntry recordKind = 4
	// recordClearLog discards the group's entries.
	recordClearLog recordKind = 5
	// recordRemoval ends the group's replica, and says whether its files are set aside or deleted.
	recordRemoval recordKind = 6
	// recordFormerReplicas holds the IDs of the group's latest replicas that ended here, and replaces the previous list.
	recordFormerReplicas recordKind = 7
	// recordCheckpointDescriptor is a recordDescriptor with checkpointMetadata in the place of genesis.
	recordCheckpointDescriptor recordKind = 8
	// recordDataVersion holds clusterversion.Formats.Data. Its group ID is 0.
	recordDataVersion recordKind = 9
	// recordLogBase holds the ID of the entry before the group's retained ones, which is committed.
	recordLogBase recordKind = 10
	// recordLogReaders holds the positions of all log readers, and replaces the previous one. Its group ID is 0.
	recordLogReaders recordKind = 11
	// recordCompressedEntry is a recordEntry whose data is an S2 block, from clusterversion.Version7 on.
	recordCompressedEntry recordKind = 12
)

// startRecord is the first record that a process writes.
type startRecord struct {
	node        platform.NodeID
	incarnation uint64
	// previous is what the PositionStore held at the start.
	previous Position
}

// origin says where a replica's machine comes from.
type origin byte

const (
	// originNone is an empty replica, which has no machine.
	originNone origin = 0
	// originGenesis is a machine that can still be recreated from the genesis bytes and the log.
	originGenesis origin = 1
	// originCheckpoint is a machine that exists only in its directory.
	originCheckpoint origin = 2
)

// descriptor is the durable state of a replica, apart from its hard state, entries and machine.
type descriptor struct {
	replica ID
	origin  origin
	genesis []byte
	// directoryID distinguishes the machine's directory from those of the replica's other snapshots.
	directoryID uint64
	// initial is the configuration that the group was bootstrapped with. Its index is 0 on a replica that joined.
	initial configuration
	// parent is the group whose split bootstrapped the replica, or 0.
	parent GroupID
	// checkpointIndex is a lower bound of the machine's durable index. The log is needed only after it.
	checkpointIndex uint64
	// checkpointMetadata is that of the checkpoint at checkpointIndex, from which Raft starts if the machine cannot
	// be opened. It is nil while genesis is not.
	checkpointMetadata []byte
	isSuspect          bool
	// floor is the log position below which the replica votes for nobody: see recovery.go.
	floor entryID
}

type hardState struct{ term, vote, commit uint64 }

// storedReplica is what the write-ahead log holds of a replica.
type storedReplica struct {
	descriptor
	hardState hardState
	log       entryLog
}

func beginRecord(kind recordKind, group GroupID) []byte {
	return codec.AppendUint(append(make([]byte, 0, 32), byte(kind)), uint64(group))
}

func encodeStart(start startRecord) wal.Record {
	buffer := codec.AppendUint(beginRecord(recordStart, 0), uint64(start.node))
	buffer = codec.AppendUint(buffer, start.incarnation)
	buffer = codec.AppendUint(buffer, start.previous.Incarnation)
	return wal.Record{Header: codec.AppendUint(buffer, start.previous.Sequence)}
}

func readStart(reader *codec.Reader) startRecord {
	return startRecord{platform.NodeID(reader.Uint()), reader.Uint(), Position{reader.Uint(), reader.Uint()}}
}

func encodeDataVersion(version uint64) wal.Record {
	return wal.Record{Header: codec.AppendUint(beginRecord(recordDataVersion, 0), version)}
}

func encodeLogBase(group GroupID, base entryID) wal.Record {
	return wal.Record{Header: appendEntryID(beginRecord(recordLogBase, group), base)}
}

func encodeDescriptor(group GroupID, d descriptor) wal.Record {
	kind, payload := recordDescriptor, d.genesis
	if d.checkpointMetadata != nil {
		kind, payload = recordCheckpointDescriptor, d.checkpointMetadata
	}
	buffer := codec.AppendUint(beginRecord(kind, group), uint64(d.replica))
	buffer = codec.AppendUint(append(buffer, byte(d.origin)), d.directoryID)
	buffer = codec.AppendUint(appendConfiguration(buffer, d.initial), d.checkpointIndex)
	buffer = appendEntryID(codec.AppendBool(buffer, d.isSuspect), d.floor)
	return wal.Record{Header: codec.AppendUint(buffer, uint64(d.parent)), Payload: payload}
}

func readDescriptor(reader *codec.Reader) descriptor {
	return descriptor{
		replica:         ID(reader.Uint()),
		origin:          origin(reader.Byte()),
		directoryID:     reader.Uint(),
		initial:         readConfiguration(reader),
		checkpointIndex: reader.Uint(),
		isSuspect:       reader.Bool(),
		floor:           readEntryID(reader),
		parent:          GroupID(reader.Uint()),
		genesis:         bytes.Clone(reader.Rest()),
	}
}

func encodeHardState(group GroupID, state hardState) wal.Record {
	buffer := codec.AppendUint(beginRecord(recordHardState, group), state.term)
	return wal.Record{Header: codec.AppendUint(codec.AppendUint(buffer, state.vote), state.commit)}
}

func encodeEntry(group GroupID, entry *raftpb.Entry) wal.Record {
	buffer := appendEntryID(beginRecord(recordEntry, group), getEntryID(entry))
	return wal.Record{Header: append(buffer, byte(entry.GetType())), Payload: entry.GetData()}
}

func readEntry(reader *codec.Reader) *raftpb.Entry {
	return newEntry(readEntryID(reader), raftpb.EntryType(reader.Byte()), reader.Rest())
}

func encodeRemoval(group GroupID, isSetAside bool) wal.Record {
	return wal.Record{Header: codec.AppendBool(beginRecord(recordRemoval, group), isSetAside)}
}

func encodeFormerReplicas(group GroupID, ids []ID) wal.Record {
	return wal.Record{Header: appendIDs(beginRecord(recordFormerReplicas, group), ids)}
}

// readEntryData returns the data of the entry records at locations. It blocks on the disk.
func readEntryData(log *wal.Log, locations []wal.Location) ([][]byte, error) {
	records, err := log.Read(locations)
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		reader := codec.NewReader(record[1:])
		reader.Uint()
		entry := readEntry(&reader)
		if records[index] = entry.GetData(); recordKind(record[0]) == recordCompressedEntry {
			if records[index], err = s2.Decode(nil, entry.GetData()); err != nil {
				return nil, fmt.Errorf("decompress entry %d: %w: %w", entry.GetIndex(), platform.ErrCorrupt, err)
			}
		}
	}
	return records, nil
}

// replayState accumulates the records of a log. Because old segments are released, a replica's entries may
// come before its restated descriptor.
type replayState struct {
	start    startRecord
	version  clusterversion.Version
	replicas map[GroupID]*storedReplica
	// removedGroups holds the groups whose last replica here has ended, and whether its files are set aside.
	removedGroups  map[GroupID]bool
	formerReplicas map[GroupID][]ID
	// logBases holds the latest recordLogBase of each group.
	logBases map[GroupID]entryID
	// logReaders is the latest result of readLogReaders.
	logReaders map[uint64]map[GroupID]uint64
}

func newReplayState() *replayState {
	return &replayState{
		replicas: map[GroupID]*storedReplica{}, removedGroups: map[GroupID]bool{}, formerReplicas: map[GroupID][]ID{}, logBases: map[GroupID]entryID{},
	}
}

func (s *replayState) applyRecord(record []byte, location wal.Location) error {
	reader := codec.NewReader(record)
	kind, group := recordKind(reader.Byte()), GroupID(reader.Uint())
	switch kind {
	case recordStart:
		s.start = readStart(&reader)
	case recordDescriptor, recordCheckpointDescriptor:
		d := readDescriptor(&reader)
		if kind == recordCheckpointDescriptor {
			d.genesis, d.checkpointMetadata = nil, d.genesis
		}
		if d.origin > originCheckpoint {
			return fmt.Errorf("group %d: unsupported origin %d, expected 0 to %d", group, d.origin, originCheckpoint)
		}
		s.getReplica(group).descriptor = d
		delete(s.removedGroups, group)
	case recordHardState:
		s.getReplica(group).hardState = hardState{reader.Uint(), reader.Uint(), reader.Uint()}
	case recordEntry, recordCompressedEntry:
		entry := readEntry(&reader)
		if entry.GetIndex() == 0 {
			reader.Fail()
			break
		}
		if entryType := entry.GetType(); entryType > entryBranch {
			return fmt.Errorf("group %d: entry %d has the unsupported type %d, expected 0 to %d", group, entry.GetIndex(), entryType, entryBranch)
		}
		if kind == recordCompressedEntry {
			if err := replaceWithPlaceholder(entry); err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			}
		}
		s.getReplica(group).log.replayEntry(entry, location)
	case recordClearLog:
		s.getReplica(group).log = entryLog{}
	case recordRemoval:
		delete(s.replicas, group)
		s.removedGroups[group] = reader.Bool()
	case recordFormerReplicas:
		s.formerReplicas[group] = readIDs(&reader)
	case recordDataVersion:
		version, err := parseDataVersion(reader.Uint())
		if err != nil {
			return err
		}
		s.version = max(s.version, version)
	case recordLogReaders:
		s.logReaders = readLogReaders(&reader)
	case recordLogBase:
		s.logBases[group] = readEntryID(&reader)
	default:
		return fmt.Errorf("unsupported record kind %d, expected 1 to %d", kind, recordCompressedEntry)
	}
	return reader.Err()
}

func (s *replayState) getReplica(group GroupID) *storedReplica {
	if s.replicas[group] == nil {
		s.replicas[group] = &storedReplica{}
	}
	return s.replicas[group]
}
