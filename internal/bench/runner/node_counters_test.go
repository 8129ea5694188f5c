package runner

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestElectionsAreCountedFromFirstReadingAndAcrossRestarts(t *testing.T) {
	var meter counterMeter
	for _, reading := range []struct {
		name          string
		usage         *meridianv1.NodeUsage
		expectedCount uint64
	}{
		{name: "first", usage: &meridianv1.NodeUsage{CpuNsTotal: 100, ElectionsTotal: 2}},
		{name: "election", usage: &meridianv1.NodeUsage{CpuNsTotal: 200, ElectionsTotal: 3}, expectedCount: 1},
		{name: "node is down", expectedCount: 1},
		{name: "new process", usage: &meridianv1.NodeUsage{CpuNsTotal: 10, ElectionsTotal: 4}, expectedCount: 5},
	} {
		meter.addStatus(&meridianv1.ClusterStatus{Nodes: []*meridianv1.NodeStatus{{Id: 1, Usage: reading.usage}}})
		if meter.electionCount != reading.expectedCount {
			t.Fatalf("%s: %d elections, expected %d", reading.name, meter.electionCount, reading.expectedCount)
		}
	}
}
