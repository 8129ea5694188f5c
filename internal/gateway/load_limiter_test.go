package gateway

import (
	"testing"
	"time"
)

func TestLoadLimitFollowsThroughputAndShrinksOnlyIfMostActionsAreSlow(t *testing.T) {
	const maxBytes, bytesPerWindow = 64 << 20, 10 << 20
	const fullLimit = bytesPerWindow * int64(baseQueueDelay/limiterWindow)
	limiter := newLoadLimiter(maxBytes)
	var now time.Duration
	for _, phase := range []struct {
		name                              string
		windowCount, slowPercent          int
		answeredBytes, expectedLimitBytes int64
	}{
		{name: "idle", windowCount: 1, expectedLimitBytes: minBaseBytes},
		{name: "busy", windowCount: 1, answeredBytes: bytesPerWindow, expectedLimitBytes: fullLimit},
		{name: "one slow shard", windowCount: 20, slowPercent: 40, answeredBytes: bytesPerWindow, expectedLimitBytes: fullLimit},
		{name: "overload", windowCount: 10, slowPercent: 60, answeredBytes: bytesPerWindow, expectedLimitBytes: fullLimit / 32},
		{name: "recovery", windowCount: 80, answeredBytes: bytesPerWindow, expectedLimitBytes: fullLimit},
		{name: "fast cluster", windowCount: 1, answeredBytes: 10 * bytesPerWindow, expectedLimitBytes: maxBytes},
	} {
		for range phase.windowCount {
			limiter.answeredBytes.Add(phase.answeredBytes)
			for percent := range 100 {
				limiter.observeAction(map[bool]time.Duration{true: time.Second, false: time.Millisecond}[percent < phase.slowPercent])
			}
			limiter.updateLimit(now)
			now += limiterWindow
		}
		if limitBytes := limiter.limitBytes.Load(); limitBytes != phase.expectedLimitBytes {
			t.Fatalf("%s: limit %d, expected %d", phase.name, limitBytes, phase.expectedLimitBytes)
		}
	}
}
