package backup

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnequalTransfersShareOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := &rateLimiter{bytesPerSecond: 1000}, time.Now()
		var transfers sync.WaitGroup
		for _, partCount := range []int{1, 2, 97} {
			transfers.Go(func() {
				for range partCount {
					limiter.waitForBytes(100)
				}
			})
		}
		if transfers.Wait(); time.Since(startTime) != 10*time.Second {
			t.Errorf("10,000 bytes took %v, expected 10 s", time.Since(startTime))
		}
	})
}
