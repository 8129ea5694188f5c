package audit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallWaitsForOneCallOfAnotherCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount = 100
		lock, startTime := newFairLock(), time.Now()
		runCall := func(credentialID uint64, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			releaseLock, err := lock.acquireLock(ctx, credentialID)
			if err == nil {
				time.Sleep(time.Second)
				releaseLock()
			}
			return err
		}
		var group sync.WaitGroup
		for range backlogCount {
			group.Go(func() {
				if err := runCall(1, time.Hour); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		for _, credentialID := range []uint64{1, 2} {
			if runCall(credentialID, time.Millisecond) == nil {
				t.Errorf("credential %d acquired a lock that was held", credentialID)
			}
		}
		if err := runCall(2, time.Hour); err != nil || time.Since(startTime) != 2*time.Second {
			t.Errorf("the call of credential 2 ended after %v with error %v, expected 2s", time.Since(startTime), err)
		}
		if group.Wait(); time.Since(startTime) != (backlogCount+1)*time.Second || len(lock.credentialLocks) != 0 {
			t.Errorf("all calls took %v and left %d locks, expected %d s and none", time.Since(startTime), len(lock.credentialLocks), backlogCount+1)
		}
	})
}
