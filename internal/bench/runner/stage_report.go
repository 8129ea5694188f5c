package runner

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dovetailforge/meridian/internal/base/tracing"
)

// StageReport divides the latency of the sampled actions among the stages of their path.
type StageReport struct {
	SampleCount int `json:"sample_count"`
	// Median covers the samples from p45 to p55, and Slowest those from p99 on.
	Median  StageMeans `json:"median"`
	Slowest StageMeans `json:"slowest"`
	// WorstSecond is Slowest for the samples of the second in which that is highest, which is WorstSecondIndex.
	WorstSecond      StageMeans `json:"worst_second"`
	WorstSecondIndex int        `json:"worst_second_index"`
	// Nodes starts with the node that delayed the most of the slowest 1%.
	Nodes []NodeLatency `json:"nodes"`
}

// StageMeans has the mean milliseconds of each stage by its name, and their sum as totalStageName.
type StageMeans map[string]float64

const totalStageName = "total"

func getLatency(trace *locatedTrace) int64 {
	return trace.Trace[tracing.StageResponse] - trace.Trace[tracing.StageStart]
}

// selectPercentiles returns the part of sorted between two percentiles. It is empty only if sorted is.
func selectPercentiles(sorted []*locatedTrace, firstPercentile, lastPercentile int) []*locatedTrace {
	return sorted[len(sorted)*firstPercentile/100 : (len(sorted)*lastPercentile+99)/100]
}

// computeStageMeans averages the part of sorted, which is not empty, between two percentiles.
func computeStageMeans(sorted []*locatedTrace, firstPercentile, lastPercentile int) StageMeans {
	selected := selectPercentiles(sorted, firstPercentile, lastPercentile)
	var sums [tracing.StageCount]int64
	var total int64
	for _, trace := range selected {
		for stage, duration := range trace.ComputeDurations() {
			sums[stage] += int64(duration)
		}
		total += getLatency(trace)
	}
	denominator := float64(len(selected)) * float64(time.Millisecond)
	means := StageMeans{totalStageName: divide(total, denominator)}
	for stage := tracing.StageStart + 1; stage < tracing.StageCount; stage++ {
		means[stage.String()] = divide(sums[stage], denominator)
	}
	return means
}

// buildReport returns nil if no action of the run has a complete trace.
func (m *stageMeter) buildReport(startTime time.Time) *StageReport {
	var sorted []*locatedTrace
	for _, trace := range m.traces {
		if trace.IsComplete() && trace.Trace[tracing.StageStart] >= startTime.UnixNano() {
			sorted = append(sorted, trace)
		}
	}
	if len(sorted) == 0 {
		return nil
	}
	slices.SortFunc(sorted, func(left, right *locatedTrace) int { return cmp.Compare(getLatency(left), getLatency(right)) })
	report := &StageReport{SampleCount: len(sorted), Median: computeStageMeans(sorted, 45, 55), Slowest: computeStageMeans(sorted, 99, 100)}
	report.Nodes = computeNodeLatencies(sorted, m.addresses)
	seconds := map[int][]*locatedTrace{}
	for _, trace := range sorted {
		second := int(time.Duration(trace.Trace[tracing.StageStart]-startTime.UnixNano()) / time.Second)
		seconds[second] = append(seconds[second], trace)
	}
	for second, traces := range seconds {
		if means := computeStageMeans(traces, 99, 100); report.WorstSecond == nil || means[totalStageName] > report.WorstSecond[totalStageName] {
			report.WorstSecond, report.WorstSecondIndex = means, second
		}
	}
	return report
}

// printRows writes tab-separated rows.
func (r *StageReport) printRows(table io.Writer) {
	fmt.Fprintf(table, "stage, in %d samples\tmedian\tslowest 1%%\tslowest 1%% of second %d\t\n", r.SampleCount, r.WorstSecondIndex)
	printRow := func(name string) {
		fmt.Fprintf(table, "%s\t%.2f ms\t%.2f ms\t%.2f ms\t\n", strings.ReplaceAll(name, "_", " "), r.Median[name], r.Slowest[name], r.WorstSecond[name])
	}
	for stage := tracing.StageStart + 1; stage < tracing.StageCount; stage++ {
		printRow(stage.String())
	}
	printRow(totalStageName)
	fmt.Fprintln(table)
	printNodeLatencies(table, r.Nodes)
}
