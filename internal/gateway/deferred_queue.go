package gateway

import (
	"bytes"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
)

const (
	// The encoded size of the deferred requests that may wait, on a node and for one connection.
	maxNodeDeferredBytes       = 32 << 20
	maxConnectionDeferredBytes = 4 << 20
	// maxDeferredBatchCount is the most requests that are released together.
	maxDeferredBatchCount = 16
	// deferredBatchOverheadBytes estimates the memory that tracks a deferredBatch.
	deferredBatchOverheadBytes = 128
	releaseInterval            = 2 * time.Millisecond
)

// deferredBatch holds elements of RequestBatch.deferred_requests, which are decoded only when they are released.
type deferredBatch struct {
	exchange    *exchange
	batchIndex  uint32
	arrivalTime time.Duration
	requests    []byte
}

// deferredQueue holds the backlog of an outage, and releases it in arrival order as its limiter allows.
type deferredQueue struct {
	mutex       sync.Mutex
	batches     []deferredBatch
	queuedBytes int
	// isReleasing is true while releaseDeferredBatches runs.
	isReleasing bool
}

// deferRequest collects an element of RequestBatch.deferred_requests.
func (s *submission) deferRequest(encoded []byte) {
	s.deferredRequests = wire.AppendElement(s.deferredRequests, encoded, nil)
	if s.deferredCount++; s.deferredCount == maxDeferredBatchCount {
		s.queueDeferredRequests()
	}
}

// queueDeferredRequests moves the collected requests to the node's queue, or refuses them if it is full.
func (s *submission) queueDeferredRequests() {
	if !s.gateway.addDeferredBatch(s.exchange, s.deferredRequests, s.arrivalTime) {
		s.requestCount += s.deferredCount
		s.gateway.counters.overloadedCount.Add(s.deferredCount)
		for requests := (wire.Scanner{Remaining: s.deferredRequests}); requests.Scan(); {
			s.exchange.refuseRequest(peekTag(requests.Bytes), deferredQueueResponse)
		}
	}
	s.deferredRequests, s.deferredCount = wire.ResetBuffer(s.deferredRequests), 0
}

func (g *Gateway) addDeferredBatch(e *exchange, requests []byte, now time.Duration) (isAdded bool) {
	q := &g.deferred
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxNodeDeferredBytes || e.deferredBytes >= maxConnectionDeferredBytes {
		return false
	}
	batch := deferredBatch{exchange: e, batchIndex: e.openBatch(now, true), arrivalTime: now, requests: bytes.Clone(requests)}
	q.batches = append(q.batches, batch)
	q.queuedBytes += batch.getSizeBytes()
	e.deferredBytes += batch.getSizeBytes()
	if !q.isReleasing {
		q.isReleasing = true
		go g.releaseDeferredBatches()
	}
	return true
}

func (b *deferredBatch) getSizeBytes() int { return deferredBatchOverheadBytes + len(b.requests) }

// takeBatch returns the oldest batch. If there is none, the caller must stop releasing.
func (q *deferredQueue) takeBatch() (batch deferredBatch, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.batches) == 0 {
		q.batches, q.isReleasing = nil, false
		return batch, false
	}
	batch, q.batches[0] = q.batches[0], deferredBatch{}
	q.batches = q.batches[1:]
	q.queuedBytes -= batch.getSizeBytes()
	batch.exchange.deferredBytes -= batch.getSizeBytes()
	return batch, true
}

// releaseDeferredBatches runs until the queue is empty or the gateway is closed.
func (g *Gateway) releaseDeferredBatches() {
	s := g.getSubmission()
	defer s.finish()
	for g.lifetime.Err() == nil {
		time.Sleep(releaseInterval)
		g.limiter.updateLimit(g.options.Runtime.MonotonicTime())
		for g.limiter.deferred.hasCapacity() {
			batch, isFound := g.deferred.takeBatch()
			if !isFound {
				return
			}
			s.addDeferredRequests(batch)
		}
		s.submitCalls()
	}
}

// addDeferredRequests drops the requests of a stream that has ended, because its caller sends them again.
func (s *submission) addDeferredRequests(batch deferredBatch) {
	s.currentBatch = currentBatch{
		exchange: batch.exchange, batchIndex: batch.batchIndex, arrivalTime: batch.arrivalTime,
		queueDelay: s.gateway.options.Runtime.MonotonicTime() - batch.arrivalTime,
	}
	defer s.endBatch()
	for requests := (wire.Scanner{Remaining: batch.requests}); s.exchange.ctx.Err() == nil && requests.Scan(); {
		s.addEncodedRequest(requests.Bytes)
	}
}
