package shardserver

import (
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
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
)

// QueryLimiter keeps a node's queries from occupying all its background workers. Queries of a history that is
// not in the page cache wait for the disk, and checkpoints and logins must not queue behind them. The zero value
// is ready, and is safe for concurrent use.
type QueryLimiter struct {
	mutex        sync.Mutex
	runningCount int
	waiting      []func()
	// waitingLookups are the queries of requestLookup. lookupWorkerCount workers run only those.
	waitingLookups    []func()
	lookupWorkerCount int
	// largeQueries return the sizes of their results. The first is running or has just run, on largeQueue.
	largeQueries []func() int
	largeQueue   platform.Queue
}

// startQuery runs query on a background worker of runtime, in the order of the calls. A nil limiter has no limit.
func (l *QueryLimiter) startQuery(runtime platform.Runtime, query func()) {
	if l == nil {
		runtime.RunInBackground(query)
		return
	}
	l.mutex.Lock()
	if l.runningCount == maxRunningQueryCount {
		l.waiting = append(l.waiting, query)
		l.mutex.Unlock()
		return
	}
	l.runningCount++
	l.mutex.Unlock()
	runtime.RunInBackground(func() {
		for next := query; next != nil; next = l.takeNextQuery() {
			next()
		}
	})
}

// takeNextQuery returns the oldest waiting query, or releases the worker and returns nil.
func (l *QueryLimiter) takeNextQuery() (query func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.waiting) == 0 {
		l.runningCount--
		return nil
	}
	query, l.waiting[0] = l.waiting[0], nil
	l.waiting = l.waiting[1:]
	return query
}

// startLookup is startQuery for a lookup that an action waits for. It has workers of its own, so it does not wait for
// other queries. Those workers may be waiting for the archive, so if all are busy it also takes a turn among the queries.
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

// startLargeQuery runs query after the earlier large queries and their pauses.
func (l *QueryLimiter) startLargeQuery(runtime platform.Runtime, query func() (resultBytes int)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.largeQueue == nil {
		l.largeQueue = runtime.NewQueue("large queries")
	}
	if l.largeQueries = append(l.largeQueries, query); len(l.largeQueries) == 1 {
		l.largeQueue.Post(func() { l.runLargeQuery(runtime, query) })
	}
}

func (l *QueryLimiter) runLargeQuery(runtime platform.Runtime, query func() int) {
	startTime := runtime.MonotonicTime()
	pause := time.Duration(query()) * largeResultByteTime
	l.largeQueue.PostAfter(pause+runtime.MonotonicTime()-startTime, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.largeQueries[0] = nil
		if l.largeQueries = l.largeQueries[1:]; len(l.largeQueries) > 0 {
			next := l.largeQueries[0]
			l.largeQueue.Post(func() { l.runLargeQuery(runtime, next) })
		}
	})
}
