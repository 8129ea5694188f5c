package platform

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestBackgroundTasksWaitForAWorkerUntilStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system, release := NewSystem(nil), make(chan struct{})
		var startedCount atomic.Int64
		expectStartedCount := func(expected int) {
			t.Helper()
			if synctest.Wait(); startedCount.Load() != int64(expected) {
				t.Errorf("%d tasks have started, expected %d", startedCount.Load(), expected)
			}
		}
		workerCount := system.workers.maxCount
		system.RunInBackground(func() {})
		synctest.Wait()
		for range workerCount + 5 {
			system.RunInBackground(func() {
				startedCount.Add(1)
				<-release
			})
		}
		expectStartedCount(workerCount)
		release <- struct{}{}
		expectStartedCount(workerCount + 1)
		go system.Stop()
		synctest.Wait()
		close(release)
		expectStartedCount(workerCount + 1)
	})
}
