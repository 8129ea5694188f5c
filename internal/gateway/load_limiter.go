package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	limiterWindow = 100 * time.Millisecond
	// A window is slow if most of its actions took longer than slowActionLatency, twice the API's latency limit.
	slowActionLatency = 100 * time.Millisecond
	// overloadWindowCount slow windows in a row are an overload, unless latency is falling.
	overloadWindowCount = 3
	// In an overload, the limit is the larger of minLimitBytes and the work of overloadQueueDelay.
	overloadQueueDelay = 250 * time.Millisecond
	minLimitBytes      = 256 << 10
	// throughputDecay is how much of the highest throughput is remembered after one window.
	throughputDecay = 0.9
	// limitIncrease multiplies the limit after each window that is not slow.
	limitIncrease = 1.25
)

// loadLimiter adapts the node's budget for interactive requests to what the cluster can do.
//
// A fixed budget that suits a fast cluster is seconds of queue in a slow one. Callers then time out while
// the shards still execute their requests, and almost nothing useful commits. So in an overload the limit is
// a short queue at the measured throughput, which still keeps the shards busy.
//
// Two causes of slow actions leave the limit alone, because refusals would only add work and delay: one slow
// or dead shard, which affects a minority, and the queue behind a stall, whose latency falls as it drains.
type loadLimiter struct {
	maxBytes   int64
	limitBytes atomic.Int64
	// windowEnd is a time of platform.Runtime.MonotonicTime.
	windowEnd atomic.Int64
	_         [40]byte // Every request reads the fields above, and every batch writes those below.

	answeredBytes, actionCount, slowActionCount, slowLatencySum, lateActionCount, latencySum atomic.Int64

	mutex           sync.Mutex
	bytesPerSecond  float64
	slowWindowCount int
	// slowLatency is the mean latency of the slow actions in the latest slow window.
	slowLatency time.Duration

	_        [64]byte
	deferred deferredLimiter
}

func newLoadLimiter(maxBytes int64) *loadLimiter {
	limiter := &loadLimiter{maxBytes: maxBytes}
	limiter.limitBytes.Store(maxBytes)
	limiter.deferred.initialize()
	return limiter
}

// loadSample sums up replies to interactive requests.
type loadSample struct {
	answeredBytes, actionCount, slowActionCount, slowLatencySum, lateActionCount, latencySum int64
}

// observeAction takes the time until any reply to an action, other than a refusal for overload. lateLatency is
// that of deferredLimiter.
func (s *loadSample) observeAction(latency, lateLatency time.Duration) {
	s.actionCount++
	s.latencySum += int64(latency)
	if latency > lateLatency {
		s.lateActionCount++
	}
	if latency > slowActionLatency {
		s.slowActionCount++
		s.slowLatencySum += int64(latency)
	}
}

func (l *loadLimiter) addSample(sample loadSample) {
	l.answeredBytes.Add(sample.answeredBytes)
	l.actionCount.Add(sample.actionCount)
	l.latencySum.Add(sample.latencySum)
	if sample.lateActionCount > 0 {
		l.lateActionCount.Add(sample.lateActionCount)
	}
	if sample.slowActionCount > 0 {
		l.slowActionCount.Add(sample.slowActionCount)
		l.slowLatencySum.Add(sample.slowLatencySum)
	}
}

// updateLimit closes the window if it has ended.
func (l *loadLimiter) updateLimit(now time.Duration) {
	if now < time.Duration(l.windowEnd.Load()) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	duration := now - time.Duration(l.windowEnd.Load()) + limiterWindow
	if duration < limiterWindow {
		return
	}
	l.windowEnd.Store(int64(now + limiterWindow))
	windowCount := float64(duration) / float64(limiterWindow)
	l.bytesPerSecond = max(float64(l.answeredBytes.Swap(0))/duration.Seconds(), l.bytesPerSecond*math.Pow(throughputDecay, windowCount))
	limitBytes := float64(l.limitBytes.Load())
	actionCount, slowCount, latencySum := l.actionCount.Swap(0), l.slowActionCount.Swap(0), l.slowLatencySum.Swap(0)
	l.deferred.closeWindow(actionCount, l.lateActionCount.Swap(0), time.Duration(l.latencySum.Swap(0)))
	if 2*slowCount <= actionCount {
		l.slowWindowCount, limitBytes = 0, limitBytes*math.Pow(limitIncrease, windowCount)
	} else {
		latency := time.Duration(latencySum / slowCount)
		if l.slowWindowCount++; l.slowWindowCount >= overloadWindowCount && latency >= l.slowLatency {
			limitBytes = max(minLimitBytes, l.bytesPerSecond*overloadQueueDelay.Seconds())
		}
		l.slowLatency = latency
	}
	l.limitBytes.Store(int64(min(float64(l.maxBytes), limitBytes)))
}
