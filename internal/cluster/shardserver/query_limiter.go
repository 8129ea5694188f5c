package shardserver

import (
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// The sum of these is below the number of background workers of any runtime.
const (
	maxRunningQueryCount = 12
	maxLookupWorkerCount = 2
)

// A record can have over 20 MB, and each stage of its way to a client copies it. A node therefore runs the queries that need
// a record above largeRecordBytes one at a time, and after each waits as long as it ran, plus largeResultByteTime for each byte of its result.
const (
	largeRecordBytes    = 1 << 20
	largeResultByteTime = 8 * time.Nanosecond
	// A largeQueryKey starts queries for largeQueryTimeSlice, so that a short or expired one does not cost it a round.
	largeQueryTimeSlice = 100 * time.Millisecond
)

// QueryLimiter keeps a node's queries from occupying all its background workers. Queries of a history that is
// not in the page cache wait for the disk, and checkpoints and logins must not queue behind them. The zero value
// is ready, and is safe for concurrent use.
type QueryLimiter struct {
	mutex   sync.Mutex
	queries workerPool
	// archiveLookups and archiveQueries hold the lookups and the other queries that have found that they need the archive.
	archiveLookups, archiveQueries archivePool
	// archiveWorkerCount tasks of queries run the tasks of both.
	archiveWorkerCount int
	// waitingLookups are the queries of requestLookup. lookupWorkerCount workers run only those.
	waitingLookups    []func()
	lookupWorkerCount int
	// largeQueries holds the waiting queries of each of largeQueryKeys. They return the sizes of their results.
	largeQueries map[largeQueryKey][]func() int
	// largeQueryKeys is in round-robin order. A query of the first is running or has just run, on largeQueue.
	largeQueryKeys []largeQueryKey
	largeQueue     platform.Queue
}

// workerPool counts the workers of one kind of task, and holds the tasks that wait for one. QueryLimiter.mutex protects it.
type workerPool struct {
	runningCount int
	waiting      []func()
}

// addTask queues task if the pool has maxRunningCount workers. Otherwise the caller must start a worker with it.
func (p *workerPool) addTask(task func(), maxRunningCount int) (needsWorker bool) {
	if p.runningCount == maxRunningCount {
		p.waiting = append(p.waiting, task)
		return false
	}
	p.runningCount++
	return true
}

// takeTask removes and returns the oldest waiting task, or returns nil.
func (p *workerPool) takeTask() (task func()) {
	if len(p.waiting) > 0 {
		task, p.waiting[0] = p.waiting[0], nil
		p.waiting = p.waiting[1:]
	}
	return task
}

// startQuery runs query on a background worker of runtime, in the order of the calls. A nil limiter has no limit.
func (l *QueryLimiter) startQuery(runtime platform.Runtime, query func()) {
	if l == nil {
		runtime.RunInBackground(query)
		return
	}
	l.mutex.Lock()
	needsWorker := l.queries.addTask(query, maxRunningQueryCount)
	l.mutex.Unlock()
	if needsWorker {
		runtime.RunInBackground(func() { l.runWorker(&l.queries, query) })
	}
}

// runWorker runs firstTask, and then the waiting tasks of pool.
func (l *QueryLimiter) runWorker(pool *workerPool, firstTask func()) {
	for task := firstTask; task != nil; task = l.takeNextTask(pool) {
		task()
	}
}

// takeNextTask returns the oldest waiting task of pool, or releases the worker and returns nil.
func (l *QueryLimiter) takeNextTask(pool *workerPool) (task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if task = pool.takeTask(); task == nil {
		pool.runningCount--
	}
	return task
}

// startLookup is startQuery for a lookup in local files that an action waits for. It has workers of its own, so it does not wait
// for other queries. Those workers may be waiting for the disk, so if all are busy it also takes a turn among the queries.
func (l *QueryLimiter) startLookup(runtime platform.Runtime, lookup func()) {
	if l == nil {
		runtime.RunInBackground(lookup)
		return
	}
	l.mutex.Lock()
	if l.lookupWorkerCount == maxLookupWorkerCount {
		l.waitingLookups = append(l.waitingLookups, lookup)
		l.mutex.Unlock()
		l.startQuery(runtime, func() {
			if next := l.takeNextLookup(false); next != nil {
				next()
			}
		})
		return
	}
	l.lookupWorkerCount++
	l.mutex.Unlock()
	runtime.RunInBackground(func() {
		for next := lookup; next != nil; next = l.takeNextLookup(true) {
			next()
		}
	})
}

// takeNextLookup returns the oldest waiting lookup. Without one it returns nil, and releases the worker if isLookupWorker is true.
func (l *QueryLimiter) takeNextLookup(isLookupWorker bool) (lookup func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.waitingLookups) > 0 {
		lookup, l.waitingLookups[0] = l.waitingLookups[0], nil
		l.waitingLookups = l.waitingLookups[1:]
	} else if isLookupWorker {
		l.lookupWorkerCount--
	}
	return lookup
}

// largeQueryKey separates the credentials, and the request ID lookups of each from its other queries.
type largeQueryKey struct {
	caller   routing.Caller
	slotPool uint8
}

// startLargeQuery runs query after the earlier large queries of key. The keys with queries get time slices in round-robin order.
func (l *QueryLimiter) startLargeQuery(runtime platform.Runtime, key largeQueryKey, query func() (resultBytes int)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.largeQueue == nil {
		l.largeQueue, l.largeQueries = runtime.NewQueue("large queries"), map[largeQueryKey][]func() int{}
	}
	if len(l.largeQueryKeys) == 0 {
		l.largeQueue.Post(func() { l.runLargeQuery(runtime, 0) })
	}
	waiting, isScheduled := l.largeQueries[key]
	if l.largeQueries[key] = append(waiting, query); !isScheduled {
		l.largeQueryKeys = append(l.largeQueryKeys, key)
	}
}

// runLargeQuery runs the next large query, if any, and posts itself again. The first key has spent usedTime of its time slice.
func (l *QueryLimiter) runLargeQuery(runtime platform.Runtime, usedTime time.Duration) {
	query, usedTime := l.takeLargeQuery(usedTime)
	if query == nil {
		return
	}
	startTime := runtime.MonotonicTime()
	pause := time.Duration(query()) * largeResultByteTime
	runTime := runtime.MonotonicTime() - startTime
	pause += runTime
	l.largeQueue.PostAfter(pause, func() { l.runLargeQuery(runtime, usedTime+runTime+pause) })
}

// takeLargeQuery returns the next large query and the time that its key has spent. It returns nil once largeQueryKeys is empty.
func (l *QueryLimiter) takeLargeQuery(usedTime time.Duration) (func() int, time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; len(l.largeQueryKeys) > 0; l.largeQueryKeys, usedTime = l.largeQueryKeys[1:], 0 {
		key := l.largeQueryKeys[0]
		switch waiting := l.largeQueries[key]; {
		case len(waiting) == 0:
			delete(l.largeQueries, key)
		case usedTime >= largeQueryTimeSlice:
			l.largeQueryKeys = append(l.largeQueryKeys, key)
		default:
			query := waiting[0]
			waiting[0], l.largeQueries[key] = nil, waiting[1:]
			return query, usedTime
		}
	}
	return nil, 0
}
