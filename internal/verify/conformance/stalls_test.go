package conformance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// maxExplainingStall is a stall that can change what a client does: half of the shortest failover timeout of any trial.
const maxExplainingStall = 100 * time.Millisecond

// deviationError is the failure of a trial that a stall of minStall could cause. Any other error needs maxExplainingStall.
type deviationError struct {
	error
	minStall time.Duration
}

// runUnlessStalled is for a case about timing, in which a process that gets no CPU rightly changes the result. An error of trial fails
// the test, unless a stall that is long enough to explain it was measured during that trial. Only then is the trial repeated.
func runUnlessStalled(t *testing.T, trial func(t *testing.T) error) {
	t.Helper()
	const timeout = 4 * time.Minute
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		isDiscarded := false
		t.Run("trial", func(t *testing.T) {
			monitor := startStallMonitor(t)
			err := trial(t)
			stall, minStall := monitor.stopMeasuring(), maxExplainingStall
			if deviation, hasBound := errors.AsType[deviationError](err); hasBound {
				minStall = min(minStall, deviation.minStall)
			}
			if isDiscarded = err != nil && stall >= minStall; isDiscarded {
				t.Logf("discarded after a stall of %v: %v", stall, err)
			} else if err != nil {
				t.Errorf("%v, and the longest stall was %v", err, stall)
			}
		})
		if !isDiscarded || t.Failed() {
			return
		}
	}
	t.Fatalf("every trial within %v failed during a stall", timeout)
}

// stallMonitors has the *stallMonitor of each *testing.T that runs a trial.
var stallMonitors sync.Map

// stallMonitor measures the longest stall of the test's process and of a trial's drivers. That of the test is how late its ticker runs.
// That of a driver is the time for which one of its threads waited for a CPU within two ticks, which only Linux reports.
type stallMonitor struct {
	cancel context.CancelFunc
	ticker sync.WaitGroup

	mutex        sync.Mutex
	longestStall time.Duration
	processIDs   []int
	// waitTimes has the total waits of each thread at the last two ticks.
	waitTimes map[string][2]time.Duration
}

func startStallMonitor(t *testing.T) *stallMonitor {
	const timerInterval, tickInterval = 5 * time.Millisecond, 100 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	m := &stallMonitor{cancel: cancel, waitTimes: map[string][2]time.Duration{}}
	stallMonitors.Store(t, m)
	t.Cleanup(func() { stallMonitors.Delete(t) })
	m.ticker.Go(func() {
		for wakeTime, tickTime := time.Now(), time.Now(); ctx.Err() == nil; {
			time.Sleep(timerInterval)
			m.mutex.Lock()
			now := time.Now()
			if m.longestStall, wakeTime = max(m.longestStall, now.Sub(wakeTime)-timerInterval), now; now.Sub(tickTime) >= tickInterval {
				m.measureDrivers()
				tickTime = now
			}
			m.mutex.Unlock()
		}
	})
	return m
}

// monitorDriver takes a driver whose runtime has started, so that the waits of its start excuse nothing. t may have no monitor.
func monitorDriver(t *testing.T, d *driver) {
	value, _ := stallMonitors.Load(t)
	if m, hasMonitor := value.(*stallMonitor); hasMonitor {
		waitTimes := readWaitTimes(d.process.Pid)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.processIDs = append(m.processIDs, d.process.Pid)
		for thread, waitTime := range waitTimes {
			m.waitTimes[thread] = [2]time.Duration{waitTime, waitTime}
		}
	}
}

func (m *stallMonitor) measureDrivers() {
	for _, processID := range m.processIDs {
		for thread, waitTime := range readWaitTimes(processID) {
			earlier := m.waitTimes[thread]
			m.longestStall, m.waitTimes[thread] = max(m.longestStall, waitTime-earlier[0]), [2]time.Duration{earlier[1], waitTime}
		}
	}
}

func (m *stallMonitor) stopMeasuring() time.Duration {
	m.cancel()
	m.ticker.Wait()
	m.measureDrivers()
	return m.longestStall
}

// readWaitTimes returns how long each thread of a process has waited for a CPU. It omits a thread that has ended.
func readWaitTimes(processID int) map[string]time.Duration {
	waitTimes := map[string]time.Duration{}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID)) // The pattern is valid.
	for _, path := range paths {
		var runTime, waitTime time.Duration
		if content, err := os.ReadFile(path); err == nil {
			if _, err := fmt.Sscan(string(content), &runTime, &waitTime); err == nil {
				waitTimes[path] = waitTime
			}
		}
	}
	return waitTimes
}
