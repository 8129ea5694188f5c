package gateway

import (
	"time"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	// A request that is not deferred is refused once it has waited for maxQueueDelay or half of its timeout. The other
	// half is for its execution, so that the shards do no work whose caller has given up.
	maxQueueDelay   = defaultRequestTimeout / 2
	releaseInterval = 2 * time.Millisecond
)

// maxQueuedBatchCounts is the most requests that are released together.
var maxQueuedBatchCounts = [queueKindCount]int64{queueAdmission: 256, queueBook: 64, queueDeferred: 16}

// collectedRequests is the part of the current batch that is about to join a queue.
type collectedRequests struct {
	encoded   []byte
	count     int64
	bookIndex uint16
}

// hasCapacity reports whether another interactive request may start.
func (g *Gateway) hasCapacity() bool {
	return g.limiter.hasCapacity(g.usage[routing.ClassInteractive].Load())
}

// mustQueue reports whether the interactive ones among the encoded requests of e have to join queueAdmission.
func (e *exchange) mustQueue(requests []byte) bool {
	g := e.gateway
	if g.queues.isEmpty(queueAdmission) && g.hasCapacity() {
		return false
	}
	spareBytes := g.getGuaranteedShare(g.limiter.concurrency.baseBytes/2) - e.getUsage(routing.ClassInteractive)
	for elements := (wire.Scanner{Remaining: requests}); spareBytes >= 0 && elements.Scan(); {
		spareBytes -= int64(len(elements.Bytes) + commandOverheadBytes)
	}
	return spareBytes < 0
}

// collectRequest sets encoded aside for the queue of kind.
func (s *submission) collectRequest(kind queueKind, encoded []byte) {
	collected := &s.collected[kind]
	collected.encoded = wire.AppendElement(collected.encoded, encoded, nil)
	if collected.count++; collected.count == maxQueuedBatchCounts[kind] {
		s.queueCollectedRequests(kind)
	}
}

// queueCollectedRequests moves the collected requests to the queue of kind, or refuses them if it is full.
func (s *submission) queueCollectedRequests(kind queueKind) {
	collected := &s.collected[kind]
	isAdded, needsReleaser := s.gateway.queues.addBatch(kind, queuedBatch{
		exchange: s.exchange, bookIndex: collected.bookIndex, arrivalTime: s.arrivalTime, requests: collected.encoded,
	})
	if s.hasQueuedRequests = true; needsReleaser {
		go s.gateway.runReleaser()
	}
	for requests := (wire.Scanner{Remaining: collected.encoded}); !isAdded && requests.Scan(); {
		s.refuseQueuedRequest(peekHeader(requests.Bytes).tag, fullQueueResponse)
	}
	*collected = collectedRequests{encoded: wire.ResetBuffer(collected.encoded)}
}

func (s *submission) refuseQueuedRequest(tag uint64, response []byte) {
	s.requestCount++
	s.overloadedCount++
	s.exchange.refuseRequest(tag, response)
}

// runReleaser runs until the queues are empty or the gateway is closed.
func (g *Gateway) runReleaser() {
	s := g.getSubmission()
	defer s.finish()
	for g.lifetime.Err() == nil && !g.queues.removeReleaser() {
		time.Sleep(releaseInterval)
		g.updateLimits(g.options.Runtime.MonotonicTime())
		for kind := range queueKindCount {
			s.releaseBatches(kind)
		}
		s.submitCalls()
	}
}

// endCycle lets an event loop share the work of runReleaser, which is most of a saturated gateway's.
func (s *submission) endCycle() {
	s.releaseBatches(queueAdmission)
	s.submitCalls()
}

// releaseBatches adds the requests of the queue of kind, as far as the limits allow.
func (s *submission) releaseBatches(kind queueKind) {
	g := s.gateway
	isDue := func(batch *queuedBatch) bool {
		if kind != queueDeferred && g.options.Runtime.MonotonicTime()-batch.arrivalTime >= maxQueueDelay {
			return true
		}
		return g.mayStartBatch(kind, batch)
	}
	for batch, isTaken := g.queues.takeBatch(kind, isDue); isTaken; batch, isTaken = g.queues.takeBatch(kind, isDue) {
		if s.addQueuedRequests(kind, batch); len(s.calls) >= submitChunkCount {
			s.submitCalls()
		}
	}
}

func (g *Gateway) mayStartBatch(kind queueKind, batch *queuedBatch) bool {
	switch kind {
	case queueAdmission:
		return g.hasCapacity()
	case queueDeferred:
		return g.limiter.deferred.hasCapacity()
	default:
		return g.queues.isEmpty(queueAdmission) && g.hasCapacity() && g.limiter.books.hasCapacity(batch.bookIndex)
	}
}

// addQueuedRequests drops the requests of a stream that has ended, because its caller sends them again.
func (s *submission) addQueuedRequests(kind queueKind, batch queuedBatch) {
	s.currentBatch = currentBatch{
		exchange: batch.exchange, batchIndex: batch.batchIndex, arrivalTime: batch.arrivalTime,
		queueDelay: s.gateway.options.Runtime.MonotonicTime() - batch.arrivalTime, mayQueueOrders: kind == queueAdmission,
	}
	s.exchange.startQueuedBatch(s.batchIndex, s.queueDelay)
	defer s.endBatch()
	if s.exchange.ctx.Err() != nil {
		return
	}
	for requests := (wire.Scanner{Remaining: batch.requests}); requests.Scan(); {
		if header := peekHeader(requests.Bytes); kind != queueDeferred && s.queueDelay >= min(getTimeout(header.timeoutMs)/2, maxQueueDelay) {
			s.refuseQueuedRequest(header.tag, queueDelayResponse)
		} else {
			s.addEncodedRequest(requests.Bytes)
		}
	}
}
