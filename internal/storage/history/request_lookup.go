package history

import (
	"cmp"
	"errors"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

// maxLoggedRecordBytes bounds the records of a RequestLookup.
const maxLoggedRecordBytes = 64 << 10

// lookupAddressBits of the encoded end of a RequestLookup hold its address, and the others the low bits of its generation.
const lookupAddressBits = 48

// RequestLookup is what a log has of one request ID before an address, and in its predecessors.
//
// Addresses are equal on all replicas and records never change, so it stays true everywhere. The leader finds it off the apply
// queue, and logs it before the command. FindRequest then searches only the newest records, with the same result as a full
// search, so no replica waits for a disk or the archive. See journal/design/request-id-lookups.md.
type RequestLookup struct {
	actor      uint64
	requestID  command.RequestID
	endAddress recordAddress
	// generation is that of the log. The log of a later merge has other addresses, and ignores the lookup.
	generation uint16
	// entries holds the records, the latest first.
	entries []Entry
}

// StartRequestLookup returns the RequestLookup for all records of the view, but without the result of FindRequest.
func (v *View) StartRequestLookup(actor uint64, requestID command.RequestID) *RequestLookup {
	return v.log.newRequestLookup(actor, requestID, makeAddress(v.pageCount, v.openPage.recordCount))
}

func (l *Log) newRequestLookup(actor uint64, requestID command.RequestID, endAddress recordAddress) *RequestLookup {
	return &RequestLookup{actor: actor, requestID: requestID, endAddress: endAddress, generation: uint16(l.ancestry.id.generation)}
}

// WithRecords completes a result of StartRequestLookup, which may be nil. It returns nil if records are too large to be logged.
func (r *RequestLookup) WithRecords(records []*meridianv1.TransactionRecord) *RequestLookup {
	if r == nil {
		return nil
	}
	sizeBytes := 0
	for _, record := range records {
		body := AppendBody(nil, record)
		if sizeBytes += len(body); sizeBytes > maxLoggedRecordBytes {
			return nil
		}
		r.entries = append(r.entries, Entry{GetPosition(record), body})
	}
	return r
}

// Append appends the encoding of r to buffer.
func (r *RequestLookup) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(append(codec.AppendUint(buffer, r.actor), r.requestID[:]...), uint64(r.generation)<<lookupAddressBits|uint64(r.endAddress))
	for _, entry := range r.entries {
		buffer = codec.AppendBytes(codec.AppendUint(codec.AppendInt(buffer, entry.Timestamp), entry.TransactionID), entry.Body)
	}
	return buffer
}

// loggedLookup is a decoded RequestLookup.
type loggedLookup struct {
	actor      uint64
	requestID  command.RequestID
	endAddress recordAddress
	records    []*meridianv1.TransactionRecord
}

// SetRequestLookup takes an encoded RequestLookup, which FindRequest uses until the next call.
func (l *Log) SetRequestLookup(encoded []byte) error {
	reader := codec.NewReader(encoded)
	l.lookup = loggedLookup{actor: reader.Uint()}
	copy(l.lookup.requestID[:], reader.Raw(requestIDBytes))
	end := reader.Uint()
	if uint16(end>>lookupAddressBits) != uint16(l.ancestry.id.generation) {
		l.lookup = loggedLookup{}
		return reader.Err()
	}
	for l.lookup.endAddress = recordAddress(end % (1 << lookupAddressBits)); reader.Len() > 0; {
		record, err := new(Decoder).Decode(Entry{Position{reader.Int(), reader.Uint()}, reader.Bytes()})
		if err != nil {
			return err
		}
		l.lookup.records = append(l.lookup.records, record.CloneVT())
	}
	return reader.Err()
}

// FindRequest returns the records with a result or a rejection of (actor, requestID), the latest first. Without a RequestLookup
// of that ID it may read any run, and waits for the archive if it needs that, since every replica must get the same answer.
// After an I/O error or corruption it stops the node and panics, because the replica cannot continue.
func (l *Log) FindRequest(actor uint64, requestID command.RequestID) []*meridianv1.TransactionRecord {
	key := makeRequestKey(actor, requestID[:])
	if key < unorderedRequestBit && l.recentRequests.isNew(key) {
		return nil
	}
	var known loggedLookup
	findRecords := (*View).FindRequest
	if l.lookup.actor == actor && l.lookup.requestID == requestID {
		if known, findRecords = l.lookup, (*View).findOwnRequest; l.recentRequests.isNewFrom(key, known.endAddress) {
			return known.records
		}
	}
	l.initializeView(&l.requestView)
	defer l.requestView.Close()
	l.requestView.waitsForArchive, l.requestView.minAddress = true, known.endAddress
	records, err := findRecords(&l.requestView, actor, requestID)
	for errors.Is(err, diskio.ErrSourceUnavailable) {
		// The read has already waited.
		records, err = findRecords(&l.requestView, actor, requestID)
	}
	if err != nil {
		l.runtime.Fatal(err)
		panic(err)
	}
	return append(records, known.records...)
}

// ScreenRequest decides, from memory alone, whether a command with a request ID can be logged at once, because no replica
// will need more than its newest records to check it. If so, a lookup that is not nil must be logged before it. If not, the
// caller needs View.FindRequest first. now is the wall time. The method is safe on any goroutine.
func (l *Log) ScreenRequest(actor uint64, requestID command.RequestID, now int64) (lookup *RequestLookup, mayLog bool) {
	if lookup, mayLog = l.screenOwnRecords(actor, requestID, now); !mayLog || len(l.ancestry.predecessors) == 0 {
		return lookup, mayLog
	}
	key := makeRequestKey(actor, requestID[:])
	// A repair raises maxPredecessorKey before it closes the gap, so the gaps are checked first.
	if l.mayPredecessorsLackRequest(command.AccountSlot(actor), key, now) {
		return nil, false
	}
	if l.maxPredecessorKey.Load() < key && key < unorderedRequestBit {
		return lookup, true
	}
	if l.mayPredecessorsHaveRequest(command.AccountSlot(actor), key) {
		return nil, false
	}
	// Another replica has other runs of the predecessors, whose filters may match.
	return cmp.Or(lookup, l.newRequestLookup(actor, requestID, 0)), true
}

func (l *Log) screenOwnRecords(actor uint64, requestID command.RequestID, now int64) (lookup *RequestLookup, mayLog bool) {
	current := l.publishedVersion.Load()
	if current.incompleteRun != nil && current.mayLackRequest(makeRequestKey(actor, requestID[:]), now) {
		return nil, false
	}
	if current.getFirstAddress(len(current.runs)) < current.droppableAddress {
		// Another replica may have dropped a record that is in no run here.
		return nil, l.IsRecentRequest(actor, requestID, now)
	}
	if milliseconds, isTimeOrdered := GetRequestTime(requestID[:]); isTimeOrdered && current.maxRequestTime < milliseconds && milliseconds < maxOrderedTime {
		return nil, true
	}
	key := makeRequestKey(actor, requestID[:])
	endAddress := current.getFirstAddress(len(current.runs))
	if key >= unorderedRequestBit {
		if !current.lacksUnorderedKey(key) {
			return nil, false
		}
	} else if endAddress = current.findFirstCandidate(key); endAddress < current.getFirstAddress(len(current.runs)) {
		// A backlog has many delayed requests, which recentRequests checks faster than a lookup.
		if !l.recentRequests.isRemembered(key) || endAddress < max(current.droppableAddress, current.firstLocalAddress) {
			return nil, false
		}
	}
	return l.newRequestLookup(actor, requestID, endAddress), true
}

// findFirstCandidate returns the start of the oldest run that may have the time-ordered key, or else the end of the runs.
func (v *version) findFirstCandidate(key uint64) recordAddress {
	for _, searched := range v.archived {
		if searched.objects.firstAddress < v.firstLocalAddress && searched.mayContain(indexRequest, key, key) {
			return searched.objects.firstAddress
		}
	}
	index := 0
	for index < len(v.runs) && !v.runs[index].mayContain(indexRequest, key, key) {
		index++
	}
	return v.getFirstAddress(index)
}

// lacksUnorderedKey reports whether the cached filters show that no run has key. It first starts to load the lines of all, so
// that their cache misses overlap.
func (v *version) lacksUnorderedKey(key uint64) bool {
	lines := make([]*filterLine, 0, 64)
	for _, filtered := range v.filteredRuns {
		line, _ := filtered.findFilterLine(key, readCached)
		if line == nil {
			return false
		}
		cpucache.Prefetch(line)
		lines = append(lines, line)
	}
	return !slices.ContainsFunc(lines, func(line *filterLine) bool { return line.mayContain(key) })
}

// summarizeRequests sets the fields of v that ScreenRequest needs.
func (v *version) summarizeRequests(manifest ArchiveManifest) {
	for _, listed := range slices.Concat(v.archived, v.runs) {
		v.maxRequestTime = max(v.maxRequestTime, int64(listed.requests.maxOrderedKey>>requestHashBits))
		isSearched := listed.objects == nil || listed.objects.firstAddress < v.firstLocalAddress
		if isSearched && listed.trees[indexRequest].maxKey >= unorderedRequestBit {
			v.filteredRuns = append(v.filteredRuns, cmp.Or(v.findFilterCopy(listed), listed))
		}
	}
	v.droppableAddress = makeAddress(min(manifest.getDroppablePageCount(), maxAddress.getPageNumber()), 0)
}
