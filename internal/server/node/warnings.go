package node

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
)

// minHistoryDaysLeft is also the threshold of the alert MeridianHistoryFillsTheDisk.
const minHistoryDaysLeft = 30

// listUsageWarnings returns the warnings about the nodes' clocks, speed and archives.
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
		if slowness := node.Usage.GetSlowness(); slowness != nil {
			warnings = append(warnings, formatSlowNodeWarning(node, slowness))
		}
		if cause := node.Usage.GetArchiveError(); cause != "" {
			warnings = append(warnings, fmt.Sprintf("node %d cannot archive its history, or read a part of it: %s", node.Id, cause))
		}
		if sizeBytes := node.Usage.GetDeferredHistoryBytes(); sizeBytes > 0 {
			warnings = append(warnings, fmt.Sprintf("node %d has yet to fetch %s of old history from the restored backup: keep that backup", node.Id, humanize.IBytes(sizeBytes)))
		}
		if daysLeft := node.Usage.GetHistoryDaysLeft(); daysLeft > 0 && daysLeft < minHistoryDaysLeft {
			warnings = append(warnings, fmt.Sprintf("the history fills the disk of node %d within %.0f day(s): "+
				"give all nodes a working --archive with --archive-redundant, or add disks or nodes", node.Id, math.Ceil(float64(daysLeft))))
		}
	}
	if len(waitingNodes) > 0 {
		warnings = append(warnings, fmt.Sprintf("nodes %v do not know the cluster's time, so the shards that they lead commit nothing: "+
			"start a majority of all nodes", waitingNodes))
	}
	return append(warnings, listUncertainTimeWarnings(nodes)...)
}

func listUncertainTimeWarnings(nodes []*meridianv1.NodeStatus) []string {
	var uncertainNodes []uint32
	var uncertainty, pendingStep time.Duration
	for _, node := range nodes {
		if node.Usage.GetTimeUncertaintyNs() > 0 {
			uncertainNodes, uncertainty = append(uncertainNodes, node.Id), max(uncertainty, time.Duration(node.Usage.TimeUncertaintyNs))
			pendingStep = cmp.Or(pendingStep, time.Duration(node.Usage.PendingClockStepNs).Round(time.Second))
		}
	}
	if len(uncertainNodes) == 0 {
		return nil
	}
	remedy := "start the nodes that are down, or correct the clocks"
	if pendingStep != 0 {
		remedy = fmt.Sprintf("most clocks have stepped by %v; correct them or, if they are right, run `meridian node accept-clock-step --step=%[1]v`", pendingStep)
	}
	return []string{fmt.Sprintf("nodes %v know the cluster's time only within %v, and refuse what depends on an expiry or a time precondition in that interval: %s",
		uncertainNodes, uncertainty.Round(100*time.Millisecond), remedy)}
}
