package shardserver

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// newSaturatedLimiter returns a limiter without a free worker for queries.
func newSaturatedLimiter() *QueryLimiter {
	return &QueryLimiter{queries: workerPool{runningCount: maxRunningQueryCount}}
}

// pausedRuntime collects the tasks of its new queues in posted, and runs none.
type pausedRuntime struct {
	platform.Runtime
	posted *workerPool
}

func (r pausedRuntime) NewQueue(string) platform.Queue { return pausedQueue{posted: r.posted} }

type pausedQueue struct {
	platform.Queue
	posted *workerPool
}

func (q pausedQueue) Post(task func()) { q.posted.waiting = append(q.posted.waiting, task) }

func TestRepeatsOfArchivedRequestsLeaveWorkersAndSlotsToNewRequests(t *testing.T) {
	c := newTestCluster(t)
	account, oldRequest := c.commitAndDropRequest()
	expected, server, limiter := c.execute(oldRequest).Action, c.groups[1].server, newSaturatedLimiter()
	// No worker is free for a read of the archive.
	server.options.QueryLimiter, server.options.Runtime = limiter, pausedRuntime{c.runtime, &limiter.queries}
	runPausedTasks := func() {
		for task := limiter.queries.takeTask(); task != nil; task = limiter.queries.takeTask() {
			task()
		}
	}
	runningCount, maxRunningCount := 0, 0
	repeats := make([]*testCall, classLimits[routing.ClassInteractive].outstandingCount)
	for index := range repeats {
		repeats[index] = c.start(oldRequest)
		// An answer occupies its worker or queue until all others have started.
		repeats[index].onAnswer = func() {
			runningCount++
			maxRunningCount = max(maxRunningCount, runningCount)
			runPausedTasks()
			runningCount--
		}
	}
	c.environment.RunFor(time.Second)
	c.execute(c.newMint(account, account))
	for _, call := range repeats {
		if call.isDone && call.status != routing.StatusOverloaded {
			t.Fatalf("a repeat has status %v, expected no read of the archive on the workers of lookups", call.status)
		}
	}

	c.runtime.RunInBackground(runPausedTasks)
	if c.environment.RunFor(time.Second); maxRunningCount != maxRunningArchiveLookupCount {
		t.Errorf("%d repeats were answered concurrently, expected %d", maxRunningCount, maxRunningArchiveLookupCount)
	}
	answeredCount := 0
	for _, call := range repeats {
		if call.response.Action.EqualVT(expected) {
			answeredCount++
		} else if call.status != routing.StatusOverloaded {
			t.Fatalf("a repeat has status %v and response %v, expected %v", call.status, &call.response, expected)
		}
	}
	if answeredCount != maxWaitingArchiveLookupCount {
		t.Errorf("%d repeats have their result, expected %d", answeredCount, maxWaitingArchiveLookupCount)
	}
	if busyCount := limiter.archiveLookups.runningCount + limiter.archiveWorkerCount; busyCount != 0 {
		t.Errorf("the lookups still have %d queues and workers, expected none", busyCount)
	}
	if sourceCount, slotCount := server.backgroundCount.Load(), server.proposer.usage.slots[routing.ClassInteractive][lookupSlots].GetTotalAmount(); sourceCount != 0 || slotCount != 0 {
		t.Errorf("%d sources and %d slots are in use, expected none", sourceCount, slotCount)
	}
}

func TestArchiveWorkersWaitForAQueryWorkerAndRunTheWholeBacklog(t *testing.T) {
	var queueTasks workerPool
	limiter, finishedCount := newSaturatedLimiter(), 0
	for range maxWaitingArchiveLookupCount {
		limiter.startArchiveLookup(pausedRuntime{posted: &queueTasks}, func() { finishedCount++ })
	}
	if queueCount, workerCount := len(queueTasks.waiting), len(limiter.queries.waiting); queueCount != archiveLookupQueueCount || workerCount != maxArchiveWorkerCount {
		t.Fatalf("the lookups started %d queues and %d workers, expected %d and %d", queueCount, workerCount, archiveLookupQueueCount, maxArchiveWorkerCount)
	}
	if limiter.queries.takeTask()(); finishedCount != maxWaitingArchiveLookupCount {
		t.Errorf("one worker ran %d lookups, expected %d", finishedCount, maxWaitingArchiveLookupCount)
	}
}

func TestActionWithALookupDoesNotWaitForQueries(t *testing.T) {
	for name, saturateQueries := range map[string]func(*Server){
		"workers": func(s *Server) { s.options.QueryLimiter = newSaturatedLimiter() },
		"slots": func(s *Server) {
			for class := range routing.ClassCount {
				s.proposer.usage.slots[class][querySlots].AddAmount(routing.Caller{}.GetOwner(), classLimits[class].outstandingCount)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.reopenFirstShard(history.Options{Archive: &history.Archive{Store: objectMap{}}}, true)
			account := c.newAccount(c.slotMap.Ranges[0].Slots)
			saturateQueries(c.groups[1].server)
			for range 2 * maxRunningQueryCount {
				c.execute(c.newMint(account, account))
			}
		})
	}
}

func TestRepeatsOfAnArchivedRequestDoNotWaitForQueries(t *testing.T) {
	c := newTestCluster(t)
	_, oldRequest := c.commitAndDropRequest()
	expected := c.execute(oldRequest).Action
	c.groups[1].server.options.QueryLimiter = newSaturatedLimiter()
	for _, repeatCount := range []int{1, 2 * maxRunningArchiveLookupCount, 1} {
		repeats := make([]*testCall, repeatCount)
		for index := range repeats {
			repeats[index] = c.start(oldRequest)
		}
		c.environment.RunFor(time.Second)
		for _, call := range repeats {
			if !call.response.Action.EqualVT(expected) {
				t.Fatalf("one of %d repeats has isDone = %t and response %v, expected %v", repeatCount, call.isDone, &call.response, expected)
			}
		}
	}
}
