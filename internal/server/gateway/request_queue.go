package gateway

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"
)

// queueKind is the reason for which a request waits in the gateway. The kinds are in order of priority.
type queueKind uint8

const (
	// queueAdmission holds the interactive requests that exceed the node's concurrency limit.
	queueAdmission queueKind = iota
	// queueBook holds the orders that exceed their book's concurrency limit.
	queueBook
	// queueDeferred holds elements of RequestBatch.deferred_requests, which are the backlog of an outage.
	queueDeferred
	queueKindCount
)

const (
	// The encoded size of the requests that may wait in each queue, on a node and for one connection.
	maxNodeQueuedBytes       = 32 << 20
	maxConnectionQueuedBytes = 4 << 20
	// queuedBatchOverheadBytes estimates the memory that tracks a queuedBatch.
	queuedBatchOverheadBytes = 128
)

// queuedBatch holds requests of one stream, which stay encoded until they are released together.
type queuedBatch struct {
	exchange   *exchange
	batchIndex uint32
	// bookIndex is that of the last order of a batch in queueBook.
	bookIndex   uint16
	arrivalTime time.Duration
	requests    []byte
}

func (b *queuedBatch) getSizeBytes() int64 { return queuedBatchOverheadBytes + int64(len(b.requests)) }

// requestQueues holds a first-in, first-out queue of each kind. It is safe for concurrent use.
type requestQueues struct {
	// queuedBytes changes only under mutex.
	queuedBytes [queueKindCount]atomic.Int64

	mutex   sync.Mutex
	batches [queueKindCount][]queuedBatch
	// hasReleaser is true from an addBatch that returns needsReleaser until a removeReleaser that returns true.
	hasReleaser bool
}

func (q *requestQueues) isEmpty(kind queueKind) bool { return q.queuedBytes[kind].Load() == 0 }

// addBatch opens batch in its exchange and queues it with a copy of its requests, unless the queue is full.
func (q *requestQueues) addBatch(kind queueKind, batch queuedBatch) (isAdded, needsReleaser bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	e := batch.exchange
	if q.queuedBytes[kind].Load() >= maxNodeQueuedBytes || e.queuedBytes[kind] >= maxConnectionQueuedBytes {
		return false, false
	}
	batch.batchIndex, batch.requests = e.openBatch(batch.arrivalTime, kind == queueDeferred), bytes.Clone(batch.requests)
	q.batches[kind] = append(q.batches[kind], batch)
	q.queuedBytes[kind].Add(batch.getSizeBytes())
	e.queuedBytes[kind] += batch.getSizeBytes()
	needsReleaser, q.hasReleaser = !q.hasReleaser, true
	return true, needsReleaser
}

// takeBatch removes and returns the oldest batch of kind, if there is one and isDue accepts it.
func (q *requestQueues) takeBatch(kind queueKind, isDue func(*queuedBatch) bool) (batch queuedBatch, isTaken bool) {
	if q.isEmpty(kind) {
		return batch, false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := q.batches[kind]
	if len(batches) == 0 || !isDue(&batches[0]) {
		return batch, false
	}
	batch, batches[0], q.batches[kind] = batches[0], queuedBatch{}, batches[1:]
	q.queuedBytes[kind].Add(-batch.getSizeBytes())
	batch.exchange.queuedBytes[kind] -= batch.getSizeBytes()
	return batch, true
}

// removeReleaser reports whether all queues are empty, in which case the caller must stop releasing.
func (q *requestQueues) removeReleaser() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for kind := range queueKindCount {
		if !q.isEmpty(kind) {
			return false
		}
	}
	q.batches, q.hasReleaser = [queueKindCount][]queuedBatch{}, false
	return true
}
