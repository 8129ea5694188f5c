package gateway

import "time"

const (
	defaultMinLinger = time.Millisecond
	defaultMaxLinger = 25 * time.Millisecond
	// fastBatchLatency is the estimate below which the cluster is assumed to have CPU for additional writes.
	fastBatchLatency = 20 * time.Millisecond
	// An answer older than overloadAge has missed the API's latency limit. It waits longer, which saves writes.
	overloadAge = 60 * time.Millisecond
)

// lingerPolicy decides how long an answer waits for the rest of its batch.
//
// It estimates the time within which nine in ten of the connection's batches are mostly answered. Answers wait
// until their batch is that old, so most batches need one write. That delays fast answers to the level
// of ordinary slow ones, but leaves the tail alone: an answer that comes later waits only briefly.
// journal/client-protocol.md compares it with the alternatives.
//
// The estimate overshoots after a few slow batches, which adds to the p99 when latencies are close together. Below
// fastBatchLatency, answers therefore wait for only three quarters of it, and late ones not at all. See journal/latency.md.
type lingerPolicy struct {
	minDelay, maxDelay time.Duration
	batchLatency       time.Duration
}

func newLingerPolicy(minDelay, maxDelay time.Duration) lingerPolicy {
	return lingerPolicy{minDelay: minDelay, maxDelay: maxDelay, batchLatency: min(maxDelay, 4*minDelay)}
}

// isMostlyAnswered disregards the slowest thirty-second of a batch. The last answer of a large batch is an
// outlier, and to wait for it would give that latency to the whole batch.
func isMostlyAnswered(unansweredCount, requestCount int32) bool {
	const stragglerDivisor = 32
	return unansweredCount <= (requestCount+stragglerDivisor/2)/stragglerDivisor
}

// observeBatch moves the estimate up by a step, or down by a ninth of one. The steps balance when one
// batch in ten is slower than the estimate, however much slower it is.
func (p *lingerPolicy) observeBatch(latency time.Duration) {
	step := p.batchLatency / 8
	if latency <= p.batchLatency {
		step = -step / 9
	}
	p.batchLatency = min(max(p.batchLatency+step, p.minDelay), p.maxDelay)
}

// computeDelay returns how long an answer may wait if its batch arrived batchAge ago.
func (p *lingerPolicy) computeDelay(batchAge time.Duration) time.Duration {
	if p.batchLatency < fastBatchLatency && batchAge < overloadAge {
		return max(p.batchLatency*3/4-batchAge, 0)
	}
	return max(p.batchLatency-batchAge, p.batchLatency/8, min(p.maxDelay, (batchAge-overloadAge)/2), p.minDelay)
}
