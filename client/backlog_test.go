package client

import (
	"testing"
	"time"
)

const testGrowthPerSecond = 100

// newTestBacklog returns the backlog of an outage that ends at endTime, with ample tokens.
func newTestBacklog(endTime time.Duration) *retryBacklog {
	backlog := &retryBacklog{budget: retryBudget{tokens: 1e6, capacity: 1e6}}
	for now := time.Duration(0); now < endTime; now += time.Second / testGrowthPerSecond {
		backlog.addRetry(retryEntry{time: now}, now, now)
		backlog.observeAttempt(now, 0, true)
	}
	return backlog
}

// countAdmittedRetries returns the number of retries that backlog admits in the second after startTime.
func countAdmittedRetries(backlog *retryBacklog, startTime time.Duration) (retryCount int) {
	for now := startTime; now < startTime+time.Second; {
		delay := backlog.admitRetry(now)
		if now += delay; delay == 0 {
			retryCount++
		}
	}
	return retryCount
}

func TestBacklogRateFollowsMajorityOfRetries(t *testing.T) {
	now := 10 * time.Second
	backlog := newTestBacklog(now)
	for _, phase := range []struct {
		name                     string
		windowCount, slowPercent int
		minCount, maxCount       int
	}{
		{name: "outage", minCount: 25, maxCount: 28},
		{name: "slow minority", windowCount: 10, slowPercent: 40, minCount: 900, maxCount: 1150},
		{name: "slow majority", windowCount: 30, slowPercent: 60, minCount: 25, maxCount: 28},
	} {
		for index := range 100 * phase.windowCount {
			latency := slowAttemptLatency
			if index%10 < phase.slowPercent/10 {
				latency++
			}
			backlog.observeAttempt(now, latency, false)
			now += drainWindow / 100
		}
		if retryCount := countAdmittedRetries(backlog, now); retryCount < phase.minCount || retryCount > phase.maxCount {
			t.Errorf("%s: %d retries a second, expected %d to %d", phase.name, retryCount, phase.minCount, phase.maxCount)
		}
		now += time.Second
	}
}

func TestBacklogRetryNeedsToken(t *testing.T) {
	backlog := newTestBacklog(10 * time.Second)
	backlog.budget = retryBudget{refillTime: time.Minute}
	if retryCount := countAdmittedRetries(backlog, time.Minute); retryCount > retryTokensPerSecond {
		t.Errorf("%d retries a second with an empty budget, expected at most %d", retryCount, retryTokensPerSecond)
	}
}
