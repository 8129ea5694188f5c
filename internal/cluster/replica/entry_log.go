package replica

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// entryOverheadBytes is what an entry counts for in a size limit, besides its data.
const entryOverheadBytes = 64

// placeholderData stands in for the data of an evicted entry. It is never read or written.
var placeholderData [maxInflightBytes]byte

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &placeholderData[0]
}

// newEntry allocates an entry together with its optional fields.
func newEntry(id entryID, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	allocation := &struct {
		entry     raftpb.Entry
		id        entryID
		entryType raftpb.EntryType
	}{id: id, entryType: entryType}
	entry := &allocation.entry
	entry.Term, entry.Index, entry.Type, entry.Data = &allocation.id.term, &allocation.id.index, &allocation.entryType, data
	return entry
}

func getEntryID(entry *raftpb.Entry) entryID { return entryID{entry.GetTerm(), entry.GetIndex()} }

// entryLog indexes a group's durable entries, and implements the log part of raft.Storage without I/O.
//
// It keeps a pointer-free slot for every retained entry, and the data of the newest entries only. For an
// evicted entry, Entries returns a placeholder of the same size. The library only counts its bytes, and the
// host reads the data from the write-ahead log on another queue before it sends or applies the entry.
type entryLog struct {
	// base is the entry before slots[0]. Its term is 0 from a replay until restoreBaseTerm or attachCheckpoint.
	base  entryID
	slots []entrySlot
	// cache holds the entries of the last len(cache) slots.
	cache       []*raftpb.Entry
	cachedBytes int64
	// configurationChanges holds the retained entries that change the configuration. They are never evicted.
	configurationChanges map[uint64]*raftpb.Entry
	// firstIntactSegment is the segment after the last one in which a read may have found corruption, or 0.
	firstIntactSegment uint64
}

type entrySlot struct {
	term      uint64
	dataBytes int
	location  wal.Location
}

func (l *entryLog) getLastIndex() uint64 { return l.base.index + uint64(len(l.slots)) }

func (l *entryLog) getLastEntry() entryID {
	if len(l.slots) == 0 {
		return l.base
	}
	return entryID{l.slots[len(l.slots)-1].term, l.getLastIndex()}
}

// getSlot returns the slot of index, or nil if the entry is not retained.
func (l *entryLog) getSlot(index uint64) *entrySlot {
	if index <= l.base.index || index > l.getLastIndex() {
		return nil
	}
	return &l.slots[index-l.base.index-1]
}

func (l *entryLog) hasEntry(id entryID) bool {
	term, err := l.Term(id.index)
	return err == nil && term == id.term
}

// appendEntry adds a durable entry, whose index must be from base.index+1 to one after the last.
func (l *entryLog) appendEntry(entry *raftpb.Entry, location wal.Location) {
	l.appendSlot(entry, location)
	l.cache = append(l.cache, entry)
	l.cachedBytes += getEntryBytes(entry)
}

// replayEntry adds an entry that aliases a replay buffer. An entry that does not connect starts a new log.
func (l *entryLog) replayEntry(entry *raftpb.Entry, location wal.Location) {
	if index := entry.GetIndex(); index <= l.base.index || index > l.getLastIndex()+1 {
		*l = entryLog{base: entryID{index: index - 1}}
	}
	if entry.GetType() != raftpb.EntryNormal {
		entry.Data = bytes.Clone(entry.Data)
	}
	l.appendSlot(entry, location)
}

func (l *entryLog) appendSlot(entry *raftpb.Entry, location wal.Location) {
	if index := entry.GetIndex(); index <= l.getLastIndex() {
		l.evictEntries(len(l.cache))
		l.slots = l.slots[:index-l.base.index-1]
		maps.DeleteFunc(l.configurationChanges, func(other uint64, _ *raftpb.Entry) bool { return other >= index })
	}
	l.slots = append(l.slots, entrySlot{entry.GetTerm(), len(entry.GetData()), location})
	if entry.GetType() != raftpb.EntryNormal {
		if l.configurationChanges == nil {
			l.configurationChanges = map[uint64]*raftpb.Entry{}
		}
		l.configurationChanges[entry.GetIndex()] = entry
	}
}

// restoreBaseTerm completes base after a replay, if it is the committed entry. Otherwise attachCheckpoint may have to give up the
// first retained entry, which a member that lags may need.
func (l *entryLog) restoreBaseTerm(committed entryID) {
	if committed.index > 0 && committed.index == l.base.index {
		l.base = committed
	}
}

// attachCheckpoint checks that the log continues from the machine's last entry, and completes base.
func (l *entryLog) attachCheckpoint(checkpoint entryID) error {
	switch {
	case len(l.slots) == 0 || l.getLastIndex() < checkpoint.index:
		*l = entryLog{base: checkpoint}
	case l.base.index == checkpoint.index:
		l.base = checkpoint
	case !l.hasEntry(checkpoint):
		return fmt.Errorf("log of entries %d to %d does not continue from checkpoint %d of term %d: %w",
			l.base.index+1, l.getLastIndex(), checkpoint.index, checkpoint.term, platform.ErrCorrupt)
	case l.base.term == 0:
		l.dropSlots(1)
	}
	return nil
}

// dropSegments forgets the entries in the segments before firstSegment.
func (l *entryLog) dropSegments(firstSegment uint64) {
	l.dropSlots(l.countSlotsBefore(firstSegment))
}

func (l *entryLog) countSlotsBefore(segment uint64) int {
	return sort.Search(len(l.slots), func(index int) bool { return l.slots[index].location.Segment >= segment })
}

// countBytes returns the size of the retained entries after afterIndex, up to lastIndex.
func (l *entryLog) countBytes(afterIndex, lastIndex uint64) (totalBytes int64) {
	for index := max(afterIndex, l.base.index) + 1; index <= min(lastIndex, l.getLastIndex()); index++ {
		totalBytes += int64(l.getSlot(index).dataBytes + entryOverheadBytes)
	}
	return totalBytes
}

// noteFailedRead notes that one of the entries at locations, which are in order and not empty, is unreadable.
func (l *entryLog) noteFailedRead(locations []wal.Location) {
	l.firstIntactSegment = max(l.firstIntactSegment, locations[len(locations)-1].Segment+1)
}

// dropDamagedSegments forgets the entries before firstIntactSegment, but none after lastIndex, which must be at least base.index.
func (l *entryLog) dropDamagedSegments(lastIndex uint64) {
	l.dropSlots(min(l.countSlotsBefore(l.firstIntactSegment), int(lastIndex-l.base.index)))
}

func (l *entryLog) dropSlots(count int) {
	if count == 0 {
		return
	}
	l.base = entryID{l.slots[count-1].term, l.base.index + uint64(count)}
	l.slots = l.slots[count:]
	l.evictEntries(max(0, len(l.cache)-len(l.slots)))
	maps.DeleteFunc(l.configurationChanges, func(index uint64, _ *raftpb.Entry) bool { return index <= l.base.index })
}

// trimCache evicts the oldest entries down to limitBytes, and those up to appliedIndex down to a sixteenth of it.
func (l *entryLog) trimCache(appliedIndex uint64, limitBytes int64) {
	for l.cachedBytes > limitBytes || l.cachedBytes > limitBytes/16 && l.cache[0].GetIndex() <= appliedIndex {
		l.evictEntries(1)
	}
}

func (l *entryLog) evictEntries(count int) {
	for _, entry := range l.cache[:count] {
		l.cachedBytes -= getEntryBytes(entry)
	}
	clear(l.cache[:count])
	l.cache = l.cache[count:]
}

func getEntryBytes(entry *raftpb.Entry) int64 {
	return int64(len(entry.GetData()) + entryOverheadBytes)
}

// FirstIndex implements raft.Storage.
func (l *entryLog) FirstIndex() (uint64, error) { return l.base.index + 1, nil }

// LastIndex implements raft.Storage.
func (l *entryLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// Term implements raft.Storage.
func (l *entryLog) Term(index uint64) (uint64, error) {
	switch slot := l.getSlot(index); {
	case slot != nil:
		return slot.term, nil
	case index == l.base.index:
		return l.base.term, nil
	case index < l.base.index:
		return 0, raft.ErrCompacted
	default:
		return 0, raft.ErrUnavailable
	}
}

// Entries implements raft.Storage.
func (l *entryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	for index := low; index < high; index++ {
		totalBytes += uint64(l.getSlot(index).dataBytes + entryOverheadBytes)
		if totalBytes > maxBytes && index > low {
			break
		}
		entries = append(entries, l.getEntry(index))
	}
	return slices.Clip(entries), nil
}

func (l *entryLog) getEntry(index uint64) *raftpb.Entry {
	if distance := l.getLastIndex() - index; distance < uint64(len(l.cache)) {
		return l.cache[uint64(len(l.cache))-1-distance]
	}
	if entry := l.configurationChanges[index]; entry != nil {
		return entry
	}
	slot := l.getSlot(index)
	return newEntry(entryID{slot.term, index}, raftpb.EntryNormal, placeholderData[:min(slot.dataBytes, len(placeholderData))])
}

// Snapshot implements raft.Storage. The result only makes the library emit MsgSnap, which the host replaces
// with a transfer of a new checkpoint.
func (l *entryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.base.index), Term: new(l.base.term)}}, nil
}

// raftStorage is the raft.Storage of a replica.
type raftStorage struct {
	*entryLog
	hardState     hardState
	configuration configuration
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.hardState.term), Vote: new(s.hardState.vote), Commit: new(s.hardState.commit)}
	return state, s.configuration.toConfState(), nil
}
