// Package wal implements a node's write-ahead log: one sequence of records for all its Raft groups.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// maxFrameBytes is the size at which a group commit takes no further Append call.
	maxFrameBytes = 4 << 20
	// diskFullRetryInterval is the delay before a write that failed for lack of space is repeated.
	diskFullRetryInterval = 100 * time.Millisecond
)

// Record is the concatenation of Header and Payload. The log keeps both until the record is durable.
type Record struct{ Header, Payload []byte }

func (r Record) length() int { return len(r.Header) + len(r.Payload) }

// Location identifies a durable record.
type Location struct {
	// Segment is the number of the record's file. Later records never have a smaller one.
	Segment        uint64
	offset, length uint32
	checksum       uint64
}

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	Runtime   platform.Runtime
	// SegmentBytes is the size of a new segment file, rounded up to a multiple of BlockBytes.
	SegmentBytes int64
	// ReadsAhead makes Open read the next segment on another goroutine while it replays one. It is false in a simulation.
	ReadsAhead bool
	// Replay receives each stored record during Open, in order. record is valid only during the call.
	// Open fails with the error that Replay returns.
	Replay func(record []byte, location Location) error
	// OnDurable is called on the log's queue after each sync, with the sync's sequence number and the
	// locations of its records, in the order of the Append calls. locations is valid only during the call.
	OnDurable func(sequence uint64, locations []Location)
}

// Stats describes a Log.
type Stats struct {
	// FirstSegment and LastSegment are the numbers of the oldest retained segment and of the one being written.
	FirstSegment, LastSegment uint64
	// Sequence is the sequence number of the last sync, or 0 for an empty log.
	Sequence uint64
	// SyncCount and WrittenBytes count from Open.
	SyncCount, WrittenBytes uint64
	// IsDiskFull reports that a write waits for disk space.
	IsDiskFull bool
}

// Log is a write-ahead log in numbered segment files.
//
// One queue writes. It takes all records that were appended while the previous sync ran, writes them as
// one frame and syncs once. A frame is written only after the previous one is durable, so only
// the last frame can be torn: an invalid frame that is followed by a later one is corruption.
//
// Segments are filled with zeros before use, or recycled, by a second queue. A sync therefore changes no
// file metadata, except while the log grows fast, and a full disk fails the preparation of a segment instead of a write.
// Records then wait, unacknowledged, until there is space. Any other I/O error is passed to Runtime.Fatal.
//
// All methods are safe for concurrent use. Only Read blocks.
type Log struct {
	options    Options
	salt       uint64
	segments   *segmentPool
	writeQueue platform.Queue
	// writeTask and completeTask are method values, allocated once.
	writeTask, completeTask func()
	// firstSegment is stats.FirstSegment, for Read.
	firstSegment atomic.Uint64

	mutex          sync.Mutex
	pendingRecords []Record
	pendingBatches []batch
	// isWriteScheduled is true from the first pending record until the writer finds none.
	isWriteScheduled bool
	stats            Stats

	// The remaining fields belong to writeQueue.
	file      vfs.File
	fileBytes int
	tail      tail
	records   []Record
	frame     []byte
	locations []Location
}

// batch describes one Append or Release call.
type batch struct {
	recordCount, length int
	firstSegment        uint64
}

// tail is the end of the log. offset is a multiple of BlockBytes.
type tail struct {
	segment      uint64
	offset       int
	sequence     uint64
	firstSegment uint64
}

// Open replays the log in options.Directory, or creates it. A torn last frame is dropped. The error wraps
// platform.ErrCorrupt if an earlier frame or a segment is damaged or missing. The caller then calls Start or Discard.
func Open(options Options) (*Log, error) {
	if options.SegmentBytes < sectorBytes || options.SegmentBytes > 1<<30 {
		return nil, fmt.Errorf("log segment size %d bytes, expected %d to %d", options.SegmentBytes, sectorBytes, 1<<30)
	}
	options.SegmentBytes = int64(alignUp(int(options.SegmentBytes), BlockBytes))
	l := &Log{options: options}
	l.writeTask, l.completeTask = l.writeFrame, l.completeFrame
	if err := l.recover(); err != nil {
		return nil, fmt.Errorf("open log %s: %w", options.Directory, err)
	}
	l.firstSegment.Store(l.tail.firstSegment)
	l.stats = Stats{FirstSegment: l.tail.firstSegment, LastSegment: l.tail.segment, Sequence: l.tail.sequence}
	return l, nil
}

// Start starts the log's queues. It must precede Append, Release and Close.
func (l *Log) Start() {
	l.writeQueue = l.options.Runtime.NewQueue("wal-write")
	l.segments.start(l.tail.segment)
}

// Discard closes a log that was not started.
func (l *Log) Discard() { _ = l.file.Close() }

// Append adds records, which become durable atomically. The caller may reuse the slice but not the bytes
// that it refers to, and bounds how much it appends ahead of OnDurable.
func (l *Log) Append(records []Record) { l.Release(0, records) }

// Release appends records and, atomically with them, discards the segments before firstSegment, which must
// not exceed Stats.LastSegment. records must restate whatever the caller still needs from those segments.
func (l *Log) Release(firstSegment uint64, records []Record) {
	added := batch{recordCount: len(records), firstSegment: firstSegment}
	for _, record := range records {
		added.length += recordHeaderBytes + record.length()
	}
	l.mutex.Lock()
	l.pendingRecords = append(l.pendingRecords, records...)
	l.pendingBatches = append(l.pendingBatches, added)
	wasScheduled := l.isWriteScheduled
	l.isWriteScheduled = true
	l.mutex.Unlock()
	if !wasScheduled {
		l.writeQueue.Post(l.writeTask)
	}
}

// Stats returns the log's statistics.
func (l *Log) Stats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stats
}

// Close stops the log and calls done on one of its queues. Records that are not durable may be lost.
func (l *Log) Close(done func()) {
	l.writeQueue.Post(func() {
		l.writeQueue.Close()
		_ = l.file.Close() // Every write was synced, or is not acknowledged.
		l.segments.stop(done)
	})
}

// writeFrame writes and syncs the oldest pending records.
func (l *Log) writeFrame() {
	batchCount, merged := l.peekBatches()
	if batchCount == 0 {
		return
	}
	if l.tail.offset > 0 && l.tail.offset+frameHeaderBytes+merged.length > l.fileBytes && !l.advanceSegment() {
		return
	}
	firstSegment := max(l.tail.firstSegment, merged.firstSegment)
	l.frame = encodeFrame(l.frame, l.records, l.tail.sequence+1, firstSegment, l.salt+l.tail.segment)
	clear(l.records)
	if _, err := l.file.WriteAt(l.frame, int64(l.tail.offset)); IsDiskFull(err) {
		// The frame is larger than the segment, or the file system copies on write.
		l.waitForSpace()
		return
	} else if err != nil {
		l.fail("write", err)
		return
	}
	if err := l.file.SyncData(); err != nil {
		l.fail("sync", err)
		return
	}
	l.locations = l.locations[:0]
	payload := l.frame[frameHeaderBytes : frameHeaderBytes+merged.length]
	_ = visitRecords(payload, l.tail.segment, l.tail.offset, func(_ []byte, location Location) error {
		l.locations = append(l.locations, location)
		return nil
	})
	l.tail = tail{l.tail.segment, l.tail.offset + len(l.frame), l.tail.sequence + 1, firstSegment}
	l.popBatches(batchCount, merged.recordCount)
	l.writeQueue.Post(l.completeTask)
}

// completeFrame reports the frame that writeFrame synced, and starts the next one.
func (l *Log) completeFrame() {
	l.options.OnDurable(l.tail.sequence, l.locations)
	if l.firstSegment.Swap(l.tail.firstSegment) != l.tail.firstSegment {
		l.segments.release(l.tail.firstSegment)
	}
	l.writeFrame()
}

// peekBatches copies the records of the next frame to l.records. If there are none, it marks the writer idle.
func (l *Log) peekBatches() (batchCount int, merged batch) {
	limit := min(maxFrameBytes, int(l.options.SegmentBytes)-frameHeaderBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, next := range l.pendingBatches {
		if batchCount > 0 && merged.length+next.length > limit {
			break
		}
		batchCount++
		merged = batch{merged.recordCount + next.recordCount, merged.length + next.length, max(merged.firstSegment, next.firstSegment)}
	}
	l.records = append(l.records[:0], l.pendingRecords[:merged.recordCount]...)
	l.isWriteScheduled = batchCount > 0
	return batchCount, merged
}

func (l *Log) popBatches(batchCount, recordCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingBatches = slices.Delete(l.pendingBatches, 0, batchCount)
	l.pendingRecords = slices.Delete(l.pendingRecords, 0, recordCount)
	l.stats = Stats{
		FirstSegment: l.tail.firstSegment,
		LastSegment:  l.tail.segment,
		Sequence:     l.tail.sequence,
		SyncCount:    l.stats.SyncCount + 1,
		WrittenBytes: l.stats.WrittenBytes + uint64(len(l.frame)),
	}
}

// advanceSegment moves the tail to the next segment. If that is not ready, it returns false and writeFrame
// runs again later.
func (l *Log) advanceSegment() bool {
	if isReady, isDiskFull := l.segments.acquire(l.tail.segment + 1); isDiskFull {
		l.waitForSpace()
		return false
	} else if !isReady {
		l.writeQueue.PostAfter(time.Millisecond, l.writeTask)
		return false
	}
	if err := errors.Join(l.file.Close(), l.openSegment(l.tail.segment+1)); err != nil {
		l.fail("close", err)
		return false
	}
	l.tail.segment, l.tail.offset = l.tail.segment+1, 0
	return true
}

func (l *Log) openSegment(number uint64) error {
	file, err := l.options.FS.OpenReadWrite(l.segments.getPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		// Another process has deleted the spare, and OpenReadWrite has created it again.
		err = l.segments.syncDirectory()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.fileBytes = bypassPageCache(file), int(info.Size())
	return nil
}

func (l *Log) waitForSpace() {
	l.mutex.Lock()
	l.stats.IsDiskFull = true
	l.mutex.Unlock()
	l.writeQueue.PostAfter(diskFullRetryInterval, l.writeTask)
}

func (l *Log) fail(operation string, err error) {
	l.options.Runtime.Fatal(fmt.Errorf("%s log segment %s: %w", operation, l.segments.getPath(l.tail.segment), err))
}
