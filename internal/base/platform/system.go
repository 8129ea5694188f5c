package platform

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

// System is the Runtime of a real process: each queue is a goroutine.
type System struct {
	startTime time.Duration
	onFatal   func(error)
	// wallOffset is added to the system clock.
	wallOffset atomic.Int64
	stopped    atomic.Bool
	workers    workerPool
	alarms     alarmPool
	running    sync.WaitGroup
	version    clusterversion.Gate

	mutex  sync.Mutex
	queues map[*systemQueue]struct{}
}

// NewSystem returns a Runtime whose Fatal method stops all queues and calls onFatal.
func NewSystem(onFatal func(error)) *System {
	return &System{
		startTime: monotonic.GetTime(),
		onFatal:   onFatal,
		workers:   workerPool{maxCount: max(16, 2*runtime.GOMAXPROCS(0))},
		queues:    map[*systemQueue]struct{}{},
	}
}

// ClusterVersion implements Runtime.
func (s *System) ClusterVersion() *clusterversion.Gate { return &s.version }

// WallTime implements Runtime.
func (s *System) WallTime() int64 { return time.Now().UnixNano() + s.wallOffset.Load() }

// AdvanceWallTime adds step to all later results of WallTime.
func (s *System) AdvanceWallTime(step time.Duration) { s.wallOffset.Add(int64(step)) }

// MonotonicTime implements Runtime.
func (s *System) MonotonicTime() time.Duration { return monotonic.GetTime() - s.startTime }

// GetSuspendedTime returns a lower bound of the time that MonotonicTime has missed because the machine was suspended.
func (s *System) GetSuspendedTime() time.Duration { return monotonic.GetSuspendedTime() }

// Random implements Runtime.
func (s *System) Random() uint64 { return rand.Uint64() }

// Fatal implements Runtime.
func (s *System) Fatal(err error) {
	if !s.stopped.Swap(true) {
		s.onFatal(err)
	}
}

// NewQueue implements Runtime.
func (s *System) NewQueue(name string) Queue {
	queue := &systemQueue{system: s, wakeup: make(chan struct{}, 1)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopped.Load() {
		queue.closed.Store(true)
		return queue
	}
	s.queues[queue] = struct{}{}
	s.running.Go(func() {
		pprof.Do(context.Background(), pprof.Labels("queue", name), func(context.Context) { queue.runTasks() })
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.queues, queue)
	})
	return queue
}

// Stop closes all queues and waits for the running tasks. It must not be called from a task.
func (s *System) Stop() {
	s.mutex.Lock()
	s.stopped.Store(true)
	for queue := range s.queues {
		queue.Close()
	}
	s.mutex.Unlock()
	s.workers.close()
	s.alarms.close()
	s.running.Wait()
}

type systemQueue struct {
	system *System
	wakeup chan struct{}
	closed atomic.Bool

	mutex sync.Mutex
	tasks []func()
	idle  bool
}

func (q *systemQueue) Post(task func()) {
	if q.closed.Load() {
		return
	}
	q.mutex.Lock()
	q.tasks = append(q.tasks, task)
	wasIdle := q.idle
	q.idle = false
	q.mutex.Unlock()
	if wasIdle {
		q.wake()
	}
}

func (q *systemQueue) PostAfter(delay time.Duration, task func()) {
	q.system.alarms.runAfter(delay, func() { q.Post(task) })
}

func (q *systemQueue) Close() {
	q.closed.Store(true)
	q.wake()
}

func (q *systemQueue) wake() {
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *systemQueue) runTasks() {
	var tasks []func()
	for !q.closed.Load() {
		q.mutex.Lock()
		tasks, q.tasks = q.tasks, tasks[:0]
		q.idle = len(tasks) == 0
		q.mutex.Unlock()
		if len(tasks) == 0 {
			<-q.wakeup
		}
		for index, task := range tasks {
			if q.closed.Load() || q.system.stopped.Load() {
				return
			}
			tasks[index] = nil
			task()
		}
	}
}
