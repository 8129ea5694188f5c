package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// An action is late after minLateLatency, which leaves 20 ms of the API's latency limit for the tail and
	// the network. On a slow cluster it is late after lateLatencyFactor times the baseline.
	minLateLatency    = 30 * time.Millisecond
	lateLatencyFactor = 3
	// The baseline rises by 1/baselineDriftDivisor in each window, and so doubles in 70 s.
	baselineDriftDivisor = 1000
	// A window is congested if more than 1/lateActionDivisor of its actions are late.
	lateActionDivisor = 32

	minDeferredLimit, maxDeferredLimit           = 128, 16384
	deferredLimitIncrease, deferredLimitDecrease = 1.2, 0.8
	// deferredLimitStartIncrease applies instead while the mean latency is under half of that of a late action.
	deferredLimitStartIncrease = 1.6
)

// deferredLimiter gives deferred requests the capacity that other requests leave (journal/overload.md).
//
// It bounds their number in flight, and adapts the bound to the latency of the other actions. A node sees enough of
// those in one window to estimate the tail of their latency, which a single client cannot.
type deferredLimiter struct {
	lateLatency, limit atomic.Int64
	_                  [48]byte // Every action reads lateLatency.

	inFlightCount atomic.Int64
	// wasReached is set if the limit has held a request back in the current window.
	wasReached atomic.Bool
	// baseline is the lowest recent mean latency of a window, or 0. It is under the mutex of loadLimiter.
	baseline time.Duration
}

func (l *deferredLimiter) initialize() {
	l.lateLatency.Store(int64(minLateLatency))
	l.limit.Store(minDeferredLimit)
}

// hasCapacity reports whether another deferred request may start.
func (l *deferredLimiter) hasCapacity() bool {
	if l.inFlightCount.Load() < l.limit.Load() {
		return true
	}
	l.wasReached.Store(true)
	return false
}

// closeWindow takes the window's actions that were not deferred. A limit that is not in use decays, so that the
// next backlog starts slowly.
func (l *deferredLimiter) closeWindow(actionCount, lateActionCount int64, latencySum time.Duration) {
	mean := latencySum / time.Duration(max(1, actionCount))
	if actionCount > 0 {
		if l.baseline += l.baseline / baselineDriftDivisor; l.baseline == 0 || mean < l.baseline {
			l.baseline = mean
		}
		l.lateLatency.Store(int64(max(minLateLatency, lateLatencyFactor*l.baseline)))
	}
	factor := deferredLimitDecrease
	if l.wasReached.Swap(false) && lateActionCount*lateActionDivisor <= actionCount {
		factor = deferredLimitIncrease
		if 2*mean < time.Duration(l.lateLatency.Load()) {
			factor = deferredLimitStartIncrease
		}
	}
	l.limit.Store(min(max(int64(factor*float64(l.limit.Load())), minDeferredLimit), maxDeferredLimit))
}
