package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// idleCosts is what each node of an idle cluster sends in a second, in ascending order.
type idleCosts struct{ destinationCounts, raftFrames, topologyFrames, topologyBytes []float64 }

// measureIdleCosts starts a cluster with one shard for each node.
func measureIdleCosts(t testing.TB, nodeCount int) (costs idleCosts) {
	const secondCount = 3
	c := startTestCluster(t, nodeCount, nodeCount, 3)
	c.RunFor(8 * time.Second)
	for _, node := range c.nodes {
		node.traffic = newTraffic()
	}
	c.RunFor(secondCount * time.Second)
	for _, node := range c.nodes {
		costs.destinationCounts = append(costs.destinationCounts, float64(len(node.traffic.destinations)))
		costs.raftFrames = append(costs.raftFrames, float64(node.traffic.frameCounts[platform.ServiceRaft])/secondCount)
		costs.topologyFrames = append(costs.topologyFrames, float64(node.traffic.frameCounts[platform.ServiceTopology])/secondCount)
		costs.topologyBytes = append(costs.topologyBytes, float64(node.traffic.byteCounts[platform.ServiceTopology])/secondCount)
	}
	for _, values := range [][]float64{costs.destinationCounts, costs.raftFrames, costs.topologyFrames, costs.topologyBytes} {
		slices.Sort(values)
	}
	return costs
}

func TestIdleCostsOfANodeDoNotGrowWithTheCluster(t *testing.T) {
	small, large := measureIdleCosts(t, 12), measureIdleCosts(t, 60)
	// Only the topology group's leader, the last in each list, talks to every node.
	if large.destinationCounts[58] > 6 || large.raftFrames[30] > 1.2*small.raftFrames[6] || large.topologyBytes[58] > 1.2*small.topologyBytes[10] {
		t.Fatalf("costs with 60 nodes %v, with 12 nodes %v", large, small)
	}
}

// BenchmarkIdleCosts reports the counts of the median node and of the busiest. Run it with -benchtime 1x.
func BenchmarkIdleCosts(b *testing.B) {
	for _, nodeCount := range []int{10, 100, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			var costs idleCosts
			for b.Loop() {
				costs = measureIdleCosts(b, nodeCount)
			}
			for unit, values := range map[string][]float64{
				"peers": costs.destinationCounts, "raft-frames/s": costs.raftFrames, "topology-frames/s": costs.topologyFrames, "topology-B/s": costs.topologyBytes,
			} {
				b.ReportMetric(values[nodeCount/2], "median-"+unit)
				b.ReportMetric(values[nodeCount-1], "max-"+unit)
			}
		})
	}
}
