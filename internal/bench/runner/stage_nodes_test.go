package runner

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/tracing"
)

func TestSlowestActionsAreAttributedToTheNodesOfTheirLongestStage(t *testing.T) {
	const gateway, fastLeader, slowLeader = firstNodeSource, firstNodeSource + 1, firstNodeSource + 2
	startTime := time.Unix(1000, 0)
	meter := stageMeter{divisor: 1, traces: map[tracing.Key]*locatedTrace{}, addresses: []string{"gateway", "fast", "slow", "unused"}}
	addAction := func(key tracing.Key, leader eventSource, slowStage tracing.Stage, delay time.Duration) {
		now := startTime
		for _, step := range []struct {
			source eventSource
			stage  tracing.Stage
		}{
			{botSource, tracing.StageStart}, {gateway, tracing.StageRetry}, {leader, tracing.StageForwarding}, {leader, tracing.StageSync},
			{gateway, tracing.StageResult}, {gateway, tracing.StageLinger}, {botSource, tracing.StageResponse},
		} {
			if now = now.Add(time.Millisecond); step.stage == slowStage {
				now = now.Add(delay)
			}
			meter.addEvents(step.source, tracing.Event{Key: key, Time: now.UnixNano(), Stage: step.stage}.Append(nil), 0)
		}
	}
	for key := range tracing.Key(198) {
		addAction(key, fastLeader, tracing.StageSync, 0)
	}
	addAction(198, slowLeader, tracing.StageSync, 100*time.Millisecond)
	addAction(199, slowLeader, tracing.StageResult, 100*time.Millisecond)

	expected := []NodeLatency{
		{Address: "slow", ActionFraction: 0.01, P50Ms: 106, P99Ms: 106, SlowestFraction: 1},
		{Address: "gateway", ActionFraction: 1, P50Ms: 6, P99Ms: 106, SlowestFraction: 0.5},
		{Address: "fast", ActionFraction: 0.99, P50Ms: 6, P99Ms: 6},
	}
	if actual := meter.buildReport(startTime).Nodes; !slices.Equal(actual, expected) {
		t.Errorf("nodes = %+v, expected %+v", actual, expected)
	}
}
