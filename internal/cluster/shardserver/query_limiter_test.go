package shardserver

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

func TestBlockedQueriesLeaveBackgroundWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := platform.NewSystem(func(err error) { t.Error(err) })
		defer system.Stop()
		var limiter QueryLimiter
		var queries sync.WaitGroup
		diskReady, hasOtherTaskRun := make(chan struct{}), false
		for range 1000 {
			queries.Add(1)
			limiter.startQuery(system, func() {
				<-diskReady
				queries.Done()
			})
		}
		system.RunInBackground(func() { hasOtherTaskRun = true })
		if synctest.Wait(); !hasOtherTaskRun {
			t.Error("a background task waits for the blocked queries")
		}
		close(diskReady)
		queries.Wait()
	})
}

func TestLookupsUseTheWorkersOfQueriesWhileTheirOwnAreBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := platform.NewSystem(func(err error) { t.Error(err) })
		defer system.Stop()
		var limiter QueryLimiter
		archiveReady, results := make(chan struct{}), make(chan bool, 100)
		defer close(archiveReady)
		for range maxLookupWorkerCount {
			limiter.startLookup(system, func() { <-archiveReady })
		}
		for range cap(results) {
			limiter.startLookup(system, func() { results <- true })
		}
		if synctest.Wait(); len(results) != cap(results) {
			t.Errorf("%d lookups have run, expected %d", len(results), cap(results))
		}
		for range 1000 {
			limiter.startLookup(system, func() { <-archiveReady })
		}
		hasOtherTaskRun := false
		system.RunInBackground(func() { hasOtherTaskRun = true })
		if synctest.Wait(); !hasOtherTaskRun {
			t.Error("a background task waits for the blocked lookups")
		}
	})
}

// bubbleRuntime has the simulated clock of a synctest bubble, which platform.System does not read.
type bubbleRuntime struct {
	platform.Runtime
	startTime time.Time
}

func (r bubbleRuntime) MonotonicTime() time.Duration { return time.Since(r.startTime) }

func TestLargeQueriesArePacedByTheirResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resultBytes = 20 << 20
		system := platform.NewSystem(func(err error) { t.Error(err) })
		defer system.Stop()
		var limiter QueryLimiter
		startTime, delays := time.Now(), make(chan time.Duration, 3)
		for range cap(delays) {
			limiter.startLargeQuery(bubbleRuntime{system, startTime}, largeQueryKey{}, func() int {
				delays <- time.Since(startTime)
				return resultBytes
			})
		}
		for index := range cap(delays) {
			if delay, expected := <-delays, time.Duration(index)*resultBytes*largeResultByteTime; delay != expected {
				t.Errorf("query %d started after %v of simulated time, expected %v", index, delay, expected)
			}
		}
	})
}

func TestLargeQueriesWaitForOneTimeSliceOfAnotherBacklog(t *testing.T) {
	readerKey := largeQueryKey{routing.MakeCaller(1), querySlots}
	for _, key := range []largeQueryKey{{routing.MakeCaller(2), querySlots}, {readerKey.caller, lookupSlots}} {
		synctest.Test(t, func(t *testing.T) {
			const resultBytes, backlogCount, expiredCount = 20 << 20, 300, 50
			system := platform.NewSystem(func(err error) { t.Error(err) })
			defer system.Stop()
			var limiter QueryLimiter
			runtime, readerDelays, delays := bubbleRuntime{system, time.Now()}, make(chan time.Duration, backlogCount), make(chan time.Duration, 1)
			for range backlogCount {
				limiter.startLargeQuery(runtime, readerKey, func() int {
					readerDelays <- runtime.MonotonicTime()
					return resultBytes
				})
			}
			// Expired queries have no result, and must not cost a time slice each.
			for range expiredCount {
				limiter.startLargeQuery(runtime, key, func() int { return 0 })
			}
			limiter.startLargeQuery(runtime, key, func() int {
				delays <- runtime.MonotonicTime()
				return 0
			})
			if delay, expected := <-delays, resultBytes*largeResultByteTime; delay != expected {
				t.Errorf("the query of %v started after %v of simulated time, expected %v", key, delay, expected)
			}
			for index := range backlogCount {
				if delay, expected := <-readerDelays, time.Duration(index)*resultBytes*largeResultByteTime; delay != expected {
					t.Errorf("query %d of the backlog started after %v of simulated time, expected %v", index, delay, expected)
				}
			}
		})
	}
}

func TestLocalLookupsAndQueriesDoNotWaitBehindArchiveLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := platform.NewSystem(func(err error) { t.Error(err) })
		defer system.Stop()
		var limiter QueryLimiter
		archiveReady, localResults := make(chan struct{}), make(chan bool, 2)
		defer close(archiveReady)
		for range maxWaitingArchiveLookupCount {
			limiter.startArchiveLookup(system, func() { <-archiveReady })
		}
		limiter.startLookup(system, func() { localResults <- true })
		limiter.startQuery(system, func() { localResults <- true })
		if synctest.Wait(); len(localResults) != cap(localResults) {
			t.Errorf("%d tasks that need no archive have run, expected %d", len(localResults), cap(localResults))
		}
	})
}
