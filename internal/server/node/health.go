package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/health"
)

// Health returns the node's table of slow nodes.
func (c *Core) Health() *health.Table { return c.health }

// healthSource is the health.Source of a Core.
type healthSource struct{ core *Core }

func (s healthSource) GetSyncTime() time.Duration { return s.core.host.Status().SyncLatency }

// IsCatchingUp also covers a node that waits for new ones to take a part of its load.
func (s healthSource) IsCatchingUp() bool {
	return s.core.agent.IsCatchingUp() || s.core.growth.isSaturatedDuringGrowth(s.core.options.Runtime.MonotonicTime())
}

func (s healthSource) GetStealFraction() float64 {
	if s.core.options.GetStealFraction == nil {
		return 0
	}
	return s.core.options.GetStealFraction()
}

func (s healthSource) IsBusy() bool { return s.core.isBusy.Load() }

func (s healthSource) LeadsBusyShards() bool {
	return s.core.options.Runtime.MonotonicTime() < time.Duration(s.core.busyShardsEndTime.Load())
}

func (s healthSource) GetUtilization() float64 {
	if utilization := s.core.utilization.Load(); utilization != nil {
		return *utilization
	}
	return 0
}

func (s healthSource) ListApplyQueues() (queues []platform.Queue) {
	s.core.mutex.Lock()
	defer s.core.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.core.machines)) {
		queues = append(queues, s.core.machines[id].group.ApplyQueue())
	}
	return queues
}

func formatSlowNodeWarning(node *meridianv1.NodeStatus, slowness *meridianv1.Slowness) string {
	convertDelay := func(us uint64) time.Duration {
		return (time.Duration(us) * time.Microsecond).Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("node %d is slow, so leaders and clients avoid it: its %s was %v, against %v on most of its peers; check machine %s",
		node.Id, slowness.Signal, convertDelay(slowness.DelayUs), convertDelay(slowness.PeerDelayUs), node.Location.GetMachine())
}

func (c *metricsCollector) collectHealth(metrics chan<- prometheus.Metric) {
	writer := metricWriter{metrics: metrics}
	writer.addFlag("slow", "1 while leaders and clients avoid this node, because it is or was much slower than its peers.", c.core.health.IsSlow(c.nodeID))
	for signal, delay := range c.core.health.GetDelays() {
		writer.labels = prometheus.Labels{"signal": strings.ReplaceAll(health.Signal(signal).String(), " ", "_")}
		writer.addGauge("health_delay_seconds", "A delay by which nodes are compared: its second highest value in the last five windows of 100 ms.", delay.Seconds())
	}
}
