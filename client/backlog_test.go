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
		backlog.reduceRate(now)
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

func TestBacklogRateRisesToGrowthRate(t *testing.T) {
	const endTime = 10 * time.Second
	backlog := newTestBacklog(endTime)
	if retryCount := countAdmittedRetries(backlog, endTime); retryCount < 15 || retryCount > 25 {
		t.Errorf("%d retries in the first second, expected 15 to 25", retryCount)
	}
	if retryCount := countAdmittedRetries(backlog, endTime+time.Minute); retryCount < 100 || retryCount > 110 {
		t.Errorf("%d retries a second after 1 minute, expected 100 to 110", retryCount)
	}
}

func TestBacklogRateIsHalvedBySlowResponse(t *testing.T) {
	backlog := newTestBacklog(10 * time.Second)
	backlog.reduceRate(time.Minute)
	if retryCount := countAdmittedRetries(backlog, time.Minute); retryCount < 50 || retryCount > 65 {
		t.Errorf("%d retries a second after a slow response, expected 50 to 65", retryCount)
	}
}

func TestBacklogRetryNeedsToken(t *testing.T) {
	backlog := newTestBacklog(10 * time.Second)
	backlog.budget = retryBudget{refillTime: time.Minute}
	if retryCount := countAdmittedRetries(backlog, time.Minute); retryCount > retryTokensPerSecond {
		t.Errorf("%d retries a second with an empty budget, expected at most %d", retryCount, retryTokensPerSecond)
	}
}
