package gateway

import "testing"

func TestConcurrencyLimitExceedsItsBaseOnlyWhileAnswersArePrompt(t *testing.T) {
	limiter := concurrencyLimiter{baseBytes: 1000}
	for _, step := range []struct {
		name                     string
		sample                   loadSample
		usedBytes, expectedBytes int64
	}{
		{name: "calls wait for a failed shard", sample: loadSample{actionCount: 10}, usedBytes: 2500, expectedBytes: 3500},
		{name: "stall", usedBytes: 3500, expectedBytes: 3562},
		{name: "saturation", sample: loadSample{actionCount: 10, overTargetCount: 10}, usedBytes: 3500, expectedBytes: 2500},
		{name: "lasting saturation", sample: loadSample{actionCount: 10, overTargetCount: 10}, usedBytes: 1500, expectedBytes: 1000},
		{name: "only reads", sample: loadSample{answeredBytes: 1}, usedBytes: 1000, expectedBytes: 2000},
	} {
		limiter.closeWindow(step.sample, step.usedBytes)
		if limitBytes := limiter.limitBytes.Load(); limitBytes != step.expectedBytes {
			t.Errorf("%s: limit %d, expected %d", step.name, limitBytes, step.expectedBytes)
		}
	}
}
