package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
)

const (
	// searchTolerance is the ratio of the lowest failing to the highest passing rate that ends the search.
	searchTolerance = 1.1
	// maxHalvingCount bounds the search for a first passing rate.
	maxHalvingCount = 5
)

var errLimitExceeded = errors.New("over 1% of the run's actions took longer than the latency limit")

// StepReport describes one step of FindMax. A step that was stopped early has an infinite latency.
type StepReport struct {
	Rate                 float64 `json:"rate"`
	CommittedPerSecond   float64 `json:"committed_per_second"`
	WorstWindowP99Ms     float64 `json:"worst_window_p99_ms"`
	LedgerCPUUsPerAction float64 `json:"ledger_cpu_us_per_action"`
	WithinLimits         bool    `json:"within_limits"`
}

// FindMax returns the report of the highest rate that stays within the workload's limits, or that of
// the first run with a violation. Each step has its own seed and, unless it is remote, a new cluster.
func FindMax(ctx context.Context, options Options) (*Report, error) {
	return runWithWorkers(ctx, &options, func(ctx context.Context, peers *workers) (*Report, error) {
		if options.Workload.Rate == 0 {
			return nil, fmt.Errorf("workload %s has the rate 0, expected a rate at which to start the search", options.Workload.Name)
		}
		return searchMaxRate(options.Workload.Rate, func(rate float64) (*Report, error) {
			options.Workload.Rate = rate
			options.logf("Trying %.0f actions/s", rate)
			report, err := (&run{Options: &options, workers: peers, isSearchStep: true}).execute(ctx)
			if errors.Is(err, errLimitExceeded) {
				options.logf("Stopped: %v", err)
				report, err = &Report{WorstWindowP99Ms: InfiniteMilliseconds}, nil
			}
			if options.Seed++; options.Remote != nil {
				options.Remote.SkipImport = true
			}
			return report, err
		})
	})
}

// searchMaxRate doubles or halves rate until the maximum is bracketed, and then bisects.
func searchMaxRate(rate float64, runStep func(rate float64) (*Report, error)) (*Report, error) {
	var best *Report
	var steps []StepReport
	for passingRate, failingRate := 0.0, math.Inf(1); failingRate > searchTolerance*passingRate; {
		report, err := runStep(rate)
		if err != nil {
			return nil, fmt.Errorf("at %.0f actions/s, with %.0f the highest passing rate so far: %w", rate, passingRate, err)
		}
		steps = append(steps, StepReport{rate, report.CommittedPerSecond, report.WorstWindowP99Ms, report.LedgerCPUUsPerAction, report.WithinLimits})
		if report.ViolationCount > 0 {
			best = report
			break
		}
		if best == nil && !report.WithinLimits && len(steps) > maxHalvingCount {
			return nil, fmt.Errorf("no rate from %.0f down to %.0f actions/s was within the limits", steps[0].Rate, rate)
		}
		if report.WithinLimits {
			best, passingRate = report, rate
		} else {
			failingRate = rate
		}
		switch {
		case math.IsInf(failingRate, 1):
			rate *= 2
		case passingRate == 0:
			rate /= 2
		default:
			rate = math.Sqrt(passingRate * failingRate)
		}
	}
	best.Steps = steps
	return best, nil
}
