// Package eventloop serves many TLS connections of the framed protocol from one goroutine. It requires Linux.
package eventloop

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

const (
	// A loop on which minPollingConnectionCount connections had input within activityWindow polls on its timer.
	minPollingConnectionCount = 32
	activityWindow            = 100 * time.Millisecond

	// A cycle reads at most maxReadBytes from each of at most maxEventCount connections.
	maxEventCount = 128
	maxReadBytes  = 64 << 10

	never = time.Duration(math.MaxInt64)
)

// Loop runs the handlers of its connections on one goroutine, in cycles: posted tasks, one read from each
// socket that has input, and the writes that are due.
//
// With few active connections, a cycle starts as soon as there is work. With many, waking a thread for each
// message costs more than the message, so cycles start on a timer and nothing else wakes the loop. The choice
// counts connections and not messages, so that a few callers who wait for each response are never slowed.
type Loop struct {
	poller       *poller
	pollInterval time.Duration
	afterReads   func()
	// getElapsedTime returns the time since the loop's start.
	getElapsedTime func() time.Duration
	isSimulated    bool
	// backlogTime is the start of the first of the consecutive cycles that left input unread, or 0.
	backlogTime atomic.Int64

	mutex           sync.Mutex
	tasks           []func()
	requestedWrites []scheduledWrite
	// wakeTime is when a loop that is waiting for work starts its next cycle anyway. Otherwise it is 0.
	wakeTime time.Duration
	isClosed bool

	// The remaining fields belong to the loop's goroutine. connections is indexed by descriptor.
	connections []*Connection
	writes      []scheduledWrite
	events      []event
	activity    activityCounter
	readBuffer  [maxReadBytes]byte
}

type event struct {
	descriptor                       int
	isReadable, isWritable, isFailed bool
}

// scheduledWrite is obsolete unless dueTime equals connection.writeTime.
type scheduledWrite struct {
	connection *Connection
	dueTime    time.Duration
}

// activityCounter counts the distinct connections that had input in the current and the previous window.
type activityCounter struct {
	windowEnd                   time.Duration
	currentCount, previousCount int
}

func (a *activityCounter) advanceWindow(now time.Duration) {
	if now >= a.windowEnd {
		*a = activityCounter{windowEnd: now + activityWindow, previousCount: a.currentCount}
	}
}

func (a *activityCounter) recordInput(c *Connection) {
	if c.activityWindowEnd != a.windowEnd {
		c.activityWindowEnd = a.windowEnd
		a.currentCount++
	}
}

// New starts a loop whose timer has pollInterval. It calls afterReads, unless that is nil, after the reads
// of each cycle. On a system other than Linux it returns errors.ErrUnsupported.
func New(pollInterval time.Duration, afterReads func()) (*Loop, error) {
	startTime := monotonic.GetTime()
	return startLoop(&Loop{pollInterval: pollInterval, afterReads: afterReads, getElapsedTime: func() time.Duration { return monotonic.GetTime() - startTime }})
}

// NewSimulated is New for a testing/synctest bubble. The loop uses the bubble's clock, and always polls on its timer, because
// that clock does not advance while a goroutine waits for a socket.
func NewSimulated(pollInterval time.Duration, afterReads func()) (*Loop, error) {
	startTime := time.Now()
	return startLoop(&Loop{pollInterval: pollInterval, afterReads: afterReads, getElapsedTime: func() time.Duration { return time.Since(startTime) }, isSimulated: true})
}

func startLoop(l *Loop) (_ *Loop, err error) {
	if l.poller, err = newPoller(); err != nil {
		return nil, err
	}
	go l.runCycles()
	return l, nil
}

// Close makes the loop close its connections and end. It does not wait for that.
func (l *Loop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.wakeBy(0)
}

// GetBacklogDuration returns for how long every cycle has left input unread, which shows a lack of CPU. It is safe for concurrent use.
func (l *Loop) GetBacklogDuration() time.Duration {
	if backlogTime := l.backlogTime.Load(); backlogTime != 0 {
		return l.getElapsedTime() - time.Duration(backlogTime)
	}
	return 0
}

// postTask runs task in the next cycle. It returns false, and drops task, if the loop is closed.
func (l *Loop) postTask(task func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isClosed {
		l.tasks = append(l.tasks, task)
		l.wakeBy(0)
	}
	return !l.isClosed
}

func (l *Loop) requestWrite(write scheduledWrite) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isClosed {
		l.requestedWrites = append(l.requestedWrites, write)
		l.wakeBy(write.dueTime)
	}
}

// expiredDeadline is before any time that a system clock can show.
var expiredDeadline = time.Unix(-1, 0)

// wakeBy wakes a loop that would otherwise wait beyond dueTime. The caller holds mutex.
func (l *Loop) wakeBy(dueTime time.Duration) {
	if dueTime < l.wakeTime {
		l.wakeTime = 0
		l.poller.setDeadline(expiredDeadline)
	}
}

func (l *Loop) runCycles() {
	for l.runTasks() {
		cycleStartTime := l.getElapsedTime()
		l.activity.advanceWindow(cycleStartTime)
		l.handleEvents()
		nextWriteTime := l.runDueWrites()
		hasBacklog := len(l.events) == maxEventCount
		if hasBacklog {
			l.backlogTime.CompareAndSwap(0, int64(cycleStartTime))
		} else {
			l.backlogTime.Store(0)
		}
		switch {
		case hasBacklog && l.afterReads != nil:
			runtime.Gosched() // The goroutines that afterReads woke may have no other processor.
		case hasBacklog:
			// Yielding would give the loop one cycle for each time slice of the others, so the backlog would never end.
		case l.isSimulated || max(l.activity.currentCount, l.activity.previousCount) >= minPollingConnectionCount:
			time.Sleep(max(time.Microsecond, cycleStartTime+l.pollInterval-l.getElapsedTime()))
		default:
			l.waitForWork(nextWriteTime)
		}
	}
	for _, c := range l.connections {
		if c != nil {
			c.closeNow()
		}
	}
	_ = l.poller.close()
}

// runTasks returns false if the loop is closed.
func (l *Loop) runTasks() bool {
	l.mutex.Lock()
	tasks, isClosed := l.tasks, l.isClosed
	l.tasks, l.wakeTime = nil, 0
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	return !isClosed
}

func (l *Loop) handleEvents() {
	l.events = l.poller.appendEvents(l.events[:0])
	for _, ready := range l.events {
		cpucache.Prefetch(l.connections[ready.descriptor])
	}
	for _, ready := range l.events {
		l.connections[ready.descriptor].prefetchState()
		l.connections[ready.descriptor].handleEvent(ready)
	}
	if l.afterReads != nil {
		l.afterReads()
	}
}

// runDueWrites returns the time of the earliest write that remains.
func (l *Loop) runDueWrites() time.Duration {
	l.mutex.Lock()
	l.writes = append(l.writes, l.requestedWrites...)
	clear(l.requestedWrites)
	l.requestedWrites = l.requestedWrites[:0]
	l.mutex.Unlock()
	now, nextTime, remaining := l.getElapsedTime(), never, l.writes[:0]
	for _, write := range l.writes {
		if write.dueTime <= now {
			cpucache.Prefetch(write.connection)
		}
	}
	for _, write := range l.writes {
		if write.dueTime > now {
			remaining, nextTime = append(remaining, write), min(nextTime, write.dueTime)
		} else if write.connection.writeTime.CompareAndSwap(int64(write.dueTime), int64(never)) {
			write.connection.prefetchState()
			write.connection.runWriteHandler()
		}
	}
	clear(l.writes[len(remaining):])
	l.writes = remaining
	return nextTime
}

func (l *Loop) waitForWork(nextWriteTime time.Duration) {
	var deadline time.Time
	if nextWriteTime != never {
		deadline = time.Now().Add(nextWriteTime - l.getElapsedTime())
	}
	l.mutex.Lock()
	hasWork := len(l.tasks) > 0 || len(l.requestedWrites) > 0 || l.isClosed
	if !hasWork {
		l.wakeTime = nextWriteTime
		l.poller.setDeadline(deadline)
	}
	l.mutex.Unlock()
	if hasWork || !l.poller.waitUntilReady() {
		runtime.Gosched() // The goroutines that the handlers woke may have no other processor.
	}
}
