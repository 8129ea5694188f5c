package replica

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// latencyExpiryTime is the time without a write after which averageLatency is reset. Even an idle shard logs ticks more often.
// A node without replicas writes nothing, and would get none while it reported the latency of a past stall.
const latencyExpiryTime = 10 * time.Second

// writeQueue tracks the loop's writes to the write-ahead log until they are durable.
type writeQueue struct {
	// records and firstSegment form the next append, which is atomic.
	records      []wal.Record
	firstSegment uint64
	// pending lists the writes that are not durable, oldest first. flushedCount of them have been appended.
	pending      []pendingWrite
	flushedCount int
	// averageLatency is a moving average of the time from flush to completion. Its last sample is from completionTime.
	averageLatency, completionTime time.Duration
}

type pendingWrite struct {
	recordCount int
	flushTime   time.Duration
	done        func([]wal.Location)
}

// addRecords queues records. done, which may be nil, receives their locations once they and all earlier
// records are durable. records may be empty only while an earlier write is pending.
func (q *writeQueue) addRecords(done func([]wal.Location), records ...wal.Record) {
	q.records = append(q.records, records...)
	q.pending = append(q.pending, pendingWrite{recordCount: len(records), done: done})
}

func (q *writeQueue) flush(log *wal.Log, now time.Duration) {
	if q.flushedCount == 0 && now-q.completionTime >= latencyExpiryTime {
		q.averageLatency = 0
	}
	for ; q.flushedCount < len(q.pending); q.flushedCount++ {
		q.pending[q.flushedCount].flushTime = now
	}
	if len(q.records) > 0 {
		log.Release(q.firstSegment, q.records)
		q.records = resetSlice(q.records)
	}
}

// complete finishes the oldest writes, whose records are at locations.
func (q *writeQueue) complete(locations []wal.Location, now time.Duration) {
	if len(locations) == 0 {
		return
	}
	q.averageLatency += (now - q.pending[0].flushTime - q.averageLatency) / 8
	q.completionTime = now
	completedCount := 0
	for ; completedCount < len(q.pending) && q.pending[completedCount].recordCount <= len(locations); completedCount++ {
		write := q.pending[completedCount]
		if write.done != nil {
			write.done(locations[:write.recordCount])
		}
		locations = locations[write.recordCount:]
	}
	q.pending = slices.Delete(q.pending, 0, completedCount)
	q.flushedCount = max(0, q.flushedCount-completedCount)
}

// getOldestAge returns how long the oldest write has waited, or 0.
func (q *writeQueue) getOldestAge(now time.Duration) time.Duration {
	if q.flushedCount == 0 {
		return 0
	}
	return now - q.pending[0].flushTime
}
