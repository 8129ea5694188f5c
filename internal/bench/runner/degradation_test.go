package runner

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func TestDegradationReportSeparatesReactionFromRestOfFault(t *testing.T) {
	const beginTime, returnTime = 10 * time.Second, 20 * time.Second
	measure := func(slowDuration time.Duration) *DegradationReport {
		meter := degradationMeter{beginTime: int64(beginTime), returnTime: int64(returnTime)}
		for due := time.Duration(0); due < 30*time.Second; due += time.Millisecond {
			latency := 10 * time.Millisecond
			if due < beginTime-healthyDuration || due >= returnTime || due >= beginTime && due < beginTime+slowDuration {
				latency = 100 * time.Millisecond
			}
			meter.addSample(&bot.Sample{Kind: workload.Loot, Outcome: bot.Succeeded, IntendedTime: int64(due), Latency: latency})
		}
		return meter.buildReport()
	}
	if report := measure(1500 * time.Millisecond); report.HealthyP99Ms > 11 || report.DegradedP99Ms > 11 || report.MitigationSeconds == nil || *report.MitigationSeconds != 1.5 {
		t.Errorf("a fault that is mitigated after 1.5 s has the report %q", report.formatDegradation())
	}
	if report := measure(time.Minute); report.HealthyP99Ms > 11 || report.DegradedP99Ms < 100 || report.MitigationSeconds != nil {
		t.Errorf("a fault that is never mitigated has the report %q", report.formatDegradation())
	}
}
