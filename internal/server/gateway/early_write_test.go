package gateway

import (
	"testing"
	"time"
)

// addSpreadSamples adds count ages that are spread evenly over 2 ms from firstAge.
func addSpreadSamples(planner *earlyWritePlanner, count int, firstAge time.Duration) {
	for index := range count {
		planner.addSample(firstAge + time.Duration(index)*2*time.Millisecond/time.Duration(count))
	}
}

func TestEarlyWriteFollowsTheAnswersOfOneConsensusRound(t *testing.T) {
	for name, test := range map[string]struct {
		firstAge, secondAge time.Duration
		batchesPerSecond    int64
		expectedAge         time.Duration
	}{
		"two groups":                 {14 * time.Millisecond, 26 * time.Millisecond, 3000, 16 * time.Millisecond},
		"a stalled second group":     {14 * time.Millisecond, time.Minute, 3000, 16 * time.Millisecond},
		"groups that are close":      {4 * time.Millisecond, 5 * time.Millisecond, 3000, 0},
		"too many batches to afford": {14 * time.Millisecond, 26 * time.Millisecond, 4500, 0},
	} {
		rate, totals := messageRate{getLimit: func() float64 { return 10_000 }}, &counters{}
		for now := time.Second; now < 5*time.Second; now += time.Second {
			addSpreadSamples(&rate.earlyWrite, 750, test.firstAge)
			addSpreadSamples(&rate.earlyWrite, 250, test.secondAge)
			totals.requestBatchCount.Add(test.batchesPerSecond)
			totals.requestCount.Add(20 * test.batchesPerSecond)
			rate.update(now, totals)
		}
		if age := rate.earlyWrite.getAge(); age != test.expectedAge {
			t.Errorf("%s: early write at %v, expected %v", name, age, test.expectedAge)
		}
	}
}

func TestOnlyAnswersBeforeTheEarlyWriteUseIt(t *testing.T) {
	policy := lingerPolicy{batchLatency: 30 * time.Millisecond}
	for batchAge, expectedDelay := range map[time.Duration]time.Duration{10 * time.Millisecond: 6 * time.Millisecond, 17 * time.Millisecond: 13 * time.Millisecond} {
		if delay := policy.computeDelay(batchAge, 16*time.Millisecond, true); delay != expectedDelay {
			t.Errorf("batch age %v: delay %v, expected %v", batchAge, delay, expectedDelay)
		}
	}
}
