package runner

import (
	"context"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// counterMeter sums the increases of the nodes' counters since its first reading.
type counterMeter struct {
	previous                   map[uint32]*meridianv1.NodeUsage
	electionCount, packetCount uint64
}

// addStatus takes a reading. A total that is lower than the previous one is that of a new process.
func (m *counterMeter) addStatus(status *meridianv1.ClusterStatus) {
	isFirst := m.previous == nil
	if isFirst {
		m.previous = map[uint32]*meridianv1.NodeUsage{}
	}
	for _, node := range status.Nodes {
		usage, previous := node.Usage, m.previous[node.Id]
		if usage == nil {
			continue
		}
		switch m.previous[node.Id] = usage; {
		case isFirst:
		case usage.CpuNsTotal < previous.GetCpuNsTotal() || usage.ElectionsTotal < previous.GetElectionsTotal():
			m.electionCount += usage.ElectionsTotal
			m.packetCount += usage.PacketsTotal
		default:
			m.electionCount += usage.ElectionsTotal - previous.GetElectionsTotal()
			m.packetCount += usage.PacketsTotal - previous.GetPacketsTotal()
		}
	}
}

// meterStatus reads the cluster's status from the start of the load until it covers the end.
func (r *run) meterStatus(ctx context.Context) error {
	// A status request asks every node, so a large cluster gets fewer of them.
	const maxSmallNodeCount = 64
	endTime, interval := r.Workload.Duration+reportDelay, time.Second
	for elapsed := time.Duration(0); elapsed < endTime+interval; elapsed += interval {
		if err := r.sleepUntil(ctx, min(elapsed, endTime)); err != nil {
			return err
		}
		// The counters are totals, so the next reading makes up for one that fails.
		if status, err := r.target.getStatus(ctx); err == nil {
			r.counters.addStatus(status)
			if r.events.addStatus(status, time.Since(r.startTime)); len(status.Nodes) > maxSmallNodeCount {
				interval = remoteUsageInterval
			}
		}
	}
	return nil
}
