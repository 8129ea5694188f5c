package node

import (
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
)

// listUsageWarnings returns the warnings about the nodes' clocks and archives.
func listUsageWarnings(nodes []*meridianv1.NodeStatus) (warnings []string) {
	var waitingNodes []uint32
	for _, node := range nodes {
		if node.Usage.GetClusterTimeUnknown() && node.LeaderCount > 0 {
			waitingNodes = append(waitingNodes, node.Id)
		}
		if offset := time.Duration(node.Usage.GetClockOffsetNs()); offset.Abs() > clusterclock.MaxOffset {
			direction := "ahead of"
			if offset < 0 {
				direction = "behind"
			}
			warnings = append(warnings, fmt.Sprintf("the clock of node %d is %v %s the cluster's time: check the time synchronization of machine %s",
				node.Id, offset.Abs().Round(time.Millisecond), direction, node.Location.GetMachine()))
		}
		if cause := node.Usage.GetArchiveError(); cause != "" {
			warnings = append(warnings, fmt.Sprintf("node %d cannot archive its history, and keeps it on its disk: %s", node.Id, cause))
		}
	}
	if len(waitingNodes) > 0 {
		warnings = append(warnings, fmt.Sprintf("nodes %v do not know the cluster's time, so the shards that they lead commit nothing: "+
			"start a majority of all nodes, with clocks that agree", waitingNodes))
	}
	return warnings
}
