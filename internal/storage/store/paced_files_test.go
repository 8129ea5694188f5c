package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCompactionsTakeTurnsUnlessUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var compacting atomic.Pointer[pacedFiles]
		var stores [3]pacedFiles
		var startedCount atomic.Int32
		assertStartedCount := func(expected int32) {
			t.Helper()
			if time.Sleep(time.Second); startedCount.Load() != expected {
				t.Errorf("%d compactions have started, expected %d", startedCount.Load(), expected)
			}
		}
		for index := range stores {
			stores[index].compacting = &compacting
			go func() {
				stores[index].waitForTurn()
				startedCount.Add(1)
			}()
			assertStartedCount(1)
		}
		stores[1].setBacklog(l0CompactionThreshold/2 + concurrentUrgency*checkpointsPerUrgency)
		assertStartedCount(2)
		stores[0].endTurn()
		assertStartedCount(3)
	})
}
