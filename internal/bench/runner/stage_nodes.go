package runner

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/tracing"
)

// eventSource identifies the process that recorded an event.
type eventSource uint16

const (
	botSource eventSource = iota
	firstNodeSource
)

// maxPrintedNodeCount bounds the printed report of a large cluster. The JSON report has all nodes.
const maxPrintedNodeCount = 6

// locatedTrace is a trace with the source of each event.
type locatedTrace struct {
	tracing.Trace
	sources [tracing.StageCount]eventSource
}

func (t *locatedTrace) addEvent(source eventSource, stage tracing.Stage, eventTime int64) {
	t.AddEvent(stage, eventTime)
	if t.Trace[stage] == eventTime {
		t.sources[stage] = source
	}
	if stage == tracing.StageRetry && t.Trace[tracing.StageRequest] == eventTime {
		t.sources[tracing.StageRequest] = source
	}
}

// locateLongestStage returns the sources at which the longest stage starts and ends.
func (t *locatedTrace) locateLongestStage() (start, end eventSource) {
	durations := t.ComputeDurations()
	longest := slices.Index(durations[:], slices.Max(durations[:]))
	previous := max(longest-1, 0)
	for previous > 0 && durations[previous] == 0 {
		previous--
	}
	return t.sources[previous], t.sources[longest]
}

// NodeLatency describes the sampled actions that one node handled, as their gateway or as a leader.
type NodeLatency struct {
	Address string `json:"address"`
	// ActionFraction is their part of all samples.
	ActionFraction float64 `json:"action_fraction"`
	P50Ms          float64 `json:"p50_ms"`
	P99Ms          float64 `json:"p99_ms"`
	// SlowestFraction is the part of the slowest 1% of all samples whose longest stage starts or ends on the node.
	SlowestFraction float64 `json:"slowest_fraction"`
}

// computeNodeLatencies takes the traces in the order of their latency, and omits the nodes that handled none.
func computeNodeLatencies(sorted []*locatedTrace, addresses []string) []NodeLatency {
	handled := map[eventSource][]*locatedTrace{}
	for _, trace := range sorted {
		for stage, source := range trace.sources {
			if slices.Index(trace.sources[:], source) == stage {
				handled[source] = append(handled[source], trace)
			}
		}
	}
	slowest, slowestCounts := selectPercentiles(sorted, 99, 100), map[eventSource]int64{}
	for _, trace := range slowest {
		start, end := trace.locateLongestStage()
		if slowestCounts[end]++; start != end {
			slowestCounts[start]++
		}
	}
	var nodes []NodeLatency
	for index, address := range addresses {
		source := firstNodeSource + eventSource(index)
		traces := handled[source]
		if len(traces) == 0 {
			continue
		}
		getPercentile := func(percentile int) float64 {
			return divide(getLatency(traces[len(traces)*percentile/100]), float64(time.Millisecond))
		}
		nodes = append(nodes, NodeLatency{
			Address: address, ActionFraction: divide(int64(len(traces)), float64(len(sorted))), P50Ms: getPercentile(50), P99Ms: getPercentile(99),
			SlowestFraction: divide(slowestCounts[source], float64(len(slowest))),
		})
	}
	slices.SortStableFunc(nodes, func(left, right NodeLatency) int { return cmp.Compare(right.SlowestFraction, left.SlowestFraction) })
	return nodes
}

// printNodeLatencies writes tab-separated rows.
func printNodeLatencies(table io.Writer, nodes []NodeLatency) {
	fmt.Fprintln(table, "node\thandled\ttheir p50\ttheir p99\tlongest stage of the slowest 1%\t")
	for _, node := range nodes[:min(len(nodes), maxPrintedNodeCount)] {
		fmt.Fprintf(table, "%s\t%.0f%%\t%.2f ms\t%.2f ms\t%.0f%%\t\n", node.Address, 100*node.ActionFraction, node.P50Ms, node.P99Ms, 100*node.SlowestFraction)
	}
	fmt.Fprintln(table)
}
