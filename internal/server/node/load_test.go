package node

import (
	"testing"
	"time"
)

func (m *loadMonitor) addLoad(processors float64, duration time.Duration) {
	for range duration / loadSampleInterval {
		m.addSample(time.Duration(processors*float64(loadSampleInterval)), loadSampleInterval, false)
	}
}

func TestDeltasNeedAFastNetworkOrScarceCPU(t *testing.T) {
	monitor, loopbackMonitor := newLoadMonitor(8), newLoadMonitor(8)
	for _, step := range []struct {
		name       string
		processors float64
		duration   time.Duration
		expected   bool
	}{
		{"half of the processors", 4, time.Minute, false},
		{"a short burst", 8, 500 * time.Millisecond, false},
		{"most processors", 6.5, 10 * time.Second, true},
		{"the same traffic with deltas", 4.3, time.Minute, true},
		{"less traffic", 2, 10 * time.Second, false},
	} {
		monitor.addLoad(step.processors, step.duration)
		if actual := monitor.prefersDeltas(2 * time.Millisecond); actual != step.expected {
			t.Errorf("%s: prefersDeltas is %t at a round trip of 2 ms, expected %t", step.name, actual, step.expected)
		}
		if loopbackMonitor.addLoad(step.processors, step.duration); !loopbackMonitor.prefersDeltas(100 * time.Microsecond) {
			t.Errorf("%s: prefersDeltas is false at a round trip of 0.1 ms", step.name)
		}
	}
}

func TestNodeThatLosesCPUSendsDeltas(t *testing.T) {
	monitor := newLoadMonitor(8)
	for range 3 * loadTimeConstant / loadSampleInterval {
		monitor.addSample(4*loadSampleInterval, loadSampleInterval, true)
	}
	if !monitor.prefersDeltas(2 * time.Millisecond) {
		t.Error("prefersDeltas is false while 8 busy processors get 4 cores")
	}
	if monitor.addLoad(1, 3*loadTimeConstant); monitor.prefersDeltas(2 * time.Millisecond) {
		t.Error("prefersDeltas is true although no goroutine has waited for 3 time constants")
	}
}

func TestLongerRoundTripsDoNotEndTheDeltasOfAFastNetwork(t *testing.T) {
	monitor := newLoadMonitor(8)
	if !monitor.prefersDeltas(0) {
		t.Error("prefersDeltas is false before the first measurement")
	}
	if monitor.prefersDeltas(2 * time.Millisecond) {
		t.Error("prefersDeltas is true at 2 ms after no measurement")
	}
	if monitor.prefersDeltas(100 * time.Microsecond); !monitor.prefersDeltas(2 * time.Millisecond) {
		t.Error("prefersDeltas is false at 2 ms after a round trip of 0.1 ms")
	}
}

func TestActiveProcessorsFollowTheLoad(t *testing.T) {
	monitor := newLoadMonitor(8)
	for _, step := range []struct {
		name       string
		processors float64
		duration   time.Duration
		expected   int
	}{
		{"shortly after the start", 0.2, reductionDelay / 2, 8},
		{"a light load", 0.2, reductionDelay, minActiveCount},
		{"a moderate load", 1.9, 2 * reductionDelay, 5},
		{"one sample of a burst", 3.6, loadSampleInterval, 8},
		{"shortly after the burst", 0.2, reductionDelay / 2, 8},
		{"a light load again", 0.2, 2 * reductionDelay, minActiveCount},
		{"a heavy load", 6, 2 * reductionDelay, 8},
	} {
		if monitor.addLoad(step.processors, step.duration); monitor.activeCount != step.expected {
			t.Errorf("%s: %d processors are active, expected %d", step.name, monitor.activeCount, step.expected)
		}
	}
	small := newLoadMonitor(2)
	if small.addLoad(0.1, time.Minute); small.activeCount != 2 {
		t.Errorf("%d of 2 processors are active, expected 2", small.activeCount)
	}
}

func (m *loadMonitor) addBusyLoad(processors float64, busyActiveCount int, duration time.Duration) (scarceSampleCount int) {
	for range duration / loadSampleInterval {
		m.addSample(time.Duration(processors*float64(loadSampleInterval)), loadSampleInterval, m.activeCount <= busyActiveCount)
		if m.prefersDeltas(2 * time.Millisecond) {
			scarceSampleCount++
		}
	}
	return scarceSampleCount
}

func TestBusyNodeActivatesItsProcessorsBeforeItSendsDeltas(t *testing.T) {
	monitor := newLoadMonitor(8)
	if monitor.addLoad(1, time.Minute); monitor.activeCount != minActiveCount {
		t.Fatalf("%d processors are active at a load of 1, expected %d", monitor.activeCount, minActiveCount)
	}
	scarceSampleCount := monitor.addBusyLoad(1, minActiveCount, 2*loadTimeConstant)
	if monitor.activeCount != 8 {
		t.Errorf("%d processors are active after goroutines have waited for one, expected 8", monitor.activeCount)
	}
	if scarceSampleCount += monitor.addBusyLoad(1, minActiveCount, time.Minute); scarceSampleCount != 0 {
		t.Errorf("prefersDeltas was true in %d samples although 8 processors are never busy, expected 0", scarceSampleCount)
	}
}

func TestNodeThatLosesCPUKeepsAllProcessors(t *testing.T) {
	monitor := newLoadMonitor(8)
	monitor.addLoad(1, time.Minute)
	monitor.addBusyLoad(1, 8, 3*loadTimeConstant)
	expectedCount := int(time.Minute / loadSampleInterval)
	if scarceSampleCount := monitor.addBusyLoad(1, 8, time.Minute); scarceSampleCount != expectedCount || monitor.activeCount != 8 {
		t.Errorf("prefersDeltas was true in %d samples, and %d processors are active, expected %d and 8", scarceSampleCount, monitor.activeCount, expectedCount)
	}
}

func TestBusyFractionRestartsWhenAllProcessorsAreActivated(t *testing.T) {
	monitor := newLoadMonitor(8)
	monitor.addLoad(1, time.Minute)
	for sampleCount := 0; monitor.activeCount < 8; sampleCount++ {
		if sampleCount == int(time.Minute/loadSampleInterval) {
			t.Fatalf("%d processors are active after a minute of busy samples, expected 8", monitor.activeCount)
		}
		monitor.addBusyLoad(1, 8, loadSampleInterval)
	}
	if monitor.addBusyLoad(1, 8, loadSampleInterval) != 0 {
		t.Error("prefersDeltas is true after one busy sample with 8 active processors")
	}
}
