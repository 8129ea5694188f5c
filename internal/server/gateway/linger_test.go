package gateway

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLingerFollowsTheNinetiethPercentileAndIgnoresOutliers(t *testing.T) {
	policy, random := newLingerPolicy(0), rand.New(rand.NewPCG(1, 2))
	const sampleCount = 10_000
	var totalEstimate time.Duration
	for index := range sampleCount {
		latency := time.Duration(random.Int64N(int64(10 * time.Millisecond)))
		if index%100 == 0 {
			latency = 5 * time.Second
		}
		policy.observeBatch(latency)
		totalEstimate += policy.batchLatency
	}
	if meanEstimate := totalEstimate / sampleCount; meanEstimate < 8*time.Millisecond || meanEstimate > 11*time.Millisecond {
		t.Errorf("mean estimate %v for latencies from 0 to 10 ms, expected about 9 ms", meanEstimate)
	}
}

func TestAnswersLingerOnlyOnABusyNode(t *testing.T) {
	policy := lingerPolicy{batchLatency: 24 * time.Millisecond}
	for batchAge, expectedDelay := range map[time.Duration]time.Duration{
		2 * time.Millisecond: 22 * time.Millisecond, 30 * time.Millisecond: 5 * time.Millisecond, time.Second: maxLinger,
	} {
		if delay := policy.computeDelay(batchAge, true); delay != expectedDelay {
			t.Errorf("batch age %v: delay %v, expected %v", batchAge, delay, expectedDelay)
		}
		if delay := policy.computeDelay(batchAge, false); delay != 0 {
			t.Errorf("batch age %v on a node that is not busy: delay %v, expected 0", batchAge, delay)
		}
	}
}

func TestOnlyLargeBatchesHaveDisregardedAnswers(t *testing.T) {
	for requestCount, stragglerCount := range map[int32]int32{0: 0, 15: 0, 16: 1, 320: 10} {
		if !isMostlyAnswered(stragglerCount, requestCount) || isMostlyAnswered(stragglerCount+1, requestCount) {
			t.Errorf("batch of %d requests, expected exactly %d answers to be disregarded", requestCount, stragglerCount)
		}
	}
}

func TestNoAnswerLingersBeyondTheDocumentedTime(t *testing.T) {
	policy := newLingerPolicy(0)
	for range 100 {
		policy.observeBatch(time.Second)
	}
	for _, batchAge := range []time.Duration{0, 400 * time.Millisecond, time.Minute} {
		if delay := policy.computeDelay(batchAge, true); delay > 25*time.Millisecond {
			t.Errorf("batch age %v: delay %v, expected at most 25 ms", batchAge, delay)
		}
	}
}
