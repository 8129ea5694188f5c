package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A merge of two shards starts an empty log, whose predecessors are the logs of both shards and their own predecessors. A
// predecessor gets no further record, and nothing of it is rewritten: it keeps its addresses, its indexes and its
// ArchiveManifest, and moves to a redundant archive as any log does. Its files are in the directory of its successor, with a
// prefix. See journal/design/history-predecessors.md.
//
// The generation of a merged log is above those of its predecessors. The logs that have one slot therefore have different
// generations, and together hold each record of that slot once. Logs with other slots may have copies from before a split.

// logID tells the logs of one history apart, and those of all shards that have had one slot.
type logID struct {
	generation uint64
	// number is 0 for the log that receives the records, and otherwise 1 plus the first slot of the shard that closed it.
	number uint64
}

// getFilePrefix returns the start of the names of the log's files.
func (id logID) getFilePrefix() string {
	if id.number == 0 {
		return ""
	}
	return fmt.Sprintf("%d%s%d%[2]s", id.generation, prefixSeparator, id.number)
}

// predecessorState is the part of a state that describes one predecessor.
type predecessorState struct {
	state
	number uint64
	// slots are those for which the history reads this log. A split does not narrow them, but the next merge does.
	slots command.SlotRange
	// laterPageCount is the number of pages in the predecessors that have followed this one.
	laterPageCount uint64
}

func (p *predecessorState) getID() logID { return logID{p.generation, p.number} }

func (p *predecessorState) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, p.number), p.laterPageCount)
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(p.slots.First)), uint64(p.slots.Last))
	return codec.AppendBytes(buffer, p.encode())
}

func readPredecessorState(reader *codec.Reader) (read predecessorState) {
	read.number, read.laterPageCount = reader.Uint(), reader.Uint()
	read.slots = command.SlotRange{First: command.Slot(reader.Uint()), Last: command.Slot(reader.Uint())}
	var err error
	if read.state, err = decodeState(reader.Bytes()); err != nil || read.number == 0 || len(read.predecessors) > 0 {
		reader.Fail()
	}
	return read
}

// predecessor is a closed log. Its tail and its last memtable do not change after Open, so any goroutine may make a view.
type predecessor struct {
	// opened is the state as of Open. The runs and the manifest have changed since.
	opened predecessorState
	log    *Log
}

// ancestry places a log in its history. Only minTimestamp and lastProposer change after Open, on the apply queue.
type ancestry struct {
	id logID
	// minTimestamp is not above the timestamp of any record of the log itself. It is 0 in generation 0.
	minTimestamp int64
	// predecessors has the highest generation first, and then the lowest slots.
	predecessors []*predecessor
	// successor is nil, except in a predecessor, where it is the log that receives the records.
	successor      *Log
	laterPageCount uint64
	// lastProposer is the index in listLogs of the log with the last proposal.
	lastProposer int
}

// listLogs returns l and its predecessors.
func (l *Log) listLogs() []*Log {
	logs := []*Log{l}
	for _, listed := range l.ancestry.predecessors {
		logs = append(logs, listed.log)
	}
	return logs
}

// findLog returns the log of the history that has id, or nil.
func (l *Log) findLog(id logID) *Log {
	logs := l.listLogs()
	if index := slices.IndexFunc(logs, func(listed *Log) bool { return listed.ancestry.id == id }); index >= 0 {
		return logs[index]
	}
	return nil
}

// restorePredecessors opens those of opened. It starts no background work.
func (l *Log) restorePredecessors(options Options, opened state, names map[string][]string) error {
	options.Cache = l.cache
	for _, described := range opened.predecessors {
		closed := newLog(options, described.state, ancestry{id: described.getID(), successor: l, laterPageCount: described.laterPageCount})
		l.ancestry.predecessors = append(l.ancestry.predecessors, &predecessor{described, closed})
		if err := closed.restoreState(described.state, names[closed.directory.prefix]); err != nil {
			return fmt.Errorf("the files %s*: %w", closed.directory.prefix, err)
		}
		maxKey := closed.recentRequests.maxForgottenKey.Load()
		for _, request := range closed.memtable.postings[indexRequest] {
			if request.key < unorderedRequestBit {
				maxKey = max(maxKey, request.key)
			}
		}
		closed.noteRequestKeys(maxKey)
	}
	return nil
}

// noteRequestKeys notes that the log has time-ordered request keys up to maxKey that it has not appended since Open. It is safe on any goroutine.
func (l *Log) noteRequestKeys(maxKey uint64) {
	l.recentRequests.forgetKeys(maxKey)
	if successor := l.ancestry.successor; successor != nil {
		successor.recentRequests.forgetKeys(maxKey)
		raiseKey(&successor.maxPredecessorKey, maxKey)
	}
}

// writeLastRun starts to write the memtable of a predecessor, if it has postings.
func (l *Log) writeLastRun() {
	if l.memtable.postingCount > 0 {
		l.freezeMemtable()
		l.Flush()
	}
}

// capturePredecessors returns their states, but with the runs as of Open.
func (l *Log) capturePredecessors() (captured []predecessorState) {
	for _, listed := range l.ancestry.predecessors {
		current := listed.opened
		current.archiveManifest = listed.log.getArchiveManifest()
		captured = append(captured, current)
	}
	return captured
}

// closePredecessors calls done, on any goroutine, when all are closed.
func (l *Log) closePredecessors(done func()) {
	var openCount atomic.Int64
	openCount.Store(int64(len(l.ancestry.predecessors)) + 1)
	finishOne := func() {
		if openCount.Add(-1) == 0 {
			done()
		}
	}
	for _, listed := range l.ancestry.predecessors {
		listed.log.Close(finishOne)
	}
	finishOne()
}

// getLocalSegmentCount returns how many sealed segments the log keeps with a redundant archive. A predecessor keeps those that
// would be local if its successors had continued it.
func (l *Log) getLocalSegmentCount() uint64 {
	localCount, successor := l.getConfiguredSegmentCount(), l.ancestry.successor
	if successor == nil {
		return localCount
	}
	laterPageCount := l.ancestry.laterPageCount + successor.confirmedSegmentCount.Load()*successor.segments.pagesPerSegment
	return localCount - min(localCount, laterPageCount/l.segments.pagesPerSegment)
}

// mayPredecessorsLackRequest is version.mayLackRequest for those that have slot. It is safe on any goroutine.
func (l *Log) mayPredecessorsLackRequest(slot command.Slot, key uint64, now int64) bool {
	return slices.ContainsFunc(l.ancestry.predecessors, func(listed *predecessor) bool {
		return listed.opened.slots.Contains(slot) && listed.log.publishedVersion.Load().mayLackRequest(key, now)
	})
}

// mayPredecessorsHaveRequest reports, from memory alone, whether one that has slot may have the request key. It is safe on any goroutine.
func (l *Log) mayPredecessorsHaveRequest(slot command.Slot, key uint64) bool {
	return slices.ContainsFunc(l.ancestry.predecessors, func(listed *predecessor) bool {
		if !listed.opened.slots.Contains(slot) {
			return false
		}
		current := listed.log.publishedVersion.Load()
		if len(current.memtables) != 1 {
			// The last run is being written, or the log is closed.
			return true
		}
		if key >= unorderedRequestBit {
			return !current.lacksUnorderedKey(key)
		}
		return current.findFirstCandidate(key) < current.getFirstAddress(len(current.runs))
	})
}

// newMergedState returns the state of an empty log that follows predecessors.
func newMergedState(predecessors []predecessorState, generation, pagesPerSegment uint64) state {
	slices.SortFunc(predecessors, func(left, right predecessorState) int {
		return cmp.Or(cmp.Compare(right.generation, left.generation), cmp.Compare(left.slots.First, right.slots.First))
	})
	empty := tail{openPage: page{minTimestamp: math.MaxInt64}}
	return state{
		sequence: 1, pagesPerSegment: pagesPerSegment, openPage: empty.encodeOpenPage(),
		generation: generation, minTimestamp: math.MaxInt64, predecessors: predecessors,
	}
}
