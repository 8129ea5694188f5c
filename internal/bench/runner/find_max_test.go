package runner

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func TestSearchFindsTheMaximumOfWholeRunsFromAnyStart(t *testing.T) {
	const maxRate, maxProbeRate = 333_000, 500_000
	for _, startRate := range []float64{1000, 333_000, 2_000_000} {
		for _, usesProbes := range []bool{false, true} {
			search := rateSearch{runStep: func(rate float64, isProbe bool) (*Report, error) {
				return &Report{CommittedPerSecond: rate, Verified: !isProbe, WithinLimits: rate <= maxRate || isProbe && rate <= maxProbeRate}, nil
			}}
			report, err := search.findMaxRate(startRate, usesProbes)
			if err != nil || !report.WithinLimits || !report.Verified || report.CommittedPerSecond < maxRate/searchTolerance {
				t.Errorf("from %g, usesProbes %t: report %+v and error %v, expected a whole run near %d", startRate, usesProbes, report, err, maxRate)
			}
		}
	}
}

func TestSearchFailsIfOnlyProbesPass(t *testing.T) {
	search := rateSearch{runStep: func(rate float64, isProbe bool) (*Report, error) {
		return &Report{WithinLimits: isProbe && rate < 5000}, nil
	}}
	if report, err := search.findMaxRate(1000, true); err == nil {
		t.Errorf("report %+v, expected an error", report)
	}
}

func TestSearchEndsAtAViolation(t *testing.T) {
	search := rateSearch{runStep: func(float64, bool) (*Report, error) { return &Report{WithinLimits: true, ViolationCount: 1}, nil }}
	if report, err := search.findMaxRate(1000, true); err != nil || report.ViolationCount != 1 || len(report.Steps) != 1 {
		t.Errorf("report %+v and error %v, expected one step with a violation", report, err)
	}
}

func TestStepStopsOnlyAfterItsSlowWindowHasEnded(t *testing.T) {
	r := run{Options: &Options{Workload: loadWorkload(t, "peak")}}
	r.progress.findTally(0, workload.Trade).add(&bot.Sample{Outcome: bot.Succeeded, Latency: time.Millisecond}, true)
	r.progress.findTally(1, workload.Trade).add(&bot.Sample{Outcome: bot.Succeeded, Latency: time.Second}, true)
	if err := r.checkEndedWindows(2 * r.Workload.Window); err != nil {
		t.Errorf("%v while calls of the slow window can still be on time, expected no error", err)
	}
	if err := r.checkEndedWindows(2*r.Workload.Window + time.Second); err == nil {
		t.Error("no error a second after the slow window, expected a limitError")
	}
}
