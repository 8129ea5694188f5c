package runner

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestRecoveryNeedsAnEmptyBacklogAndNormalLatency(t *testing.T) {
	const healthyAccount, lostAccount, second = 2, 1, int64(time.Second)
	shards := []*meridianv1.GroupStatus{{LastSlot: command.SlotCount/2 - 1}, {FirstSlot: command.SlotCount / 2, LastSlot: command.SlotCount - 1}}
	analysis := newAnalyzer(loadWorkload(t, "peak"), time.Unix(0, 0), shards)
	analysis.addOutage(shards[1].FirstSlot, time.Unix(1, 0), time.Unix(1, 0))
	meter := recoveryMeter{analysis: analysis, electedTime: 2 * second, returnTime: 4 * second}
	for _, sample := range []bot.Sample{
		{Kind: workload.Loot, Actor: healthyAccount, IntendedTime: second, Outcome: bot.Refused},
		{Kind: workload.Loot, Actor: healthyAccount, IntendedTime: 3 * second, Latency: time.Millisecond},
		{Kind: workload.Loot, Actor: healthyAccount, IntendedTime: 3 * second, Outcome: bot.Refused},
		{Kind: workload.Loot, Actor: healthyAccount, IntendedTime: 3 * second, Latency: 2 * time.Second},
		{Kind: workload.Loot, Actor: lostAccount, IntendedTime: 3 * second, Latency: 2500 * time.Millisecond},
		{Kind: workload.Loot, Actor: healthyAccount, IntendedTime: 5 * second, Latency: time.Minute},
	} {
		meter.addSample(&sample)
	}
	report := meter.buildReport()
	expected := RecoveryReport{LongestWaitSeconds: 2.5, OutageP99Ms: InfiniteMilliseconds, OutageCommittedFraction: 0.3333, ReturnAtSeconds: 4, BacklogSeconds: 1.5}
	p99Ms := []float64{9, 9, 9, 9, 9, 9, 9, 9, 51, 9, 9, 9}
	if report.setRecoverySeconds(&Timeline{P99Ms: p99Ms[:11]}, 50); *report != expected {
		t.Errorf("report %+v, expected %+v", *report, expected)
	}
	if report.setRecoverySeconds(&Timeline{P99Ms: p99Ms}, 50); report.RecoverySeconds == nil || *report.RecoverySeconds != 5 {
		t.Errorf("%s, expected normal latency after 5 s", report.formatRecovery())
	}
}

func TestNewCallsRecoverAfterLastSlowSecondOfActionsOrReads(t *testing.T) {
	report := RecoveryReport{ReturnAtSeconds: 1, BacklogSeconds: 5.5}
	report.setRecoverySeconds(&Timeline{
		P99Ms:     []float64{9, 51, 9, 9, 9, 9, 9, 9, 9, 9},
		ReadP99Ms: []float64{9, 9, 9, 51, 9, 9, 9, 9, 9, 9},
	}, 50)
	if report.RecoverySeconds == nil || *report.RecoverySeconds != 6 || *report.NewCallRecoverySeconds != 3 {
		t.Errorf("%s, expected 6 s and 3 s", report.formatRecovery())
	}
}
