package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// timerTolerance covers the median delay of a simulated task.
const timerTolerance = 300 * time.Microsecond

// unit is that of the default intervals.
const unit = 990 * time.Microsecond

func newScheduler(e *environment.Environment, id platform.NodeID, tuning round.Tuning) *round.Scheduler {
	scheduler := round.NewScheduler(round.Options{Runtime: e.AddNode(id).Start(), GetClusterTime: e.WallTime, Tuning: tuning})
	scheduler.SetPeerCount(11)
	return scheduler
}

// applyLoad records callsPerMillisecond for duration, and asks for the interval as a sender does.
func applyLoad(e *environment.Environment, scheduler *round.Scheduler, callsPerMillisecond int, duration time.Duration) {
	for range duration / time.Millisecond {
		scheduler.RecordCalls(callsPerMillisecond)
		scheduler.GetInterval()
		e.RunFor(time.Millisecond)
	}
}

// measureOffset returns the median time in a round at which a task of phase runs.
func measureOffset(t *testing.T, e *environment.Environment, scheduler *round.Scheduler, phase round.Phase) time.Duration {
	t.Helper()
	var offsets [9]time.Duration
	for index := range offsets {
		interval, runTime := scheduler.GetInterval(), int64(0)
		if !scheduler.Defer(phase, func() { runTime = e.WallTime() }) {
			t.Fatalf("Defer(%d) returned false on a loaded node", phase)
		}
		if !e.RunUntil(func() bool { return runTime != 0 }, 2*interval) {
			t.Fatalf("a task of phase %d did not run within two intervals of %v", phase, interval)
		}
		offsets[index] = time.Duration(runTime) % interval
	}
	slices.Sort(offsets[:])
	return offsets[len(offsets)/2]
}

func TestIntervalFollowsProcessorsPeersAndLoad(t *testing.T) {
	for _, test := range []struct {
		processorCount, peerCount int
		callsPerSecond            float64
		expected                  time.Duration
	}{
		{8, 2, 0, 0}, {8, 2, 1000, 0}, {8, 2, 3000, unit / 2}, {8, 2, 1e6, 2 * unit}, {64, 2, 1e6, unit},
		{8, 11, 500, 0}, {8, 11, 4000, 3 * unit / 2}, {8, 11, 1e6, 3 * unit},
		{3, 11, 1e6, 8 * unit}, {8, 47, 1e6, 8 * unit}, {0, 1000, 1e6, 8 * unit},
	} {
		if actual := (round.Tuning{ProcessorCount: test.processorCount}).ComputeInterval(test.peerCount, test.callsPerSecond); actual != test.expected {
			t.Errorf("%+v: interval %v", test, actual)
		}
	}
}

func TestPeerWritesAreBoundedAtAnyLoad(t *testing.T) {
	const maxWritesPerSecond = 8100
	for peerCount := 1; peerCount <= 64; peerCount++ {
		for callsPerSecond := 100.0; callsPerSecond < 1e6; callsPerSecond *= 1.1 {
			// A call or a packet causes at most one frame.
			writesPerSecond := callsPerSecond
			if interval := (round.Tuning{ProcessorCount: 8}).ComputeInterval(peerCount, callsPerSecond); interval != 0 {
				writesPerSecond = min(writesPerSecond, float64(peerCount)/interval.Seconds())
			}
			if writesPerSecond > maxWritesPerSecond {
				t.Fatalf("%d peers, %.0f calls a second: %.0f writes a second, expected at most %d", peerCount, callsPerSecond, writesPerSecond, maxWritesPerSecond)
			}
		}
	}
}

func TestNothingWaitsBeforeOrAfterALoad(t *testing.T) {
	e := environment.New(1)
	scheduler := newScheduler(e, 1, round.Tuning{ProcessorCount: 8})
	expectIdle := func(scheduler *round.Scheduler) {
		t.Helper()
		scheduler.RecordCalls(1)
		scheduler.RecordArrival()
		if scheduler.Defer(round.PhaseSend, func() { t.Error("a task ran although Defer returned false") }) {
			t.Fatal("Defer returned true on an idle node")
		}
	}
	expectIdle(nil)
	for range 100 {
		expectIdle(scheduler)
		e.RunFor(5 * time.Millisecond)
	}
	if applyLoad(e, scheduler, 200, 5*time.Millisecond); scheduler.GetInterval() == 0 {
		t.Fatal("the node is still idle after 5 ms of load")
	}
	applyLoad(e, scheduler, 200, time.Second)
	if e.RunFor(300 * time.Millisecond); scheduler.GetInterval() != 3*unit {
		t.Fatalf("interval %v after a stall, expected %v", scheduler.GetInterval(), 3*unit)
	}
	e.RunFor(2 * time.Second)
	expectIdle(scheduler)
}

func TestNodesSendAtTheSameTime(t *testing.T) {
	e := environment.New(1)
	for id := range platform.NodeID(8) {
		e.RunFor(e.DrawDuration(0, time.Second))
		scheduler := newScheduler(e, id+1, round.Tuning{LoadedInterval: 4 * time.Millisecond, IsAlwaysLoaded: true})
		e.RunFor(e.DrawDuration(time.Second, 2*time.Second))
		if offset := measureOffset(t, e, scheduler, round.PhaseSend); offset > timerTolerance {
			t.Errorf("node %d sent %v after the start of a round, expected at most %v", id+1, offset, timerTolerance)
		}
	}
}

func TestProposalFollowsTheArrivals(t *testing.T) {
	const interval = 8 * time.Millisecond
	e := environment.New(1)
	scheduler := newScheduler(e, 1, round.Tuning{LoadedInterval: interval, IsAlwaysLoaded: true})
	for _, delay := range []time.Duration{200 * time.Microsecond, 5 * time.Millisecond, 9 * time.Millisecond} {
		for range 400 {
			untilSend := interval - time.Duration(e.WallTime())%interval
			for range 10 {
				e.Schedule(untilSend+delay+e.DrawDuration(0, 400*time.Microsecond), scheduler.RecordArrival)
			}
			// One slow peer must not delay the frames of the others.
			e.Schedule(untilSend+delay+3*time.Millisecond, scheduler.RecordArrival)
			e.RunFor(interval)
			scheduler.GetInterval()
		}
		if wait := measureOffset(t, e, scheduler, round.PhasePropose) - delay%interval; wait < 300*time.Microsecond || wait > time.Millisecond {
			t.Errorf("network delay %v: the node proposed %v after the first arrivals, expected 300µs to 1ms", delay, wait)
		}
	}
}

func TestCloseRunsTheWaitingTasks(t *testing.T) {
	e := environment.New(1)
	scheduler := newScheduler(e, 1, round.Tuning{IsAlwaysLoaded: true})
	e.RunFor(time.Second)
	runCount := 0
	for _, phase := range []round.Phase{round.PhaseSend, round.PhasePropose, round.PhaseRelay} {
		scheduler.Defer(phase, func() { runCount++ })
	}
	scheduler.Close()
	if e.RunFor(time.Second); runCount != 3 || scheduler.Defer(round.PhaseSend, func() {}) {
		t.Fatalf("%d tasks ran and the interval is %v, expected 3 and 0s", runCount, scheduler.GetInterval())
	}
}

func TestTaskBeforeSendAddsToTheSameRound(t *testing.T) {
	e := environment.New(1)
	scheduler := newScheduler(e, 1, round.Tuning{})
	applyLoad(e, scheduler, 100, time.Second)
	var runTimes []int64
	noteRun := func() { runTimes = append(runTimes, e.WallTime()) }
	scheduler.DeferBeforeSend(func() {
		noteRun()
		scheduler.Defer(round.PhaseSend, noteRun)
		scheduler.DeferBeforeSend(noteRun)
	})
	interval := scheduler.GetInterval()
	if e.RunFor(3 * interval); len(runTimes) != 3 || runTimes[1] != runTimes[0] || time.Duration(runTimes[2]-runTimes[0]) < interval/2 {
		t.Errorf("tasks ran at %v, expected two at once and the third after the interval of %v", runTimes, interval)
	}
}
