package gateway

import (
	"testing"
	"time"
)

func TestDeferredLimitFollowsSpareCapacity(t *testing.T) {
	const actionCount = 100
	var limiter deferredLimiter
	limiter.initialize()
	for _, phase := range []struct {
		name string
		// A tenth of the actions are late if more than spareCount deferred requests are in flight.
		inFlightCount, spareCount, minLimit, maxLimit int64
	}{
		{name: "backlog", inFlightCount: maxDeferredLimit, spareCount: 1000, minLimit: 700, maxLimit: 1300},
		{name: "less capacity", inFlightCount: maxDeferredLimit, spareCount: 200, minLimit: 140, maxLimit: 260},
		{name: "no backlog", spareCount: 1000, minLimit: minDeferredLimit, maxLimit: minDeferredLimit},
		{name: "no capacity", inFlightCount: maxDeferredLimit, minLimit: minDeferredLimit, maxLimit: minDeferredLimit},
	} {
		limiter.inFlightCount.Store(phase.inFlightCount)
		for range 50 {
			var lateCount int64
			if !limiter.hasCapacity() && limiter.limit.Load() > phase.spareCount {
				lateCount = actionCount / 10
			}
			limiter.closeWindow(actionCount, lateCount, actionCount*time.Millisecond)
		}
		if limit := limiter.limit.Load(); limit < phase.minLimit || limit > phase.maxLimit {
			t.Errorf("%s: limit %d, expected %d to %d", phase.name, limit, phase.minLimit, phase.maxLimit)
		}
	}
}

func TestUsualLatencyOfSlowClusterIsNotLate(t *testing.T) {
	const latency = 2 * minLateLatency
	var limiter deferredLimiter
	limiter.closeWindow(1, 1, latency)
	limiter.closeWindow(1, 1, time.Second)
	if lateLatency := time.Duration(limiter.lateLatency.Load()); lateLatency <= latency || lateLatency > 4*latency {
		t.Errorf("actions are late after %v, expected about three times %v", lateLatency, latency)
	}
}

func TestDeferredLimitRisesFasterFarBelowSaturation(t *testing.T) {
	for latency, expected := range map[time.Duration]int64{time.Millisecond: 204, minLateLatency * 2 / 3: 153} {
		limiter := deferredLimiter{baseline: time.Millisecond}
		limiter.initialize()
		limiter.wasReached.Store(true)
		if limiter.closeWindow(1, 0, latency); limiter.limit.Load() != expected {
			t.Errorf("limit %d after a window with the latency %v, expected %d", limiter.limit.Load(), latency, expected)
		}
	}
}
