package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBatchesPerProcessor is the rate of batches, each second and in either direction, whose reads and writes take about a tenth of the
	// node's CPU. Above it, packets delay each other by more than a forwarded call waits. See journal/design/routing.md.
	maxBatchesPerProcessor = 3000
	// maxClusterBatchRate bounds the sum over the nodes, because the clients' network carries it all, however many nodes there are.
	maxClusterBatchRate = 150_000
	// maxRoutedNodeCount is the size of the largest cluster in which clients route.
	maxRoutedNodeCount = 64
	// Answers linger from lingerRequestFactor times that rate of requests. One busy node makes all clients send whole batches,
	// and the other nodes would then write most answers singly.
	lingerRequestFactor     = 1.2
	requestRateTimeConstant = 200 * time.Millisecond
	// burstAllowance is the excess that is tolerated, as time at the limit. A stall is followed by such a burst.
	burstAllowance     = 100 * time.Millisecond
	rateUpdateInterval = 10 * time.Millisecond
	// A busy node compares its rate of requests with resumeFraction of that at the limit, over resumeInterval.
	resumeFraction = 0.85
	resumeInterval = 500 * time.Millisecond
)

// computeBatchLimit returns the batches a second at which a node of a cluster of nodeCount is busy.
func computeBatchLimit(nodeCount int) float64 {
	return float64(min(maxBatchesPerProcessor*runtime.GOMAXPROCS(0), maxClusterBatchRate/min(max(nodeCount, 1), maxRoutedNodeCount)))
}

// messageRate decides whether the node is busy: whether to save packets at the cost of latency. It is safe for concurrent use.
//
// While the node is busy, clients send fewer batches and answers share them. The end of that state therefore depends on the rate of requests,
// which it does not influence.
type messageRate struct {
	getLimit             func() float64
	isBusy, shouldLinger atomic.Bool
	nextUpdateTime       atomic.Int64
	earlyWrite           earlyWriteThreshold

	mutex sync.Mutex
	// updateTime is when the counters had these values.
	updateTime                                          time.Duration
	requestCount, requestBatchCount, responseBatchCount int64
	// requestsPerSecond is a moving average.
	requestsPerSecond float64
	// excess is the number of batches above the limit. While it was not 0, the totals arrived.
	excess, batchTotal, requestTotal float64
}

func (r *messageRate) update(now time.Duration, counters *counters) {
	if int64(now) < r.nextUpdateTime.Load() || !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	if now <= r.updateTime {
		return
	}
	requestCount, requestBatchCount, responseBatchCount := counters.requestCount.Load(), counters.requestBatchCount.Load(), counters.responseBatchCount.Load()
	batchCount := max(requestBatchCount-r.requestBatchCount, responseBatchCount-r.responseBatchCount)
	requests, seconds := float64(requestCount-r.requestCount), (now - r.updateTime).Seconds()
	limit := r.getLimit()
	r.addInterval(float64(batchCount), requests, seconds, limit)
	weight := min(1, seconds/requestRateTimeConstant.Seconds())
	r.requestsPerSecond += (requests/seconds - r.requestsPerSecond) * weight
	r.earlyWrite.update(now-r.updateTime, float64(responseBatchCount-r.responseBatchCount)/seconds/limit)
	r.shouldLinger.Store(r.isBusy.Load() || r.requestsPerSecond > lingerRequestFactor*limit)
	r.updateTime, r.requestCount, r.requestBatchCount, r.responseBatchCount = now, requestCount, requestBatchCount, responseBatchCount
	if r.isBusy.Load() {
		r.nextUpdateTime.Store(int64(now + resumeInterval))
	} else {
		r.nextUpdateTime.Store(int64(now + rateUpdateInterval))
	}
}

func (r *messageRate) addInterval(batches, requests, seconds, limit float64) {
	allowedBatches := limit * seconds
	if r.isBusy.Load() {
		if requests*r.batchTotal/r.requestTotal >= resumeFraction*allowedBatches {
			return
		}
		r.excess = 0
	} else {
		r.excess = max(0, r.excess+batches-allowedBatches)
	}
	if r.batchTotal, r.requestTotal = r.batchTotal+batches, r.requestTotal+max(requests, batches); r.excess == 0 {
		r.batchTotal, r.requestTotal = 0, 0
	}
	r.isBusy.Store(r.excess > limit*burstAllowance.Seconds())
}
