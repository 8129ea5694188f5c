package gateway

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

const (
	// LatencyBucketCount is the length of Stats.LatencyCounts.
	LatencyBucketCount = 18
	firstLatencyBound  = 250 * time.Microsecond
)

// Stats is a reading of the gateway's counters. The counts are totals since the node started.
type Stats struct {
	ConnectionCount int64
	// RequestCount counts attempts, and OverloadedCount those that a budget or a queue refused.
	RequestCount, OverloadedCount int64
	// RequestBatchCount counts the batches that streams sent, and ResponseBatchCount the writes to them.
	RequestBatchCount, ResponseBatchCount int64
	Admission                             admission.Stats
	// FeedMemory is in bytes.
	FeedMemory reservation.Stats
	// LatencyCounts counts admitted requests by the time from the arrival of their batch to its last
	// answer. Element i is for latencies below GetLatencyBound(i), and the last also for all above.
	LatencyCounts [LatencyBucketCount]int64
}

// GetLatencyBound returns the upper bound of an element of Stats.LatencyCounts.
func GetLatencyBound(index int) time.Duration { return firstLatencyBound << index }

type counters struct {
	connectionCount, requestCount, overloadedCount, requestBatchCount, responseBatchCount atomic.Int64
	latencyCounts                                                                         [LatencyBucketCount]atomic.Int64
	// nextLimitWarningTime is when a connection beyond the limit may next be logged.
	nextLimitWarningTime atomic.Int64
}

func (c *counters) observeLatency(latency time.Duration, requestCount int32) {
	c.latencyCounts[min(bits.Len64(uint64(latency/firstLatencyBound)), LatencyBucketCount-1)].Add(int64(requestCount))
}

// Stats returns the current counters. It is safe for concurrent use.
func (g *Gateway) Stats() Stats {
	stats := Stats{
		ConnectionCount: g.counters.connectionCount.Load(), RequestCount: g.counters.requestCount.Load(),
		OverloadedCount:   g.counters.overloadedCount.Load(),
		RequestBatchCount: g.counters.requestBatchCount.Load(), ResponseBatchCount: g.counters.responseBatchCount.Load(),
		Admission: g.admission.GetStats(), FeedMemory: g.classes.feedMemory.GetStats(),
	}
	for index := range stats.LatencyCounts {
		stats.LatencyCounts[index] = g.counters.latencyCounts[index].Load()
	}
	return stats
}
