package runner

import "time"

// processUsage is a process's CPU time since its start, and its resident memory.
type processUsage struct {
	cpuTime  time.Duration
	rssBytes int64
}

// usageMeter sums the usage of a set of processes over a run in which they may end and restart.
type usageMeter struct {
	previous map[int]processUsage
	// cpuTime counts from the first reading.
	cpuTime time.Duration
	// rssBytes is the latest sum over the processes. maxRSSBytes is its maximum, and
	// maxProcessRSSBytes that of any one process.
	rssBytes, maxRSSBytes, maxProcessRSSBytes int64
}

// add takes a reading, by process or node ID. A CPU time that is new or lower is that of a new process.
func (m *usageMeter) add(reading map[int]processUsage) {
	if m.previous == nil {
		m.previous = reading
	}
	m.rssBytes = 0
	for id, usage := range reading {
		m.cpuTime += usage.cpuTime
		if previous := m.previous[id].cpuTime; previous <= usage.cpuTime {
			m.cpuTime -= previous
		}
		m.previous[id] = usage
		m.rssBytes += usage.rssBytes
		m.maxProcessRSSBytes = max(m.maxProcessRSSBytes, usage.rssBytes)
	}
	m.maxRSSBytes = max(m.maxRSSBytes, m.rssBytes)
}

func readUsageByPID(pids []int) map[int]processUsage {
	reading := map[int]processUsage{}
	for _, pid := range pids {
		if usage, isRunning := readProcessUsage(pid); isRunning {
			reading[pid] = usage
		}
	}
	return reading
}
