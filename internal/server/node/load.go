package node

import (
	"context"
	"log/slog"
	"math"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

const (
	loadSampleInterval = 100 * time.Millisecond
	// loadTimeConstant is that of the moving average of the processors in use.
	loadTimeConstant = 2 * time.Second
	// CPU is scarce from scarceFraction of the processors until the load falls below ampleFraction. Deltas save
	// at most a third of the load, so they do not end that state themselves.
	scarceFraction = 0.7
	ampleFraction  = 0.4
	// Up to maxFastRoundTrip between the nodes, the network is assumed to have bandwidth to spare.
	maxFastRoundTrip = 300 * time.Microsecond

	// Go wakes a thread for each idle processor whenever a goroutine becomes runnable, and in a virtual machine that costs more than
	// most tasks do. So a node uses twice its load plus one, and at least minActiveCount. See journal/fixed-cost.md.
	minActiveCount = 3
	// One sample at burstFraction of the active processors activates all of them, for at least reductionDelay. So does a
	// busyFraction of scarceFraction.
	burstFraction  = 0.7
	reductionDelay = 10 * time.Second
)

// maxProcessorCount is GOMAXPROCS before a loadMonitor changes it.
var maxProcessorCount = runtime.GOMAXPROCS(0)

// loadMonitor follows the CPU that the process uses, and adapts GOMAXPROCS to it. Only prefersDeltas is safe for concurrent use.
type loadMonitor struct {
	processorCount, activeCount int
	// averageLoad is in processors.
	averageLoad float64
	// busyFraction is the moving average of the samples in which goroutines waited for a processor. Unlike averageLoad, it
	// reaches 1 in a process that loses CPU to other processes or to the host.
	busyFraction float64
	isCPUScarce  atomic.Bool
	// hasFastNetwork is set by the first short round trip. A shortage of CPU lengthens the later ones.
	hasFastNetwork atomic.Bool
	// neededCount is the most processors that a sample has needed in the last surplusTime, in which all needed fewer than activeCount.
	neededCount int
	surplusTime time.Duration
}

func newLoadMonitor(processorCount int) *loadMonitor {
	return &loadMonitor{processorCount: processorCount, activeCount: processorCount}
}

// getProcessCPUTime returns 0 if the operating system does not provide it.
func getProcessCPUTime() time.Duration {
	var resources syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &resources) != nil {
		return 0
	}
	return time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
}

// run samples the load until ctx ends.
func (m *loadMonitor) run(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(loadSampleInterval)
	defer ticker.Stop()
	defer runtime.GOMAXPROCS(m.processorCount)
	for sampleTime, cpuTime := time.Now(), getProcessCPUTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		previousTime, previousCPUTime, wasCPUScarce := sampleTime, cpuTime, m.isCPUScarce.Load()
		sampleTime, cpuTime = time.Now(), getProcessCPUTime()
		m.addSample(cpuTime-previousCPUTime, sampleTime.Sub(previousTime), pacing.AreProcessorsBusy())
		runtime.GOMAXPROCS(m.activeCount) // It stops the goroutines only for a change.
		if m.isCPUScarce.Load() != wasCPUScarce {
			logger.Info("CPU scarcity changed", "is_scarce", !wasCPUScarce, "average_load", m.averageLoad, "busy_fraction", m.busyFraction)
		}
	}
}

func (m *loadMonitor) addSample(cpuTime, elapsed time.Duration, areProcessorsBusy bool) {
	load := cpuTime.Seconds() / elapsed.Seconds()
	weight := min(1, elapsed.Seconds()/loadTimeConstant.Seconds())
	m.averageLoad += (load - m.averageLoad) * weight
	if m.busyFraction *= 1 - weight; areProcessorsBusy {
		m.busyFraction += weight
	}
	threshold := scarceFraction
	if m.isCPUScarce.Load() {
		threshold = ampleFraction
	}
	isSaturated := max(m.averageLoad/float64(m.processorCount), m.busyFraction) >= threshold
	if isSaturated && m.activeCount < m.processorCount {
		// Those samples show only that activeCount is too low. The measurement restarts with all processors.
		m.busyFraction = 0
	} else {
		m.isCPUScarce.Store(isSaturated)
	}
	m.updateActiveCount(isSaturated || load >= burstFraction*float64(m.activeCount), elapsed)
}

func (m *loadMonitor) updateActiveCount(needsAllProcessors bool, elapsed time.Duration) {
	neededCount := min(max(int(math.Round(2*m.averageLoad))+1, minActiveCount), m.processorCount)
	if needsAllProcessors {
		neededCount = m.processorCount
	}
	m.neededCount, m.surplusTime = max(m.neededCount, neededCount), m.surplusTime+elapsed
	if neededCount >= m.activeCount || m.surplusTime >= reductionDelay {
		m.activeCount, m.neededCount, m.surplusTime = m.neededCount, 0, 0
	}
}

// prefersDeltas chooses between the two costs of keeping followers current. A delta takes a quarter of the CPU of
// execution, but triples the bytes on the links to the followers. See journal/delta-bandwidth.md.
func (m *loadMonitor) prefersDeltas(roundTrip time.Duration) bool {
	if roundTrip > 0 && roundTrip <= maxFastRoundTrip && !m.hasFastNetwork.Load() {
		m.hasFastNetwork.Store(true)
	}
	return roundTrip == 0 || m.hasFastNetwork.Load() || m.isCPUScarce.Load()
}
