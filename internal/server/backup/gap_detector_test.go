package backup

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStoreOutageDoesNotCountTowardsTheGapTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d gapDetector
		d.confirmGap(errAnswerMissing)
		// During an outage of the store, the follower asks no node.
		time.Sleep(maxGapTimeout)
		recoveryTime := time.Now()
		for d.excludeStoreWait(); !d.confirmGap(errAnswerMissing) && time.Since(recoveryTime) <= maxGapTimeout; d.excludeStoreWait() {
			d.logReadTime = time.Now()
			time.Sleep(retryInterval)
		}
		if elapsed := time.Since(recoveryTime); elapsed < maxGapTimeout-gapTimeout || elapsed > maxGapTimeout {
			t.Errorf("the chain ended %v after the outage, expected %v to %v", elapsed, maxGapTimeout-gapTimeout, maxGapTimeout)
		}
	})
}

func TestGapIsConfirmedWithASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d gapDetector
		for attemptCount := 1; !d.confirmGap(errAnswerMissing); attemptCount++ {
			if d.logReadTime = time.Now(); attemptCount == 8 {
				t.Fatalf("the chain has not ended after %d attempts", attemptCount)
			}
			time.Sleep(maxGapTimeout)
			d.excludeStoreWait()
		}
	})
}
