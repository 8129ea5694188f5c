package replica

import (
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// monitoredQueue is a queue that measures how long the tasks of Post have made no progress.
type monitoredQueue struct {
	platform.Queue
	runtime platform.Runtime

	mutex        sync.Mutex
	pendingCount int
	// progressTime is when a task last ended, or was posted to the idle queue.
	progressTime time.Duration
}

// Post implements platform.Queue.
func (q *monitoredQueue) Post(task func()) {
	q.addPendingTasks(1)
	q.Queue.Post(func() {
		task()
		q.addPendingTasks(-1)
	})
}

func (q *monitoredQueue) addPendingTasks(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pendingCount == 0 || count < 0 {
		q.progressTime = q.runtime.MonotonicTime()
	}
	q.pendingCount += count
}

// getStallTime returns 0 for an idle queue.
func (q *monitoredQueue) getStallTime() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pendingCount == 0 {
		return 0
	}
	return q.runtime.MonotonicTime() - q.progressTime
}
