package shardserver

import (
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// These limits apply to each archivePool.
const (
	// The task beyond the archive's own limit detects a stalled archive, and then fails the waiting tasks at once.
	maxRunningArchiveLookupCount = history.MaxArchiveReadCount + 1
	// archiveLookupQueueCount of those run on queues of the pool, which need no background worker.
	archiveLookupQueueCount = 2
	// maxWaitingArchiveLookupCount is below the outstandingCount of each class, so that slots remain for calls that need no archive.
	maxWaitingArchiveLookupCount = 1024
)

// maxArchiveWorkerCount workers run the other tasks of both pools. They are a part of maxRunningQueryCount.
const maxArchiveWorkerCount = maxRunningArchiveLookupCount - archiveLookupQueueCount

// archivePool holds one kind of task that reads the archive. Its runningCount is that of its busy queues.
type archivePool struct {
	workerPool
	idleQueues []platform.Queue
}

// startArchiveLookup is startLookup for a lookup that reads the archive. It returns false if too many are waiting.
func (l *QueryLimiter) startArchiveLookup(runtime platform.Runtime, lookup func()) (isAccepted bool) {
	return l.startArchiveTask(runtime, &l.archiveLookups, lookup)
}

// startArchiveQuery is startArchiveLookup for any other query.
func (l *QueryLimiter) startArchiveQuery(runtime platform.Runtime, query func()) (isAccepted bool) {
	return l.startArchiveTask(runtime, &l.archiveQueries, query)
}

func (l *QueryLimiter) startArchiveTask(runtime platform.Runtime, pool *archivePool, task func()) (isAccepted bool) {
	l.mutex.Lock()
	if len(pool.waiting) == maxWaitingArchiveLookupCount {
		l.mutex.Unlock()
		return false
	}
	// The first free worker takes task. It is not bound to the one that starts here, which may wait behind queries.
	pool.waiting = append(pool.waiting, task)
	needsWorker := !l.startArchiveQueue(runtime, pool) && l.archiveWorkerCount < maxArchiveWorkerCount
	if needsWorker {
		l.archiveWorkerCount++
	}
	l.mutex.Unlock()
	if needsWorker {
		l.startQuery(runtime, l.runArchiveWorker)
	}
	return true
}

// startArchiveQueue has a queue run the waiting tasks of pool, unless all its queues are busy. The caller holds l.mutex.
func (l *QueryLimiter) startArchiveQueue(runtime platform.Runtime, pool *archivePool) (isStarted bool) {
	if pool.runningCount == archiveLookupQueueCount {
		return false
	}
	if pool.runningCount++; len(pool.idleQueues) == 0 {
		pool.idleQueues = append(pool.idleQueues, runtime.NewQueue("archive lookups"))
	}
	queue := pool.idleQueues[0]
	pool.idleQueues = pool.idleQueues[1:]
	queue.Post(func() { l.runArchiveQueue(pool, queue) })
	return true
}

// runArchiveQueue runs the oldest waiting task of pool and posts itself again, or releases queue.
func (l *QueryLimiter) runArchiveQueue(pool *archivePool, queue platform.Queue) {
	l.mutex.Lock()
	task := pool.takeTask()
	if task == nil {
		pool.runningCount--
		pool.idleQueues = append(pool.idleQueues, queue)
	}
	l.mutex.Unlock()
	if task != nil {
		task()
		queue.Post(func() { l.runArchiveQueue(pool, queue) })
	}
}

func (l *QueryLimiter) runArchiveWorker() {
	for task := l.takeArchiveTask(); task != nil; task = l.takeArchiveTask() {
		task()
	}
}

// takeArchiveTask returns the oldest task of archiveLookups, or else of archiveQueries, or releases the worker and returns nil.
func (l *QueryLimiter) takeArchiveTask() func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, pool := range []*archivePool{&l.archiveLookups, &l.archiveQueries} {
		if task := pool.takeTask(); task != nil {
			return task
		}
	}
	l.archiveWorkerCount--
	return nil
}
