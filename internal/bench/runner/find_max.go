package runner

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const (
	// searchTolerance is the ratio of the lowest failing to the highest passing rate that ends the search.
	searchTolerance = 1.1
	// maxReductionCount bounds the search for a first passing rate.
	maxReductionCount = 5
	// A probe is a run of probeWindowCount windows without the checker.
	probeWindowCount = 3
	// The rate changes by coarseSearchFactor until the maximum is bracketed, or by fineSearchFactor after probes.
	coarseSearchFactor, fineSearchFactor = 2, 1.2
)

// limitError ends a step of FindMax that can no longer pass.
type limitError struct{ worstWindowP99Ms float64 }

func (e *limitError) Error() string {
	return fmt.Sprintf("a window has a p99 of at least %s", formatMilliseconds(e.worstWindowP99Ms))
}

// StepReport describes one step of FindMax. One that was stopped early has only a lower bound of WorstWindowP99Ms.
type StepReport struct {
	Rate                 float64 `json:"rate"`
	IsProbe              bool    `json:"is_probe"`
	CommittedPerSecond   float64 `json:"committed_per_second,omitempty"`
	WorstWindowP99Ms     float64 `json:"worst_window_p99_ms"`
	LedgerCPUUsPerAction float64 `json:"ledger_cpu_us_per_action,omitempty"`
	WithinLimits         bool    `json:"within_limits"`
}

// FindMax returns the report of the highest rate at which a whole run stays within the workload's limits, or that
// of the first run with a violation. Each step has its own seed and, unless it is remote, a new cluster.
func FindMax(ctx context.Context, options Options) (*Report, error) {
	return runWithWorkers(ctx, &options, func(ctx context.Context, peers *workers) (*Report, error) {
		w := options.Workload
		if w.Rate == 0 {
			return nil, fmt.Errorf("workload %s has the rate 0, expected a rate at which to start the search", w.Name)
		}
		search := rateSearch{runStep: func(rate float64, isProbe bool) (*Report, error) {
			report, err := runSearchStep(ctx, options, peers, rate, isProbe)
			if options.Seed++; options.Remote != nil {
				options.Remote.SkipImport = true
			}
			return report, err
		}}
		return search.findMaxRate(w.Rate, isSteady(w) && w.Duration > probeWindowCount*w.Window)
	})
}

// isSteady reports whether the start of w represents all of it.
func isSteady(w *workload.Workload) bool {
	for _, stream := range w.Streams {
		if len(stream.Phases) > 0 {
			return false
		}
	}
	return len(w.Faults) == 0
}

func runSearchStep(ctx context.Context, options Options, peers *workers, rate float64, isProbe bool) (*Report, error) {
	w := *options.Workload
	if options.Workload, w.Rate = &w, rate; isProbe {
		options.SkipVerification, w.Duration = true, probeWindowCount*w.Window
	}
	options.logf("Trying %.0f actions/s for %v", rate, w.Duration)
	report, err := (&run{Options: &options, workers: peers, isSearchStep: true}).execute(ctx)
	if exceeded, isExceeded := errors.AsType[*limitError](err); isExceeded {
		options.logf("Stopped: %v", err)
		return &Report{WorstWindowP99Ms: exceeded.worstWindowP99Ms}, nil
	}
	return report, err
}

// rateSearch chooses the steps of FindMax.
type rateSearch struct {
	runStep func(rate float64, isProbe bool) (*Report, error)
	steps   []StepReport
	// passingRate is the highest that has passed in the current stage, and failingRate the lowest that has failed in any.
	passingRate, failingRate float64
}

// findMaxRate starts at rate. If usesProbes, probes choose the rate of the first whole run.
func (s *rateSearch) findMaxRate(rate float64, usesProbes bool) (*Report, error) {
	s.failingRate = math.Inf(1)
	report, err := s.runStage(rate, coarseSearchFactor, usesProbes)
	if err == nil && usesProbes && report.ViolationCount == 0 {
		report, err = s.runStage(s.passingRate, fineSearchFactor, false)
	}
	if err != nil {
		return nil, err
	}
	report.Steps = s.steps
	return report, nil
}

// runStage multiplies or divides rate by factor until the maximum is bracketed, and then bisects.
func (s *rateSearch) runStage(rate, factor float64, isProbe bool) (best *Report, _ error) {
	startRate := rate
	s.passingRate = 0
	for stepIndex := 0; s.failingRate > searchTolerance*s.passingRate; stepIndex++ {
		report, err := s.runStep(rate, isProbe)
		if err != nil {
			return nil, fmt.Errorf("at %.0f actions/s, with %.0f the highest passing rate so far: %w", rate, s.passingRate, err)
		}
		s.steps = append(s.steps, StepReport{rate, isProbe, report.CommittedPerSecond, report.WorstWindowP99Ms, report.LedgerCPUUsPerAction, report.WithinLimits})
		switch {
		case report.ViolationCount > 0:
			return report, nil
		case report.WithinLimits:
			best, s.passingRate = report, rate
		case best == nil && stepIndex == maxReductionCount:
			return nil, fmt.Errorf("no rate from %.0f down to %.0f actions/s was within the limits", startRate, rate)
		default:
			s.failingRate = rate
		}
		switch {
		case math.IsInf(s.failingRate, 1):
			rate *= factor
		case s.passingRate == 0:
			rate /= factor
		default:
			rate = math.Sqrt(s.passingRate * s.failingRate)
		}
	}
	return best, nil
}
