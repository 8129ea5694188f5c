package gateway

import (
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/server/admission"
)

// releaseInterval is the least time between two scans of the queue of admission. A scan visits every lane, so each lane
// adds laneInterval, up to maxReleaseInterval.
const releaseInterval, laneInterval, maxReleaseInterval = time.Millisecond, 4 * time.Microsecond, 5 * time.Millisecond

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
	s.currentBatch = currentBatch{exchange: e, batchIndex: e.openBatch(batch, len(requests))}
	defer s.endBatch()
	for index := range requests {
		switch queued := &requests[index]; {
		case queued.IsExpired && queued.IsDeferred:
			e.refuseRequest(queued.Tag, deadlineResponse)
		case queued.IsExpired:
			s.overloadedCount++
			e.refuseRequest(queued.Tag, queueDelayResponse)
		default:
			token := e.startQueuedRequest(pendingRequest{tag: queued.Tag, ticket: queued.Ticket, batchIndex: s.batchIndex})
			if s.arrivalTime = queued.ArrivalTime; e.ctx.Err() == nil {
				s.startEncodedRequest(queued.Encoded, &queued.Request, token, now)
			} else {
				e.finishRequest(token, unavailableResponse, false)
			}
		}
	}
}
