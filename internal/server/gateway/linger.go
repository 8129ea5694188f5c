package gateway

import "time"

const (
	// The estimate of a batch's latency stays between these.
	minBatchLatency = time.Millisecond
	maxBatchLatency = 32 * time.Millisecond
	// A late answer waits for the age of its batch divided by lateLingerDivisor, up to maxLinger.
	lateLingerDivisor = 6
	// With the interval of an event loop, maxLinger is the 25 ms of docs/api.md.
	maxLinger = 24 * time.Millisecond
)

// lingerPolicy decides how long an answer waits for the rest of its batch. At a low messageRate it does not wait.
//
// It estimates the time within which nine in ten of the connection's batches are mostly answered. Answers wait
// until their batch is that old, so most batches need one write, unless earlyWriteThreshold adds more. That delays fast answers to the level of ordinary
// slow ones, and adds little to the tail. In an overload the batches are old, and ever more answers share a write.
// journal/design/client-protocol.md and journal/design/routing.md compare it with the alternatives.
type lingerPolicy struct {
	minDelay, batchLatency time.Duration
}

func newLingerPolicy(minDelay time.Duration) lingerPolicy {
	return lingerPolicy{minDelay: minDelay, batchLatency: maxBatchLatency / 2}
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
	p.batchLatency = min(max(p.batchLatency+step, minBatchLatency), maxBatchLatency)
}

// computeDelay returns how long an answer may wait if its batch arrived batchAge ago.
func (p *lingerPolicy) computeDelay(batchAge time.Duration, shouldLinger bool) time.Duration {
	if !shouldLinger {
		return p.minDelay
	}
	delay := max(p.batchLatency-batchAge, batchAge/lateLingerDivisor)
	return max(p.minDelay, min(delay, maxLinger))
}
