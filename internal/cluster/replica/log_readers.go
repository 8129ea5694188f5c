package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// A reader is a process outside the cluster that copies the committed entries of all shards, such as a continuous backup.
// Every replica keeps the entries that it lacks, as a leader does for a follower, and within the same limit.
// A new replica's log starts at its snapshot, so the host also keeps those of a removed replica, until it closes.
// A snapshot's recipient inherits the sender's readers, because one that is down cannot call a node that has joined since.
// Each host stores its readers in the write-ahead log, when their set changes and with each truncation. A stored position
// may thus be behind the reader's, but it keeps every entry that the host had kept before it restarted.

// logReaderTimeout is the time after its last RetainEntries call, or after the host's start, at which a reader is forgotten.
const logReaderTimeout = time.Hour

// ErrEntriesReleased reports that the replica no longer has, or never had, the first of the requested entries.
var ErrEntriesReleased = errors.New("the replica does not have the entries any more")

type logReader struct {
	indexes  map[GroupID]uint64
	deadline time.Duration
}

// Entry is a committed entry for a Machine.
type Entry struct {
	Index uint64
	Data  []byte
}

// EntryRange is the committed entries of a group after AfterIndex, up to LastIndex.
type EntryRange struct {
	AfterIndex, LastIndex uint64

	log   *wal.Log
	batch applyBatch
}

// RetainEntries keeps each shard's entries after its element of indexes, or all of them if it has none, until the
// next call with readerID. The host keeps indexes.
func (h *Host) RetainEntries(readerID uint64, indexes map[GroupID]uint64) {
	h.postRequest(func() { h.setLogReader(readerID, logReader{indexes, h.now + logReaderTimeout}) })
}

func (h *Host) setLogReader(readerID uint64, reader logReader) {
	_, isKnown := h.logReaders[readerID]
	if h.logReaders[readerID] = reader; !isKnown {
		h.writes.addRecords(nil, encodeLogReaders(h.logReaders))
	}
	h.updateLogReaders()
}

// restoreLogReaders takes the result of readLogReaders. It follows the addition of the stored groups.
func (h *Host) restoreLogReaders(stored map[uint64]map[GroupID]uint64) {
	h.logReaders = map[uint64]logReader{}
	for readerID, indexes := range stored {
		h.logReaders[readerID] = logReader{indexes, h.now + logReaderTimeout}
	}
	h.updateLogReaders()
}

func encodeLogReaders(readers map[uint64]logReader) wal.Record {
	buffer := codec.AppendUint(beginRecord(recordLogReaders, 0), uint64(len(readers)))
	for _, readerID := range slices.Sorted(maps.Keys(readers)) {
		indexes := readers[readerID].indexes
		buffer = codec.AppendUint(codec.AppendUint(buffer, readerID), uint64(len(indexes)))
		for _, group := range getSortedKeys(indexes) {
			buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(group)), indexes[group])
		}
	}
	return wal.Record{Header: buffer}
}

// readLogReaders returns the indexes of each reader, by its ID.
func readLogReaders(reader *codec.Reader) map[uint64]map[GroupID]uint64 {
	readers := map[uint64]map[GroupID]uint64{}
	for readerCount := reader.Uint(); readerCount > 0 && reader.Err() == nil; readerCount-- {
		readerID, indexes := reader.Uint(), map[GroupID]uint64{}
		for groupCount := reader.Uint(); groupCount > 0 && reader.Err() == nil; groupCount-- {
			group := GroupID(reader.Uint())
			indexes[group] = reader.Uint()
		}
		readers[readerID] = indexes
	}
	return readers
}

func (g *group) sendLogReaders(recipient ID) {
	for _, readerID := range slices.Sorted(maps.Keys(g.host.logReaders)) {
		if timeout := g.host.logReaders[readerID].deadline - g.host.now; timeout > 0 {
			g.sendMessage(message{kind: messageLogReader, to: recipient, term: g.hardState.term, number: readerID, entry: entryID{index: uint64(timeout)}})
		}
	}
}

// broadcastLogReaders sends the host's readers to the other voters, because a leader whose disk was replaced has none to send with a snapshot.
func (g *group) broadcastLogReaders() {
	for _, voter := range g.configuration.voters {
		if voter != g.replica {
			g.sendLogReaders(voter)
		}
	}
}

// inheritLogReader keeps all entries for a reader that the host does not know, until its first RetainEntries call or for timeout.
func (h *Host) inheritLogReader(readerID uint64, timeout time.Duration) {
	if _, isKnown := h.logReaders[readerID]; !isKnown {
		h.setLogReader(readerID, logReader{deadline: h.now + timeout})
	}
}

// updateLogReaders forgets the readers that have timed out, and sets each group's readerIndex.
func (h *Host) updateLogReaders() {
	readerCount := len(h.logReaders)
	maps.DeleteFunc(h.logReaders, func(_ uint64, reader logReader) bool { return h.now >= reader.deadline })
	if len(h.logReaders) < readerCount {
		h.writes.addRecords(nil, encodeLogReaders(h.logReaders))
	}
	for _, g := range h.groups {
		g.updateReaderIndex()
	}
	h.removedReplicas = slices.DeleteFunc(h.removedReplicas, func(g *group) bool {
		// Without readers it stays until its segments are released, since a reader may not have found this node yet.
		g.updateReaderIndex()
		return g.log.base.index >= g.dispatched.index || g.hasReaders() && g.readerIndex >= g.dispatched.index
	})
}

func (g *group) updateReaderIndex() {
	g.readerIndex = math.MaxUint64
	for _, reader := range g.host.logReaders {
		g.readerIndex = min(g.readerIndex, reader.indexes[g.id])
	}
}

// keepLogForReaders is called before a removed replica stops.
func (g *group) keepLogForReaders() {
	if g.raft != nil && !g.isSuspect && g.id != TopologyGroupID {
		g.log.evictEntries(len(g.log.cache))
		g.host.removedReplicas = append(g.host.removedReplicas, g)
	}
}

// findRemovedReplica returns a removed replica of id that has the committed entry after afterIndex, as for FindEntries, or nil.
func (h *Host) findRemovedReplica(id GroupID, afterIndex uint64) *group {
	for _, g := range h.removedReplicas {
		if index := cmp.Or(afterIndex, g.initial.index); g.id == id && g.log.base.index <= index && index < g.dispatched.index {
			return g
		}
	}
	return nil
}

func (g *group) hasReaders() bool { return len(g.host.logReaders) > 0 && g.id != TopologyGroupID }

// getLastUnneededIndex returns the last entry that need not be cached. Readers ask the leader first, which then
// leaves the disk to the log's writes.
func (g *group) getLastUnneededIndex() uint64 {
	if g.hasReaders() && g.isLeader() {
		return min(g.dispatched.index, g.readerIndex)
	}
	return g.dispatched.index
}

// getSegmentForReaders returns the oldest segment that the replica keeps for readers, or the maximum value.
func (g *group) getSegmentForReaders(lastSegment uint64) uint64 {
	if !g.hasReaders() || g.host.disk.isFull || g.readerIndex == math.MaxUint64 {
		return math.MaxUint64
	}
	oldestAllowed := lastSegment - min(lastSegment, uint64(g.host.tuning.MaxLogBytes/g.host.tuning.SegmentBytes))
	return max(g.getSegmentAfter(g.readerIndex), oldestAllowed)
}

// FindEntries passes done, on the host's queue, the entries of group after afterIndex and up to lastIndex, or the
// first of them that reach maxBytes. An afterIndex of 0 stands for the index at which the group was created, and a
// lastIndex of math.MaxUint64 for the last entry that the replica knows to be committed. The entries of a removed replica may end earlier.
func (h *Host) FindEntries(group GroupID, afterIndex, lastIndex uint64, maxBytes int64, done func(*EntryRange, error)) {
	h.postRequest(func() {
		g, removed := h.groupsByID[group], h.findRemovedReplica(group, afterIndex)
		if g != nil && removed == nil && lastIndex == math.MaxUint64 {
			lastIndex = max(afterIndex, g.dispatched.index)
		}
		if removed != nil {
			g, lastIndex = removed, min(lastIndex, removed.dispatched.index)
		} else if g == nil || g.raft == nil || g.isSuspect || lastIndex > g.dispatched.index {
			done(nil, fmt.Errorf("this node has no replica of group %d that has committed entry %d", group, lastIndex))
			return
		}
		if afterIndex == 0 {
			afterIndex = g.initial.index
		}
		if afterIndex < g.log.base.index {
			done(nil, fmt.Errorf("%w: its log starts after index %d, expected at most %d", ErrEntriesReleased, g.log.base.index, afterIndex))
			return
		}
		found := &EntryRange{AfterIndex: afterIndex, LastIndex: afterIndex, log: h.log}
		for found.LastIndex < lastIndex && found.batch.totalBytes < maxBytes {
			found.LastIndex++
			slot := g.log.getSlot(found.LastIndex)
			found.batch.totalBytes += int64(slot.dataBytes + entryOverheadBytes)
			if entry := g.log.getEntry(found.LastIndex); entry.GetType() == raftpb.EntryNormal && slot.dataBytes > 0 {
				found.batch.addEntry(entry, slot.location, isPlaceholder(entry))
			}
		}
		done(found, nil)
	})
}

// Read returns the entries of the range that are for the machine, whose data the caller does not modify. It may
// block on the disk, and is safe on any goroutine.
func (r *EntryRange) Read() ([]Entry, error) {
	if err := r.batch.loadEntries(r.log); errors.Is(err, wal.ErrReleased) {
		return nil, errors.Join(ErrEntriesReleased, err)
	} else if err != nil {
		return nil, err
	}
	return r.batch.entries, nil
}
