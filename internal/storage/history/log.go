// Package history stores one shard's part of every transaction, permanently, and indexes it.
package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

// minCompressedBytes is the least length of a body that is worth a general-purpose compressor. The
// encoding of a shorter one has already removed what such a compressor would find.
const minCompressedBytes = 1024

// maxReusedBodyBytes is the largest record whose buffers a Log keeps. It is above the largest request.
const maxReusedBodyBytes = 4 << 20

// maxSpareBufferCount is more than the buffers that one batch of entries fills.
const maxSpareBufferCount = 16

// Log is the history of one replica.
//
// Records are encoded one by one and packed into small checksummed pages, which fill segment files. A
// record's address is known when it is appended, and reading it takes one page. The indexes form a small
// log-structured merge tree of their own: a memtable for the latest records, then immutable runs that
// are merged in tiers. Neither a segment nor a posting takes memory once it is in a file.
//
// The apply queue only encodes and appends to memory. It queues the file operations as jobs, which run
// in order in the background. Nothing is durable until Sync, and Open discards what follows its state.
//
// Methods run on the apply queue unless their comment says otherwise.
type Log struct {
	// id is unique among the logs that have used cache.
	id       uint64
	ancestry ancestry
	// maxPredecessorKey is the highest time-ordered request key in ancestry.predecessors.
	maxPredecessorKey atomic.Uint64
	runtime           platform.Runtime
	directory         directory
	cache             *Cache
	segments          segmentReader
	memtableCapacity  int
	bufferPageCount   uint64
	isClosed          atomic.Bool
	lastRunNumber     atomic.Uint64
	maintenance       *pacing.Budget
	// viewCount is the number of open views, which is incremented under mutex. spareBuffers are in none of them.
	viewCount       atomic.Int32
	spareBuffers    chan *pageBuffer
	archive         *Archive
	archiveProgress archiveProgress
	// confirmedState is the last confirmed state.
	confirmedState atomic.Pointer[state]
	// confirmedSegmentCount is the number of sealed segments in the last confirmed state.
	confirmedSegmentCount atomic.Uint64
	// indexedSegmentCount is the number of segments that the runs of that state cover. Open reads the later ones.
	indexedSegmentCount atomic.Uint64
	archivedTimestamps  timestampCache
	reportDamage        func(error)
	requestCheckpoint   func()
	// inheritedPageCount is what the log lacked when it opened a state of an earlier release, or else unknownPageCount.
	inheritedPageCount uint64
	// publishedVersion is version, for the readers that need no file of it.
	publishedVersion atomic.Pointer[version]
	// sealedTimestamp is at least the timestamp of every record in a sealed segment.
	sealedTimestamp atomic.Int64

	// The apply queue owns these fields.
	tail     tail
	memtable *memtable
	// memtable is frozen when it has freezePostingCount postings, or the tail has reached freezePageNumber.
	freezePostingCount int
	freezePageNumber   uint64
	recentRequests     recentRequests
	lookup             loggedLookup
	// freezesAtSync is true from an Open that read the archive until the next Sync, whose state opens without it.
	freezesAtSync bool
	// unloggedPageCount, if it is not 0, is a redundantPageCount that this replica has taken, and that no entry has had yet.
	unloggedPageCount uint64
	// maxLateness is the most by which the timestamp of a late record is below that of an earlier record.
	maxLateness int64
	// queuedPageCount is the number of pages that have been given to jobs.
	queuedPageCount  uint64
	hasNewJobs       bool
	body, compressed []byte
	requestView      View
	// appendedHash is the result of TakeDigest.
	appendedHash uint64

	// jobMutex is held while jobs run, and protects these fields.
	jobMutex sync.Mutex
	writer   segmentWriter
	jobError error

	// mutex protects the remaining fields, and is never held during I/O.
	mutex   sync.Mutex
	version *version
	// buffers has the pages that may not be in a file yet. It is never empty, and its elements are never overwritten.
	buffers []*pageBuffer
	jobs    []job
	// hasJobTask is true while a background task is due to run the jobs.
	hasJobTask bool
	// sequence is that of the last state, and confirmedSequence that of the last confirmed one.
	sequence, confirmedSequence uint64
	// archiveManifest changes only on the apply queue.
	archiveManifest ArchiveManifest
	// obsoleteRuns have been merged, but a state that may still be opened lists them.
	obsoleteRuns []*run
	taskCount    int
	onClosed     func()
}

// Append adds a copy of record, whose timestamp is not negative.
func (l *Log) Append(record *meridianv1.TransactionRecord) {
	l.body, l.ancestry.minTimestamp = AppendBody(l.body[:0], record), min(l.ancestry.minTimestamp, record.Timestamp)
	l.appendedHash = digest.HashBytes(l.appendedHash+digest.HashPair(uint64(record.Timestamp), record.TransactionId), l.body)
	body, flags := l.body, selectBit(record.Error != nil, rejectionFlag)
	if len(body) >= minCompressedBytes {
		if l.compressed = s2.Encode(l.compressed[:cap(l.compressed)], body); len(l.compressed) < len(body)-len(body)/8 {
			body, flags = l.compressed, flags|compressedFlag
		}
	}
	address, isLate := l.tail.appendFrame(GetPosition(record), flags, body)
	if len(l.body) > maxReusedBodyBytes {
		l.body, l.compressed = nil, nil
	}
	if l.indexRecord(record, address, isLate) {
		l.maxLateness = max(l.maxLateness, l.tail.openPage.maxTimestamp-record.Timestamp)
	}
	if l.memtable.postingCount >= l.freezePostingCount || l.tail.pageNumber >= l.freezePageNumber {
		l.freezeMemtable()
	}
}

// TakeDigest returns a hash of the records that were appended since its last call.
func (l *Log) TakeDigest() uint64 {
	hash := l.appendedHash
	l.appendedHash = 0
	return hash
}

// indexRecord adds the postings of record, and reports whether one of them is in indexLate.
func (l *Log) indexRecord(record *meridianv1.TransactionRecord, address recordAddress, isLate bool) bool {
	if requestKey, hasRequest := l.memtable.addAllPostings(record, address, isLate); hasRequest {
		l.recentRequests.addKey(requestKey, address)
	}
	return isLate && record.Error == nil
}

// replaceBuffer queues the rest of the tail's full buffer and returns the next one.
func (l *Log) replaceBuffer() *pageBuffer {
	// A running task may remove the full buffer as soon as its job is queued.
	added := l.addBuffer()
	l.queuePages(l.tail.pageNumber)
	if l.tail.pageNumber%l.segments.pagesPerSegment < l.bufferPageCount {
		l.sealedTimestamp.Store(l.tail.openPage.maxTimestamp)
	}
	return added
}

func (l *Log) addBuffer() *pageBuffer {
	var added *pageBuffer
	select {
	case added = <-l.spareBuffers:
		clear(added.data)
	default:
		added = &pageBuffer{data: make([]byte, l.bufferPageCount*pageBytes)}
	}
	added.firstPage = l.tail.pageNumber
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = append(l.buffers, added)
	return added
}

// queuePages queues a job that writes the pages of the tail's buffer before end.
func (l *Log) queuePages(end uint64) {
	buffer, first := l.tail.buffer, l.queuedPageCount
	l.queuedPageCount = end
	l.queueJob(job{run: func() error {
		if err := l.writer.writePages(first, buffer.getPages(first, end)); err != nil || end < buffer.getEndPage() {
			return err
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.buffers = slices.Clone(l.buffers[1:]); l.viewCount.Load() == 0 && len(l.spareBuffers) < maxSpareBufferCount {
			l.spareBuffers <- buffer
		}
		return nil
	}})
}

// freezeMemtable starts a new memtable and queues a job that writes the full one as a run.
func (l *Log) freezeMemtable() {
	frozen := l.memtable
	frozen.endAddress, frozen.maxTimestamp = l.tail.getEndAddress(), l.tail.openPage.maxTimestamp
	l.freezePostingCount, l.freezePageNumber = l.memtableCapacity, l.getFreezePageNumber(l.tail.pageNumber)
	if l.ancestry.successor != nil {
		l.memtable = new(memtable)
	} else if l.memtable = l.cache.memtables.take(); l.memtable == nil {
		l.memtable = newMemtableLike(frozen)
	}
	l.updateVersion(func(next *version) { next.memtables = append(next.memtables, l.memtable) })
	l.queueJob(job{run: func() error { return l.writeMemtable(frozen) }})
}

func (l *Log) writeMemtable(frozen *memtable) error {
	writer, err := l.createRun(0, frozen.endAddress, frozen.maxTimestamp)
	if err != nil {
		return err
	}
	if err := writer.writeMemtable(frozen); err != nil {
		return errors.Join(err, writer.run.file.Close())
	}
	l.updateVersion(func(next *version) { next.runs, next.memtables = append(next.runs, writer.run), next.memtables[1:] })
	l.startMerges()
	return nil
}

// reportReadError is reportError for a read on which the log's state does not depend: that of a query, a merge or the
// archive. Damage and a lack of resources then fail only that read.
func (l *Log) reportReadError(err error) error {
	isDamage := diskio.IsDamage(err)
	if !isDamage && !diskio.IsTransient(err) {
		return l.reportError(err)
	}
	if err = fmt.Errorf("history %s: %w", l.directory.path, err); isDamage && !l.isClosed.Load() {
		l.reportDamage(err)
	}
	return err
}

// reportError adds the directory to err, if it is not nil, and stops the node. Once the log is closed,
// its files may be gone, and a late reader's error is not fatal. Until then, a missing file or directory is corruption.
func (l *Log) reportError(err error) error {
	if err == nil {
		return nil
	}
	if !l.isClosed.Load() {
		err = classifyFileError(err)
	}
	err = fmt.Errorf("history %s: %w", l.directory.path, err)
	if !l.isClosed.Load() && !errors.Is(err, ErrArchiveUnavailable) && !errors.Is(err, ErrLargeRecord) && !errors.Is(err, ErrDeadlineExceeded) {
		l.runtime.Fatal(err)
	}
	return err
}
