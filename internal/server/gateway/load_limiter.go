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

	saturatedActionDivisor = 4
)

// loadLimiter adapts the node's budget for interactive requests to what the cluster can do.
//
// A fixed budget that suits a fast cluster is seconds of queue in a slow one. Callers then time out while
// the shards still execute their requests, and almost nothing useful commits. So in an overload the limit is
// a short queue at the measured throughput, which still keeps the shards busy. Beyond it, a unary call is refused and
// the requests of a stream are queued. On all but a starved cluster, they meet the concurrencyLimiter first.
//
// Two causes of slow actions leave the limit alone, because a lower one would only add delay: one slow
// or dead shard, which affects a minority, and the queue behind a stall, whose latency falls as it drains.
type loadLimiter struct {
	maxBytes   int64
	limitBytes atomic.Int64
	// windowEnd is a time of platform.Runtime.MonotonicTime.
	windowEnd   atomic.Int64
	concurrency concurrencyLimiter
	// isSaturated is set after a window in which over 1/saturatedActionDivisor of the actions exceeded targetActionLatency.
	isSaturated atomic.Bool
	_           [20]byte // Every request reads the fields above, and every batch writes those below.

	answeredBytes, actionCount, slowActionCount, slowLatencySum, lateActionCount, latencySum, overTargetCount atomic.Int64

	mutex           sync.Mutex
	bytesPerSecond  float64
	slowWindowCount int
	// slowLatency is the mean latency of the slow actions in the latest slow window.
	slowLatency time.Duration

	_        [64]byte
	deferred deferredLimiter
	_        [64]byte
	books    bookLimiter
}

func newLoadLimiter(maxBytes int64, processorCount int) *loadLimiter {
	limiter := &loadLimiter{maxBytes: maxBytes}
	limiter.limitBytes.Store(maxBytes)
	limiter.concurrency.baseBytes = concurrencyBytesPerProcessor * int64(processorCount)
	limiter.concurrency.limitBytes.Store(limiter.concurrency.baseBytes)
	limiter.books.limit = ordersPerProcessor * int32(processorCount)
	limiter.deferred.initialize()
	return limiter
}

// hasCapacity reports whether a stream may start an interactive request while those in flight cost usedBytes. At
// maxBytes, requests are refused instead of queued.
func (l *loadLimiter) hasCapacity(usedBytes int64) bool {
	limitBytes := l.limitBytes.Load()
	return usedBytes < l.concurrency.limitBytes.Load() && (usedBytes < limitBytes || limitBytes == l.maxBytes)
}

// loadSample sums up replies to interactive requests.
type loadSample struct {
	answeredBytes, actionCount, slowActionCount, slowLatencySum, lateActionCount, latencySum, overTargetCount int64
}

// observeAction takes the time until any reply to an action, other than a refusal for overload, and the part of it
// that the action spent in a queue of the gateway. lateLatency is that of deferredLimiter.
func (s *loadSample) observeAction(totalLatency, queueDelay, lateLatency time.Duration) {
	latency := totalLatency - queueDelay
	s.actionCount++
	s.latencySum += int64(latency)
	if totalLatency > lateLatency {
		s.lateActionCount++
	}
	if latency > targetActionLatency {
		s.overTargetCount++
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
	if sample.overTargetCount > 0 {
		l.overTargetCount.Add(sample.overTargetCount)
	}
	if sample.slowActionCount > 0 {
		l.slowActionCount.Add(sample.slowActionCount)
		l.slowLatencySum.Add(sample.slowLatencySum)
	}
}

func (l *loadLimiter) takeSample() loadSample {
	return loadSample{
		answeredBytes: l.answeredBytes.Swap(0), actionCount: l.actionCount.Swap(0), latencySum: l.latencySum.Swap(0),
		slowActionCount: l.slowActionCount.Swap(0), slowLatencySum: l.slowLatencySum.Swap(0),
		lateActionCount: l.lateActionCount.Swap(0), overTargetCount: l.overTargetCount.Swap(0),
	}
}

// updateLimit closes the window if it has ended. usedBytes is the cost of the interactive requests in flight.
func (l *loadLimiter) updateLimit(now time.Duration, usedBytes int64) {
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
	sample := l.takeSample()
	l.bytesPerSecond = max(float64(sample.answeredBytes)/duration.Seconds(), l.bytesPerSecond*math.Pow(throughputDecay, windowCount))
	limitBytes := float64(l.limitBytes.Load())
	l.concurrency.closeWindow(sample, usedBytes)
	l.isSaturated.Store(sample.overTargetCount*saturatedActionDivisor > sample.actionCount)
	l.deferred.closeWindow(sample.actionCount, sample.lateActionCount, time.Duration(sample.latencySum))
	if 2*sample.slowActionCount <= sample.actionCount {
		l.slowWindowCount, limitBytes = 0, limitBytes*math.Pow(limitIncrease, windowCount)
	} else {
		latency := time.Duration(sample.slowLatencySum / sample.slowActionCount)
		if l.slowWindowCount++; l.slowWindowCount >= overloadWindowCount && latency >= l.slowLatency {
			limitBytes = max(minLimitBytes, l.bytesPerSecond*overloadQueueDelay.Seconds())
		}
		l.slowLatency = latency
	}
	l.limitBytes.Store(int64(min(float64(l.maxBytes), limitBytes)))
}
