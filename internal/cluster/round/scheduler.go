// Package round decides when a node writes to its peers and when it proposes. See journal/design/aligned-rounds.md.
package round

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Phase is an instant of each round.
type Phase uint8

const (
	// PhaseSend starts a round, at the same time on all nodes. The node writes its calls, replies and channel packets.
	PhaseSend Phase = iota
	// PhasePropose follows when the frames that the other nodes wrote at PhaseSend have arrived. The node's leaders propose.
	PhasePropose
	// PhaseRelay is at a time that differs between nodes. The node writes the frames that take a relay. If those
	// left at PhaseSend, they would wait for a whole round on each relay, instead of half of one.
	PhaseRelay
	phaseCount
)

// Options configures a Scheduler.
type Options struct {
	Runtime platform.Runtime
	// GetClusterTime returns nanoseconds on a clock that all nodes share. An error in it costs only latency.
	GetClusterTime func() int64
	Tuning         Tuning
}

// Scheduler divides the time of a loaded node into rounds.
//
// A write to a peer, a sync and a log entry each cost as much CPU as a whole action, however little they carry, and on a
// virtual network each packet also delays the others. A loaded node therefore writes once to each peer in a round, and
// proposes once. Rounds start at the multiples of the interval in the cluster's time, so the frames of all peers arrive together,
// and the node proposes just after them. A call thus waits once for each consensus round: for PhaseSend.
//
// The interval follows the node's rate of calls. Below about a thousand a second it is 0, and nothing waits. Nodes exchange
// nothing about rounds, and no guarantee depends on them.
//
// A Scheduler is safe for concurrent use. A nil *Scheduler is that of a node that is always idle.
type Scheduler struct {
	options Options
	queue   platform.Queue
	// interval and proposeOffset, the time from PhaseSend to PhasePropose, are in nanoseconds. They change under mutex.
	interval, proposeOffset atomic.Int64
	relayOffset             int64
	load                    loadMeter
	arrivals                arrivalHistogram

	mutex     sync.Mutex
	peerCount int
	isClosed  bool
	phases    [phaseCount]phaseTasks
}

// phaseTasks holds what waits for the next occurrence of a phase.
type phaseTasks struct {
	// early runs before ordinary, and may add to it.
	early, ordinary taskList
	// isScheduled is true from the scheduling of run until that has taken the ordinary tasks.
	isScheduled bool
	run         func()
}

type taskList struct{ tasks, spare []func() }

// NewScheduler returns the Scheduler of a node without peers.
func NewScheduler(options Options) *Scheduler {
	s := &Scheduler{options: options, queue: options.Runtime.NewQueue("rounds"), relayOffset: int64(options.Runtime.Random() % uint64(MaxInterval))}
	for phase := range phaseCount {
		s.phases[phase].run = func() { s.runPhase(phase) }
	}
	return s
}

// SetPeerCount sets the number of nodes to which this one writes directly.
func (s *Scheduler) SetPeerCount(peerCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peerCount = peerCount
}

// GetInterval returns the length of a round, or 0 while the node is idle.
func (s *Scheduler) GetInterval() time.Duration {
	if s == nil {
		return 0
	}
	if now := s.options.Runtime.MonotonicTime(); s.load.isUpdateDue(now, s.interval.Load() == 0) {
		s.updateInterval(now)
	}
	return time.Duration(s.interval.Load())
}

// RecordCalls adds to the node's load: the calls that it routes or receives, and its channel packets and relayed frames.
func (s *Scheduler) RecordCalls(count int) {
	if s != nil {
		s.load.count.Add(int64(count))
	}
}

// RecordArrival notes that a frame which another node wrote at its PhaseSend has just arrived.
func (s *Scheduler) RecordArrival() {
	if s == nil {
		return
	}
	if interval := s.interval.Load(); interval != 0 {
		s.arrivals.addArrival(s.options.GetClusterTime()%interval, interval)
	}
}

// Defer runs task, which must not block, at the next occurrence of phase. While the node is idle it returns false
// instead, and the caller acts at once. It never calls task itself, so the caller may hold a mutex that task takes.
func (s *Scheduler) Defer(phase Phase, task func()) (isDeferred bool) {
	return s.GetInterval() != 0 && s.addTask(phase, &s.phases[phase].ordinary, task)
}

// DeferBeforeSend is Defer for PhaseSend, except that task runs before those of Defer. What it defers to that phase does not
// wait for another round.
func (s *Scheduler) DeferBeforeSend(task func()) (isDeferred bool) {
	return s.GetInterval() != 0 && s.addTask(PhaseSend, &s.phases[PhaseSend].early, task)
}

func (s *Scheduler) addTask(phase Phase, list *taskList, task func()) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.interval.Load() == 0 {
		return false
	}
	list.tasks = append(list.tasks, task)
	s.schedulePhase(phase)
	return true
}

// schedulePhase is called with mutex held.
func (s *Scheduler) schedulePhase(phase Phase) {
	if waiting := &s.phases[phase]; !waiting.isScheduled {
		waiting.isScheduled = true
		s.queue.PostAfter(s.getDelay(phase), waiting.run)
	}
}

// Close runs the waiting tasks, and makes the node idle from then on.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.interval.Store(0)
	s.mutex.Unlock()
	s.queue.Close()
	for phase := range phaseCount {
		s.runPhase(phase)
	}
}

// getDelay returns the time to the next occurrence of phase. The caller holds mutex.
func (s *Scheduler) getDelay(phase Phase) time.Duration {
	period, offset := max(s.interval.Load(), 1), int64(0)
	switch phase {
	case PhasePropose:
		offset = s.proposeOffset.Load()
	case PhaseRelay:
		offset = s.relayOffset
	}
	return time.Duration(period - (s.options.GetClusterTime()%period+period-offset%period)%period)
}

func (s *Scheduler) runPhase(phase Phase) {
	waiting := &s.phases[phase]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runTasks(&waiting.early)
	if waiting.isScheduled = false; len(waiting.early.tasks) > 0 {
		s.schedulePhase(phase)
	}
	s.runTasks(&waiting.ordinary)
}

// runTasks is called with mutex held, and releases it while the tasks run.
func (s *Scheduler) runTasks(list *taskList) {
	tasks := list.tasks
	list.tasks, list.spare = list.spare, nil
	s.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	s.mutex.Lock()
	list.spare = tasks[:0]
}

func (s *Scheduler) updateInterval(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.interval.Load()
	if s.isClosed || !s.load.isUpdateDue(now, previous == 0) {
		return
	}
	interval := int64(s.options.Tuning.ComputeInterval(s.peerCount, s.load.updateRate(now)))
	if offset, hasArrivals := s.arrivals.chooseOffset(previous); hasArrivals {
		s.proposeOffset.Store(offset)
	}
	if interval != previous {
		s.arrivals.reset()
		s.interval.Store(interval)
	}
}
