package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// priority selects the queueing delay up to which requests start.
type priority uint8

const (
	priorityOrdinary priority = iota
	priorityDeferred
	priorityCount
)

const (
	// The queueing delay that ordinary requests may cause is the larger of minQueueDelay and the base latency. A cluster
	// reaches its full throughput only with about that much work to batch, however fast its network is.
	minQueueDelay = 80 * time.Millisecond
	// minLimitBytesPerProcessor is the cost of about 750 requests.
	minLimitBytesPerProcessor = 512 << 10
	// Deferred requests have 1/deferredDivisor of that delay and of that minimum.
	deferredDivisor = 5
	// A window adds 1/increaseDivisor of the minimum to a limit, so that nodes that share a cluster converge to equal shares.
	increaseDivisor = 32
	// One without a latency sample adds 1/probeDivisor. If all requests wait for one shard, only further ones can show that.
	probeDivisor = 8
	// minGain is the part of its error that a limit corrects near and above the target. The latency lags by a window, so
	// more would oscillate, and one stall would take the limit to its minimum.
	minGain = 0.25
	// The base latency is the lower quartile of the last baseWindowCount windows whose latency the limit did not set.
	// A node that starts under load has none of those, so its first initialWindowCount windows all count.
	baseWindowCount, initialWindowCount = 64, 16
	// A window has the weight rateWeight in limiter.meanRate, and takes as much off limiter.sustainedRate if it shows saturation.
	rateWeight = 0.125
	// A cluster that serves rateMargin times limiter.sustainedRate is not short of requests.
	rateMargin = 1.25
)

// limiter bounds the cost of the requests in flight.
//
// Beyond what keeps the cluster busy, more requests in flight only lengthen every consensus round, until transactions
// time out and throughput falls. By Little's law, a change of the cost in flight by rate*d changes the latency of a
// saturated cluster by d. So after each window the limit is the cost in flight plus gain*rate*(target-latency).
// Requests that wait for a stalled shard are part of the first term, and leave the room for others unchanged.
//
// A slow disk or network raises the latency whatever the load is, and a lower limit would then only leave processors idle.
// So the limit is at least the cost that sustainedRate has in flight at the present latency.
type limiter struct {
	limitBytes [priorityCount]atomic.Int64
	// windowEndTime is a time of Options.GetTime.
	windowEndTime, baseLatency atomic.Int64
	// recentLatency is the mean capped latency of the last window, or 0 if that had no sample.
	recentLatency atomic.Int64
	// totalStartedBytes is the cost that started in all earlier windows.
	totalStartedBytes atomic.Int64
	// isBinding is set once the limit has determined the load of a priority in this window.
	isBinding     [priorityCount]atomic.Bool
	minLimitBytes [priorityCount]int64
	_             [64]byte // Every request reads the fields above, and every batch writes those below.

	startedBytes, sampleCount, latencySum, excessSum atomic.Int64

	mutex           sync.Mutex
	windowStartTime time.Duration
	// meanRate is a moving average of the cost that starts in a second, and sustainedRate its value when there last was no queue.
	meanRate, sustainedRate float64
	// baseSamples holds the mean latencies of windows, the oldest first.
	baseSamples []time.Duration
	_           [64]byte
}

// measurement is a connection's part of the current window.
type measurement struct {
	startedBytes, sampleCount int64
	// latencySum adds up the capped latencies, and excessSum what exceeded the cap.
	latencySum, excessSum int64
}

func (l *limiter) initialize(processorCount int, now time.Duration) {
	minBytes := minLimitBytesPerProcessor * int64(processorCount)
	l.minLimitBytes = [priorityCount]int64{priorityOrdinary: minBytes, priorityDeferred: minBytes / deferredDivisor}
	for priority := range priorityCount {
		l.limitBytes[priority].Store(l.minLimitBytes[priority])
	}
	l.startWindow(now)
}

// startWindow makes a window as long as the target latency, so that it sees the effect of the last change.
func (l *limiter) startWindow(now time.Duration) {
	l.windowStartTime = now
	l.windowEndTime.Store(int64(now + l.getTargetLatency(priorityOrdinary)))
}

func (l *limiter) getLimit(priority priority) int64 { return l.limitBytes[priority].Load() }

func (l *limiter) getRecentLatency() time.Duration { return time.Duration(l.recentLatency.Load()) }

func (l *limiter) getTargetLatency(priority priority) time.Duration {
	baseLatency := time.Duration(l.baseLatency.Load())
	queueDelay := max(baseLatency, minQueueDelay)
	if priority == priorityDeferred {
		queueDelay /= deferredDivisor
	}
	return baseLatency + queueDelay
}

func (l *limiter) getLatencyCap() time.Duration { return 2 * l.getTargetLatency(priorityOrdinary) }

// addSample caps latency, so that a slow minority, such as the calls of one shard, cannot bring the mean to the target.
func (l *limiter) addSample(to *measurement, latency time.Duration) {
	capped := min(latency, l.getLatencyCap())
	to.sampleCount++
	to.latencySum += int64(capped)
	to.excessSum += int64(latency - capped)
}

func (l *limiter) addMeasurement(added measurement) {
	if added.startedBytes != 0 {
		l.startedBytes.Add(added.startedBytes)
	}
	if added.sampleCount != 0 {
		l.latencySum.Add(added.latencySum)
		l.sampleCount.Add(added.sampleCount)
	}
	if added.excessSum != 0 {
		l.excessSum.Add(added.excessSum)
	}
}

func (l *limiter) markBinding(priority priority) {
	if !l.isBinding[priority].Load() {
		l.isBinding[priority].Store(true)
	}
}

func (l *limiter) closeWindow(now time.Duration, inFlightBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now < time.Duration(l.windowEndTime.Load()) {
		return
	}
	startedBytes := l.startedBytes.Swap(0)
	l.totalStartedBytes.Add(startedBytes)
	bytesPerSecond := float64(startedBytes) / (now - l.windowStartTime).Seconds()
	sampleCount := l.sampleCount.Swap(0)
	latency := time.Duration(l.latencySum.Swap(0) / max(1, sampleCount))
	l.recentLatency.Store(int64(latency))
	if sampleCount > 0 {
		l.updateBaseLatency(latency, time.Duration(l.excessSum.Swap(0)/sampleCount))
		l.updateRates(bytesPerSecond, latency)
	}
	minLimitBytes := l.minLimitBytes
	if l.meanRate < l.sustainedRate*rateMargin {
		minLimitBytes[priorityOrdinary] = max(minLimitBytes[priorityOrdinary], int64(l.sustainedRate*latency.Seconds()))
	}
	for priority := range priorityCount {
		changeBytes := l.minLimitBytes[priority] / probeDivisor
		if sampleCount > 0 {
			changeBytes = l.computeChange(priority, bytesPerSecond, latency)
		}
		l.limitBytes[priority].Store(max(minLimitBytes[priority], min(inFlightBytes, l.getLimit(priority))+changeBytes))
		l.isBinding[priority].Store(false)
	}
	l.startWindow(now)
}

func (l *limiter) computeChange(priority priority, bytesPerSecond float64, latency time.Duration) (changeBytes int64) {
	target := l.getTargetLatency(priority)
	errorSeconds, queueDelay := (target - latency).Seconds(), target-time.Duration(l.baseLatency.Load())
	gain := min(max(errorSeconds/queueDelay.Seconds(), minGain), 1)
	return int64(gain*bytesPerSecond*errorSeconds) + l.minLimitBytes[priority]/increaseDivisor
}

// updateRates lets sustainedRate rise only in a window without a queue. If the cluster can no longer serve that rate, the cost
// that it allows in flight drives the latency to its cap within a few windows. Only that lowers it while requests wait.
func (l *limiter) updateRates(bytesPerSecond float64, latency time.Duration) {
	l.meanRate += rateWeight * (bytesPerSecond - l.meanRate)
	isBinding := l.isBinding[priorityOrdinary].Load()
	if isBinding && latency > l.getLatencyCap()*7/8 {
		l.sustainedRate *= 1 - rateWeight
	} else if !isBinding && latency <= l.getTargetLatency(priorityDeferred) {
		l.sustainedRate = l.meanRate
	}
}

// updateBaseLatency takes the means of a window's capped latencies and of their excess. It ignores a latency that a limit
// has set, or the target would rise forever.
func (l *limiter) updateBaseLatency(latency, excess time.Duration) {
	isAtMinimum := func(priority priority) bool { return l.getLimit(priority) == l.minLimitBytes[priority] }
	switch {
	case len(l.baseSamples) < initialWindowCount:
	case l.isBinding[priorityOrdinary].Load():
		if !isAtMinimum(priorityOrdinary) || latency < l.getTargetLatency(priorityOrdinary) {
			return
		}
		// The network has become slower, or the cluster is very slow, or other nodes have a higher target. A target of a quarter
		// above the latency frees the limit in the first case, and costs little in the others.
		target := (latency + excess) * 5 / 4
		latency = min(target-minQueueDelay, target/2)
	case l.isBinding[priorityDeferred].Load() && !isAtMinimum(priorityDeferred):
		return
	}
	if l.baseSamples = append(l.baseSamples, latency); len(l.baseSamples) > baseWindowCount {
		l.baseSamples = slices.Delete(l.baseSamples, 0, 1)
	}
	var storage [baseWindowCount]time.Duration
	sorted := append(storage[:0], l.baseSamples...)
	slices.Sort(sorted)
	l.baseLatency.Store(int64(sorted[len(sorted)/4]))
}
