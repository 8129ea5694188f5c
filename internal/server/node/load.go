package node

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/placement"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// cpuWindow is the least time over which the use of the cores is measured.
const cpuWindow = 250 * time.Millisecond

// stealAveragingTime is the time constant of the mean steal time. One sample has at most maxStealSampleWeight, so that a single
// pause of the whole machine stays below the threshold of package health.
const stealAveragingTime, maxStealSampleWeight = 2 * time.Second, 0.15

// A busy node uses minBusyCoreFraction of its cores, and minBusyAvailableFraction of those that are available. The leaders and
// clients of a slow peer add about a quarter to its work.
const minBusyCoreFraction, minBusyAvailableFraction = 0.5, 0.7

const minAvailableFraction = 0.5

// A node's shards count as busy for busyShardsHoldTime after they were. They wait while another shard splits or stalls.
const busyShardsHoldTime = 2 * time.Second

// measureLoad adds the loads of the led shards and the progress of a merge to report, and then the figures of CoreOptions.MeasureLoad.
func (c *Core) measureLoad(report *meridianv1.NodeReport) {
	isImporting := false
	for _, replica := range report.Replicas {
		machine := c.findMachine(command.ShardID(replica.Group))
		if machine == nil {
			continue
		}
		progress := machine.GetMergeProgress()
		replica.PreparedMerge, replica.FrozenIndex, replica.MergeError = progress.PreparedID, progress.FrozenIndex, progress.LastError
		if replica.Leader {
			replica.Load, isImporting = machine.GetLoad(), isImporting || machine.HasBulkLoad()
		}
	}
	if c.options.MeasureLoad != nil {
		c.options.MeasureLoad(report)
		c.growth.recordUsage(report.Usage)
		c.isBusy.Store(isBusy(report.Usage))
		c.utilization.Store(new(computeUtilization(report.Usage)))
		if isImporting || leadsBusyShards(report) {
			c.busyShardsEndTime.Store(int64(c.options.Runtime.MonotonicTime() + busyShardsHoldTime))
		}
	}
}

// leadsBusyShards reports whether at least half of the shards that the node of report leads are near the limit of their one core.
func leadsBusyShards(report *meridianv1.NodeReport) bool {
	ledCount, busyCount := 0, 0
	for _, replica := range report.Replicas {
		if load := replica.Load; load != nil {
			if ledCount++; placement.IsShardBusy(float64(load.BusyFraction), float64(load.CommandRate)) {
				busyCount++
			}
		}
	}
	return busyCount > 0 && 2*busyCount >= ledCount
}

// isBusy reports whether usage shows a node that is near its capacity because of its own work. One that other processes or the
// hypervisor deprive of most of its cores is not.
func isBusy(usage *meridianv1.NodeUsage) bool {
	coreCount := float32(usage.CoreCount)
	return usage.BusyCores > max(minBusyCoreFraction*coreCount, minBusyAvailableFraction*(coreCount-usage.UnavailableCores))
}

// computeUtilization returns the part of its available cores that the node of usage keeps busy. At least minAvailableFraction of
// its cores count as available, so a node that others starve does not ask its peers for help.
func computeUtilization(usage *meridianv1.NodeUsage) float64 {
	coreCount := float64(max(1, usage.CoreCount))
	return min(1, float64(usage.BusyCores)/max(minAvailableFraction*coreCount, coreCount-float64(usage.UnavailableCores)))
}

// cpuMeter measures how many cores the process keeps busy, and how many more it could get. It is safe for concurrent use.
type cpuMeter struct {
	mutex                       sync.Mutex
	startTime                   time.Time
	startCPUTime, startIdleTime time.Duration
	busyCores, unavailableCores float32
	startStealTime              time.Duration
	// meanStealTime is a moving average of the steal time in one second.
	meanStealTime atomic.Int64
}

func (m *cpuMeter) getStealFraction() float64 { return time.Duration(m.meanStealTime.Load()).Seconds() }

// recordStealTime takes the total stealTime, elapsed after the last call. A total that falls, as after a migration, is no sample.
func (m *cpuMeter) recordStealTime(stealTime, elapsed time.Duration) {
	if m.startStealTime > 0 && stealTime >= m.startStealTime {
		fraction, mean := min(1, (stealTime-m.startStealTime).Seconds()/elapsed.Seconds()), m.getStealFraction()
		weight := min(elapsed.Seconds()/stealAveragingTime.Seconds(), maxStealSampleWeight)
		m.meanStealTime.Store(int64((mean + weight*(fraction-mean)) * float64(time.Second)))
	}
	m.startStealTime = stealTime
}

func (m *cpuMeter) measureLoad(report *meridianv1.NodeReport) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	if elapsed := time.Since(m.startTime); elapsed >= cpuWindow {
		cpuTime := readCPUTime()
		idleTime, stealTime := readProcessorTimes()
		m.recordStealTime(stealTime, elapsed)
		m.busyCores, m.unavailableCores = float32((cpuTime-m.startCPUTime).Seconds()/elapsed.Seconds()), 0
		if m.startIdleTime > 0 && idleTime >= m.startIdleTime {
			m.unavailableCores = max(0, float32(coreCount)-m.busyCores-float32((idleTime-m.startIdleTime).Seconds()/elapsed.Seconds()))
		}
		m.startTime, m.startCPUTime, m.startIdleTime = time.Now(), cpuTime, idleTime
	}
	report.Usage.CoreCount, report.Usage.BusyCores, report.Usage.UnavailableCores = uint32(coreCount), m.busyCores, m.unavailableCores
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(collections)
	report.Usage.CollectionsTotal = collections[0].Value.Uint64()
}

// readCPUTime returns the CPU time of the process, or 0 if the operating system does not provide it.
func readCPUTime() time.Duration {
	var resources syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &resources) != nil {
		return 0
	}
	return time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
}
