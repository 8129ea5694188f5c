package shardserver

import (
	"sync"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxRunningQueryCount is below the number of background workers of any runtime.
const maxRunningQueryCount = 12

// QueryLimiter keeps a node's queries from occupying all its background workers. Queries of a history that is
// not in the page cache wait for the disk, and checkpoints and logins must not queue behind them. The zero value
// is ready, and is safe for concurrent use.
type QueryLimiter struct {
	mutex        sync.Mutex
	runningCount int
	waiting      []func()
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
