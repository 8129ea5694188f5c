package gateway

import (
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

const (
	// releaseInterval is the least time between two looks at the queue of admission. A look visits every lane, so each
	// lane adds laneInterval, up to maxReleaseInterval.
	releaseInterval, laneInterval, maxReleaseInterval = time.Millisecond, 10 * time.Microsecond, 8 * time.Millisecond
	// Requests share an element of the queue if their timeouts differ by at most 1/timeoutToleranceDivisor.
	timeoutToleranceDivisor = 16
)

// collectRequest sets aside a request that has to wait behind others of its connection, without decoding it. In a flood, most
// of those expire. It returns false for a request that may be of another class.
func (s *submission) collectRequest(encoded []byte) (isCollected bool) {
	timeout, collected := peekInteractive(encoded), &s.collected
	if timeout == 0 {
		return false
	}
	if collected.CostBytes >= admission.QuantumBytes || (timeout-collected.Timeout).Abs() > timeout/timeoutToleranceDivisor {
		s.queueCollectedRequests()
		*collected = admission.Request{Timeout: timeout, Class: routing.ClassInteractive}
	}
	collected.BatchLength++
	collected.CostBytes += int32(len(encoded) + commandOverheadBytes)
	s.collectedBatch = wire.AppendElement(s.collectedBatch, encoded, nil)
	return true
}

func (s *submission) queueCollectedRequests() {
	if s.collected.BatchLength == 0 {
		return
	}
	if _, decision := s.exchange.admitRequest(&s.currentBatch, &s.collected, s.collectedBatch); decision == admission.DecisionQueue {
		s.hasQueuedRequests = true
	} else {
		s.overloadedCount += int64(s.collected.BatchLength)
		s.exchange.refuseBatch(s.collectedBatch, fullQueueResponse)
	}
	s.collected, s.collectedBatch = admission.Request{}, s.collectedBatch[:0]
}

// releaser schedules the start of queued requests.
type releaser struct {
	// wakeup is signalled when a request has joined the queue.
	wakeup chan struct{}
	// nextTime is when an event loop next looks at the queue.
	nextTime atomic.Int64
}

// runReleaser runs until the gateway is closed, and sleeps while the queue is empty.
func (g *Gateway) runReleaser() {
	s := &submission{gateway: g}
	for {
		select {
		case <-g.releaser.wakeup:
		case <-g.lifetime.Done():
			return
		}
		for g.admission.HasQueuedRequests() && g.lifetime.Err() == nil {
			time.Sleep(max(0, time.Duration(g.releaser.nextTime.Load())-g.options.Runtime.MonotonicTime()) + releaseInterval)
			s.releaseRequests()
		}
	}
}

// endCycle lets an event loop share the work of runReleaser, which is most of a saturated gateway's.
func (s *submission) endCycle() {
	if g := s.gateway; g.admission.HasQueuedRequests() && g.options.Runtime.MonotonicTime() >= time.Duration(g.releaser.nextTime.Load()) {
		s.releaseRequests()
	}
	s.submitCalls()
}

// releaseRequests submits the queued requests that may start, and answers those that have expired.
func (s *submission) releaseRequests() {
	const maxChunkCount = 16
	g := s.gateway
	interval := min(releaseInterval+time.Duration(g.admission.CountLanes())*laneInterval, maxReleaseInterval)
	g.releaser.nextTime.Store(int64(g.options.Runtime.MonotonicTime() + interval))
	for range maxChunkCount {
		s.dequeued = g.admission.TakeDueRequests(s.dequeued[:0], submitChunkCount)
		for remaining := s.dequeued; len(remaining) > 0; {
			first, count := &remaining[0], 1
			for count < len(remaining) && remaining[count].Connection == first.Connection && remaining[count].IsDeferred == first.IsDeferred {
				count++
			}
			s.addDequeuedBatch(remaining[:count])
			remaining = remaining[count:]
		}
		s.submitCalls()
		if clear(s.dequeued); len(s.dequeued) < submitChunkCount {
			return
		}
	}
}

// addDequeuedBatch takes requests of one exchange. It drops those of a stream that has ended, whose caller sends them again.
func (s *submission) addDequeuedBatch(requests []admission.QueuedRequest) {
	first, now := &requests[0], s.gateway.options.Runtime.MonotonicTime()
	e := first.Connection.Owner.(*exchange)
	batch := pendingBatch{arrivalTime: first.ArrivalTime, queueDelay: now - first.ArrivalTime, isDeferred: first.IsDeferred}
	s.currentBatch = currentBatch{exchange: e, batchIndex: e.openBatch(batch, len(requests)), startTime: now, isDequeued: true}
	defer s.endBatch()
	isEnded := e.ctx.Err() != nil
	for index := range requests {
		queued := &requests[index]
		switch s.arrivalTime = queued.ArrivalTime; {
		case queued.IsExpired && queued.BatchLength > 0:
			s.overloadedCount += int64(queued.BatchLength)
			e.refuseBatch(queued.Encoded, queueDelayResponse)
		case queued.BatchLength > 0:
			e.unpackBatch(&queued.Ticket)
			for elements := (wire.Scanner{Remaining: queued.Encoded}); !isEnded && elements.Scan(); {
				s.addRequest(elements.Bytes, false)
			}
		case queued.IsExpired && queued.IsDeferred:
			e.refuseRequest(queued.Tag, deadlineResponse)
		case queued.IsExpired:
			s.overloadedCount++
			e.refuseRequest(queued.Tag, queueDelayResponse)
		default:
			token := e.startQueuedRequest(pendingRequest{queued.Tag, queued.Ticket, s.batchIndex})
			if !isEnded {
				s.startEncodedRequest(queued.Encoded, &queued.Request, token)
			} else {
				e.finishRequest(token, unavailableResponse, false)
			}
		}
	}
}
