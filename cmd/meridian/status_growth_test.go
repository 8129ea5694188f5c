package main

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestStatusNamesTheLiveNodeThatTheHistoryFillsFirst(t *testing.T) {
	status := &meridianv1.ClusterStatus{TopologyGroup: &meridianv1.GroupStatus{}}
	for index, daysLeft := range []float32{1, 0, 90, 45.25} {
		status.Nodes = append(status.Nodes, &meridianv1.NodeStatus{Id: uint32(index + 1), Live: index > 0, Usage: &meridianv1.NodeUsage{HistoryDaysLeft: daysLeft}})
	}
	const expected = "fills the disk of node 4 in about 45.2 days"
	var output strings.Builder
	if err := printStatus(&output, status); err != nil || !strings.Contains(output.String(), expected) {
		t.Errorf("the status is %q with error %v, expected %q", &output, err, expected)
	}
}
