package gateway

import (
	"testing"
	"time"
)

func TestNodeIsBusyFromAnExcessOfBatchesUntilTheRequestsFall(t *testing.T) {
	rate, totals, now := messageRate{getLimit: func() float64 { return 10_000 }}, &counters{}, time.Duration(0)
	for _, phase := range []struct {
		name                                          string
		duration                                      time.Duration
		batchesPerMillisecond, requestsPerMillisecond int64
		isBusy, shouldLinger                          bool
	}{
		{"below the limit", time.Second, 8, 10, false, false},
		{"a stall", 80 * time.Millisecond, 0, 0, false, false},
		{"the burst after it", 10 * time.Millisecond, 64, 80, false, false},
		{"below the limit again", time.Second, 8, 10, false, false},
		{"three times the limit", 100 * time.Millisecond, 30, 36, true, true},
		{"the same requests in few batches", 5 * time.Second, 4, 36, true, true},
		{"requests that would exceed the limit if they were routed", 5 * time.Second, 3, 13, true, true},
		{"requests that would not", 2 * time.Second, 3, 9, false, false},
		{"many requests in few batches", time.Second, 2, 50, false, true},
	} {
		for endTime := now + phase.duration; now < endTime; {
			now += time.Millisecond
			totals.requestBatchCount.Add(phase.batchesPerMillisecond)
			totals.requestCount.Add(phase.requestsPerMillisecond)
			rate.update(now, totals)
		}
		if isBusy, shouldLinger := rate.isBusy.Load(), rate.shouldLinger.Load(); isBusy != phase.isBusy || shouldLinger != phase.shouldLinger {
			t.Fatalf("%s: isBusy %t and shouldLinger %t, expected %t and %t", phase.name, isBusy, shouldLinger, phase.isBusy, phase.shouldLinger)
		}
	}
}
