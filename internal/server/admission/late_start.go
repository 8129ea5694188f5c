package admission

import (
	"sync/atomic"
	"time"
)

// tailLatencyFactor times the mean latency covers nearly all requests.
const tailLatencyFactor = 4

// isTooLate reports whether a request with remainingTime of callTimeout would probably time out if it started now, and took about
// latency. Its execution would then be wasted, and its caller would not learn the outcome. In a long queue all requests start as
// late as they may, so a long timeout also allows for the tail of latency.
func isTooLate(remainingTime, callTimeout, latency time.Duration) bool {
	return remainingTime < max(latency*3/2, min(tailLatencyFactor*latency, callTimeout/2))
}

// refusalHistory remembers the longest timeout that the queue has refused on a connection within about maxWait. The retry of a call
// has only the rest of its timeout, and must not pass for a call whose caller has chosen a short one. It is safe for concurrent use.
type refusalHistory struct{ endTime, timeout atomic.Int64 }

func (h *refusalHistory) addRefusal(timeout, now time.Duration) {
	if timeout > h.getRefusedTimeout(now) {
		h.timeout.Store(int64(timeout))
	}
	h.endTime.Store(int64(now + maxWait))
}

// getRefusedTimeout returns 0 if no refusal is recent.
func (h *refusalHistory) getRefusedTimeout(now time.Duration) time.Duration {
	if now >= time.Duration(h.endTime.Load()) {
		return 0
	}
	return time.Duration(h.timeout.Load())
}

// isLateRetry reports whether a request that arrives with timeout is too late, on a connection whose calls are being refused.
func (c *Connection) isLateRetry(timeout, now time.Duration) bool {
	refusedTimeout := c.refusals.getRefusedTimeout(now)
	return timeout < refusedTimeout && isTooLate(timeout, refusedTimeout, c.controller.limiter.getRecentLatency())
}

// isTooLate applies the function isTooLate to a start at now.
func (r *QueuedRequest) isTooLate(now, latency time.Duration) bool {
	return isTooLate(r.ArrivalTime+r.Timeout-now, max(r.Timeout, r.Connection.refusals.getRefusedTimeout(now)), latency)
}
