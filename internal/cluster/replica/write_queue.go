package replica

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// latencyExpiryTime is the time without a write after which averageLatency is reset. Even an idle shard logs ticks more often.
// A node without replicas writes nothing, and would get none while it reported the latency of a past stall.
const latencyExpiryTime = 10 * time.Second

// The log is saturated for saturationPeriod after a sync of saturatedSyncBytes, if averageLatency has been saturatedLatency for
// saturationDelay. The delay outlasts a garbage collection, and the period the relief that compression brings.
const (
	saturatedSyncBytes = 128 << 10
	saturatedLatency   = 4 * time.Millisecond
	saturationDelay    = 300 * time.Millisecond
	saturationPeriod   = 5 * time.Second
)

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
	// lastFastTime is when a write last completed with averageLatency below saturatedLatency.
	lastFastTime, saturationEndTime time.Duration
}

type pendingWrite struct {
	recordCount, payloadBytes int
	flushTime                 time.Duration
	done                      func([]wal.Location)
}

// addRecords queues records. done, which may be nil, receives their locations once they and all earlier
// records are durable. records may be empty only while an earlier write is pending.
func (q *writeQueue) addRecords(done func([]wal.Location), records ...wal.Record) {
	q.records = append(q.records, records...)
	write := pendingWrite{recordCount: len(records), done: done}
	for _, record := range records {
		write.payloadBytes += len(record.Payload)
	}
	q.pending = append(q.pending, write)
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
	completedCount, completedBytes := 0, 0
	for ; completedCount < len(q.pending) && q.pending[completedCount].recordCount <= len(locations); completedCount++ {
		write := q.pending[completedCount]
		if write.done != nil {
			write.done(locations[:write.recordCount])
		}
		locations, completedBytes = locations[write.recordCount:], completedBytes+write.payloadBytes
	}
	if q.averageLatency < saturatedLatency {
		q.lastFastTime = now
	} else if completedBytes >= saturatedSyncBytes && now-q.lastFastTime >= saturationDelay {
		q.saturationEndTime = now + saturationPeriod
	}
	q.pending = slices.Delete(q.pending, 0, completedCount)
	q.flushedCount = max(0, q.flushedCount-completedCount)
}

// isSaturated reports whether large writes have recently waited for the disk.
func (q *writeQueue) isSaturated(now time.Duration) bool { return now < q.saturationEndTime }

// getOldestAge returns how long the oldest write has waited, or 0.
func (q *writeQueue) getOldestAge(now time.Duration) time.Duration {
	if q.flushedCount == 0 {
		return 0
	}
	return now - q.pending[0].flushTime
}
