package environment

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	maxSchedulingDelay = 50 * time.Microsecond
	// A task is sometimes preempted for long enough that other queues and nodes overtake it.
	preemptionProbability = 0.01
	maxPreemptionDelay    = 5 * time.Millisecond
	maxBackgroundDelay    = 2 * time.Millisecond
)

// BackgroundQueueName stands for the tasks of RunInBackground in Node.StallQueues.
const BackgroundQueueName = "background"

type stall struct {
	namePrefix string
	endTime    time.Duration
}

// Process is one run of a node's program. It implements platform.Runtime and platform.Network.
type Process struct {
	node        *Node
	environment *Environment
	mount       *mount
	clockOrigin time.Duration
	version     clusterversion.Gate

	isPaused         bool
	suspendedActions []func()
	stalls           []stall
	hasExited        bool
	fatalError       error

	handlers           map[platform.Service]func(platform.NodeID, []byte)
	disconnectHandlers []func(platform.NodeID)
	lossHandlers       []func(platform.NodeID)
}

var (
	_ platform.Runtime = (*Process)(nil)
	_ platform.Network = (*Process)(nil)
)

// FS returns the process's view of the node's disk. It is safe for concurrent use.
func (p *Process) FS() vfs.FS { return p.mount }

// ClusterVersion implements platform.Runtime.
func (p *Process) ClusterVersion() *clusterversion.Gate { return &p.version }

// IsAlive reports whether the process still runs. An observer must ignore what a process does once
// IsAlive is false: a task that a power loss interrupts continues to its end.
func (p *Process) IsAlive() bool {
	return !p.hasExited && p.fatalError == nil && !p.mount.hasLostPower()
}

// WallTime implements platform.Runtime.
func (p *Process) WallTime() int64 {
	return p.environment.WallTime() + int64(p.node.clockOffset)
}

// MonotonicTime implements platform.Runtime.
func (p *Process) MonotonicTime() time.Duration { return p.environment.now - p.clockOrigin }

// Random implements platform.Runtime.
func (p *Process) Random() uint64 { return p.environment.random.Uint64() }

// Fatal implements platform.Runtime. The node's OnExit receives err.
func (p *Process) Fatal(err error) {
	if p.IsAlive() {
		p.fatalError = err
		p.environment.Schedule(0, p.exitIfStopped)
	}
}

// RunInBackground implements platform.Runtime.
func (p *Process) RunInBackground(task func()) {
	p.schedule(p.getRemainingStall(BackgroundQueueName)+p.environment.DrawDuration(0, maxBackgroundDelay+p.node.disk.SyncLatency), task)
}

// NewQueue implements platform.Runtime.
func (p *Process) NewQueue(name string) platform.Queue {
	created := &queue{process: p, name: name}
	created.runNextAction = created.runNextTask
	return created
}

func (p *Process) getRemainingStall(queueName string) (remaining time.Duration) {
	for _, s := range p.stalls {
		if s.endTime-p.environment.now > remaining && strings.HasPrefix(queueName, s.namePrefix) {
			remaining = s.endTime - p.environment.now
		}
	}
	return remaining
}

func (p *Process) schedule(delay time.Duration, action func()) {
	if p.IsAlive() {
		p.environment.events.push(event{time: p.environment.now + delay, process: p, action: action})
	}
}

func (p *Process) runAction(action func()) {
	switch {
	case !p.IsAlive():
	case p.isPaused:
		p.suspendedActions = append(p.suspendedActions, action)
	default:
		action()
	}
	p.exitIfStopped()
}

// exitIfStopped completes a power loss or a fatal error that occurred inside a task.
func (p *Process) exitIfStopped() {
	switch {
	case p.hasExited:
	case p.mount.hasLostPower():
		p.node.PowerOff()
	case p.fatalError != nil:
		p.node.Kill()
	}
}

// queue implements platform.Queue. Since a task takes no simulated time, the latency of the disk is
// charged before the next task of a queue that has synced a file. Its writes wait in memory meanwhile.
type queue struct {
	process       *Process
	name          string
	tasks         []func()
	nextIndex     int
	isScheduled   bool
	isClosed      bool
	hasSynced     bool
	runNextAction func()
}

func (q *queue) Post(task func()) {
	if q.isClosed {
		return
	}
	q.tasks = append(q.tasks, task)
	if !q.isScheduled {
		q.scheduleNextTask()
	}
}

func (q *queue) PostAfter(delay time.Duration, task func()) {
	q.process.schedule(max(delay, 0), func() { q.Post(task) })
}

func (q *queue) Close() { q.isClosed, q.tasks = true, nil }

func (q *queue) scheduleNextTask() {
	environment := q.process.environment
	maxDelay := maxSchedulingDelay
	if environment.DrawChance(preemptionProbability) {
		maxDelay = maxPreemptionDelay
	}
	delay := environment.DrawDuration(0, maxDelay)
	if q.hasSynced {
		latency := q.process.node.disk.SyncLatency
		delay += environment.DrawDuration(latency/2, latency*3/2)
	}
	q.isScheduled = true
	q.process.schedule(delay, q.runNextAction)
}

func (q *queue) runNextTask() {
	if q.isClosed {
		return
	}
	if remaining := q.process.getRemainingStall(q.name); remaining > 0 {
		q.process.schedule(remaining, q.runNextAction)
		return
	}
	task := q.tasks[q.nextIndex]
	q.tasks[q.nextIndex] = nil
	q.nextIndex++
	if q.nextIndex == len(q.tasks) {
		q.tasks, q.nextIndex = q.tasks[:0], 0
	}
	syncCount := q.process.mount.syncCount.Load()
	task()
	q.hasSynced = q.process.mount.syncCount.Load() != syncCount
	q.isScheduled = false
	if len(q.tasks) > 0 {
		q.scheduleNextTask()
	}
}
