package runner

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// maxPrintedSecondCount and maxPrintedEventCount bound the list of the slow seconds, and each line of it.
	maxPrintedSecondCount = 12
	maxPrintedEventCount  = 6
)

// Event is a change between two readings of the cluster's status, which were taken at StartSeconds and EndSeconds of the run.
type Event struct {
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	Description  string  `json:"description"`
}

// eventMeter finds the events that may explain a slow second.
type eventMeter struct {
	// The maps hold the latest reading in which a node had a usage, and a shard a leader.
	usages   map[uint32]*meridianv1.NodeUsage
	shards   map[uint32]*meridianv1.GroupStatus
	readTime time.Duration
	events   []Event
}

// addStatus takes the reading at elapsed from the start of the run.
func (m *eventMeter) addStatus(status *meridianv1.ClusterStatus, elapsed time.Duration) {
	isFirst := m.usages == nil
	if isFirst {
		m.usages, m.shards = map[uint32]*meridianv1.NodeUsage{}, map[uint32]*meridianv1.GroupStatus{}
	}
	var descriptions []string
	for _, shard := range status.Shards {
		if shard.Leader != 0 {
			if !isFirst {
				descriptions = appendShardEvents(descriptions, m.shards[shard.Id], shard)
			}
			m.shards[shard.Id] = shard
		}
	}
	for _, node := range status.Nodes {
		if node.Usage != nil {
			descriptions, m.usages[node.Id] = appendNodeEvents(descriptions, m.usages[node.Id], node), node.Usage
		}
	}
	for _, description := range descriptions {
		m.events = append(m.events, Event{divide(m.readTime.Milliseconds(), 1e3), divide(elapsed.Milliseconds(), 1e3), description})
	}
	m.readTime = elapsed
}

func appendShardEvents(descriptions []string, previous, shard *meridianv1.GroupStatus) []string {
	if previous == nil {
		return append(descriptions, fmt.Sprintf("shard %d was created by a split or a merge", shard.Id))
	}
	if shard.LastChange.GetTime() != previous.LastChange.GetTime() {
		descriptions = append(descriptions, fmt.Sprintf("shard %d: %s", shard.Id, shard.LastChange.GetDescription()))
	}
	if shard.Term != previous.Term {
		descriptions = append(descriptions, fmt.Sprintf("the leader of shard %d changed from node %d to node %d", shard.Id, previous.Leader, shard.Leader))
	}
	return descriptions
}

// appendNodeEvents also reports a node that is slow at its first reading, for which previous is nil.
func appendNodeEvents(descriptions []string, previous *meridianv1.NodeUsage, node *meridianv1.NodeStatus) []string {
	switch slowness := node.Usage.Slowness; {
	case slowness != nil && previous.GetSlowness() == nil:
		descriptions = append(descriptions, fmt.Sprintf("node %d is slow by its %s", node.Id, slowness.Signal))
	case slowness == nil && previous.GetSlowness() != nil:
		descriptions = append(descriptions, fmt.Sprintf("node %d is no longer slow", node.Id))
	}
	if previous != nil && node.Usage.CollectionsTotal > previous.CollectionsTotal {
		descriptions = append(descriptions, fmt.Sprintf("node %d collected garbage", node.Id))
	}
	return descriptions
}

// printSlowSeconds lists the seconds whose p99 exceeded the limit, each with the events that may have fallen into it.
func (r *Report) printSlowSeconds(output io.Writer) {
	slowCount := 0
	for second, p99 := range r.Timeline.P99Ms {
		if r.LatencyLimitMs == 0 || p99 <= r.LatencyLimitMs {
			continue
		}
		if slowCount++; slowCount > maxPrintedSecondCount {
			continue
		}
		var descriptions []string
		for _, event := range r.Events {
			if event.StartSeconds < float64(second+1) && event.EndSeconds > float64(second) {
				descriptions = append(descriptions, event.Description)
			}
		}
		if omittedCount := len(descriptions) - maxPrintedEventCount; omittedCount > 0 {
			descriptions = append(descriptions[:maxPrintedEventCount], fmt.Sprintf("and %d more", omittedCount))
		}
		line := slices.Insert(descriptions, 0, fmt.Sprintf("Second %d had a p99 of %s", second, formatMilliseconds(p99)))
		fmt.Fprintln(output, strings.Join(line, "; "))
	}
	if slowCount > maxPrintedSecondCount {
		fmt.Fprintf(output, "%d later seconds were also slow\n", slowCount-maxPrintedSecondCount)
	}
}
