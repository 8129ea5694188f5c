package gateway

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLingerFollowsTheNinetiethPercentileAndIgnoresOutliers(t *testing.T) {
	policy, random := newLingerPolicy(defaultMinLinger, defaultMaxLinger), rand.New(rand.NewPCG(1, 2))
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
	if delay := policy.computeDelay(overloadAge); delay > 2*defaultMinLinger {
		t.Errorf("delay %v for a late answer, expected about %v", delay, defaultMinLinger)
	}
	if delay := policy.computeDelay(time.Second); delay != defaultMaxLinger {
		t.Errorf("delay %v in an overload, expected %v", delay, defaultMaxLinger)
	}
}

func TestLingerIsShorterForFastBatches(t *testing.T) {
	for _, test := range []struct{ batchLatency, batchAge, expectedDelay time.Duration }{
		{8 * time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond},
		{8 * time.Millisecond, 7 * time.Millisecond, 0},
		{24 * time.Millisecond, 2 * time.Millisecond, 22 * time.Millisecond},
		{24 * time.Millisecond, 30 * time.Millisecond, 3 * time.Millisecond},
	} {
		policy := lingerPolicy{minDelay: defaultMinLinger, maxDelay: defaultMaxLinger, batchLatency: test.batchLatency}
		if delay := policy.computeDelay(test.batchAge); delay != test.expectedDelay {
			t.Errorf("estimate %v, batch age %v: delay %v, expected %v", test.batchLatency, test.batchAge, delay, test.expectedDelay)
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
