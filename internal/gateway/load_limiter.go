package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	limiterWindow = 100 * time.Millisecond
	// slowActionLatency is twice the latency limit of the API.
	slowActionLatency = 100 * time.Millisecond
	// In the absence of overload, the limit is the larger of minBaseBytes and the work of baseQueueDelay.
	baseQueueDelay = 400 * time.Millisecond
	minBaseBytes   = 8 << 20
	// throughputDecay is how much of the highest throughput is remembered after one window.
	throughputDecay = 0.9
	minLimitFactor  = 1.0 / 32
	limitDecrease   = 0.6
	limitIncrease   = 1.05
)

// loadLimiter adapts the node's budget for interactive requests to what the cluster can do.
//
// A fixed budget that suits a fast cluster is seconds of queue in a slow one. Callers then time out while
// the shards still execute their requests, and almost nothing useful commits. So the limit follows the
// measured throughput, and shrinks in every window in which most actions were slow. One slow or dead shard
// does not shrink it, because the node would then refuse requests for the healthy ones too.
type loadLimiter struct {
	maxBytes   int64
	limitBytes atomic.Int64
	// windowEnd is a time of platform.Runtime.MonotonicTime.
	windowEnd atomic.Int64
	_         [40]byte // Every request reads the fields above, and every answer writes those below.

	answeredBytes, actionCount, slowActionCount atomic.Int64

	mutex                  sync.Mutex
	bytesPerSecond, factor float64
}

func newLoadLimiter(maxBytes int64) *loadLimiter {
	limiter := &loadLimiter{maxBytes: maxBytes, factor: 1}
	limiter.limitBytes.Store(min(maxBytes, minBaseBytes))
	return limiter
}

// observeAction takes the time until any reply to an action, other than a refusal for overload.
func (l *loadLimiter) observeAction(latency time.Duration) {
	l.actionCount.Add(1)
	if latency > slowActionLatency {
		l.slowActionCount.Add(1)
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
	if 2*l.slowActionCount.Swap(0) > l.actionCount.Swap(0) {
		l.factor = max(minLimitFactor, l.factor*limitDecrease)
	} else {
		l.factor = min(1, l.factor*math.Pow(limitIncrease, windowCount))
	}
	l.limitBytes.Store(min(l.maxBytes, int64(l.factor*max(minBaseBytes, l.bytesPerSecond*baseQueueDelay.Seconds()))))
}
