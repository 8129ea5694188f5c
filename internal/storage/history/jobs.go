package history

import "time"

// The backlog at which the apply queue runs the jobs itself, which bounds the memory of a log on a slow disk.
const (
	maxBufferCount   = 256
	maxMemtableCount = 4
)

// job is a file operation. Jobs run in order, and none runs after one has failed.
type job struct {
	run func() error
	// done, if it is not nil, receives the error of this job or of the earlier one that failed.
	done func(error)
}

func (l *Log) queueJob(added job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.jobs, l.hasNewJobs = append(l.jobs, added), true
}

// Flush hands the full buffers and memtables to the background. The owner calls it after each log entry.
func (l *Log) Flush() {
	if !l.hasNewJobs {
		return
	}
	l.hasNewJobs = false
	l.mutex.Lock()
	isBacklogged := len(l.buffers) > maxBufferCount || len(l.version.memtables) > maxMemtableCount
	needsTask := !isBacklogged && !l.hasJobTask
	l.hasJobTask = l.hasJobTask || needsTask
	l.mutex.Unlock()
	if isBacklogged {
		l.runJobs(false)
	} else if needsTask {
		l.startTask(func() { l.runJobs(true) })
	}
}

// runJobs runs jobs until none is left. isTask is true in the one background task that does so.
func (l *Log) runJobs(isTask bool) {
	l.jobMutex.Lock()
	defer l.jobMutex.Unlock()
	for jobs := l.takeJobs(isTask); len(jobs) > 0; jobs = l.takeJobs(isTask) {
		for _, current := range jobs {
			if l.jobError == nil {
				l.jobError = l.reportError(current.run())
			}
			if err := l.jobError; current.done != nil {
				l.startTask(func() { current.done(err) })
			}
		}
	}
}

func (l *Log) takeJobs(isTask bool) []job {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	jobs := l.jobs
	if l.jobs = nil; isTask && len(jobs) == 0 {
		l.hasJobTask = false
	}
	return jobs
}

// startTask runs task in the background, and makes Close wait for it.
func (l *Log) startTask(task func()) { l.runtime.RunInBackground(l.registerTask(task)) }

// startPacedTask is startTask after the delay that the budget sets for the step that began at startTime.
func (l *Log) startPacedTask(startTime time.Duration, urgency int, task func()) {
	registered := l.registerTask(task)
	l.maintenance.ScheduleStep(startTime, urgency, func() { l.runtime.RunInBackground(registered) })
}

// registerTask makes Close wait until the returned function has run task.
func (l *Log) registerTask(task func()) func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.taskCount++
	return func() {
		task()
		l.finishTask()
	}
}

func (l *Log) finishTask() {
	var onClosed func()
	l.mutex.Lock()
	if l.taskCount--; l.taskCount == 0 {
		onClosed, l.onClosed = l.onClosed, nil
	}
	l.mutex.Unlock()
	if onClosed != nil {
		onClosed()
	}
}

// Close waits for the background work, abandons the merges, releases the files and calls done on any
// goroutine. It does not sync. Views that are still open may fail afterwards.
func (l *Log) Close(done func()) {
	for _, listed := range l.listLogs() {
		listed.isClosed.Store(true)
	}
	l.startTask(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.onClosed = func() {
			l.releaseFiles()
			l.closePredecessors(done)
		}
	})
}

func (l *Log) releaseFiles() {
	// What is not synced is not needed, so the error does not matter.
	_ = l.writer.close()
	if l.archive != nil {
		// The mutex waits for a change of the directory that is in progress. The next Advance releases the log.
		l.archiveProgress.mutex.Lock()
		defer l.archiveProgress.mutex.Unlock()
	}
	l.segments.closeFiles(true)
	l.updateVersion(func(next *version) { next.runs, next.filterCopies, next.memtables = nil, nil, nil })
}
