package runner

import (
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestSlowSecondsAreListedWithTheirEvents(t *testing.T) {
	var meter eventMeter
	addReading := func(second time.Duration, usage *meridianv1.NodeUsage, shards ...*meridianv1.GroupStatus) {
		meter.addStatus(&meridianv1.ClusterStatus{Nodes: []*meridianv1.NodeStatus{{Id: 1, Usage: usage}}, Shards: shards}, second*time.Second)
	}
	first, moved := &meridianv1.GroupStatus{Id: 1, Leader: 1, Term: 2}, &meridianv1.GroupStatus{Id: 1, Leader: 2, Term: 3}
	addReading(0, &meridianv1.NodeUsage{CollectionsTotal: 4}, first)
	addReading(1, &meridianv1.NodeUsage{CollectionsTotal: 5}, first)
	addReading(2, nil, &meridianv1.GroupStatus{Id: 1})
	addReading(3, &meridianv1.NodeUsage{CollectionsTotal: 5, Slowness: &meridianv1.Slowness{Signal: "sync time"}}, moved)
	addReading(4, &meridianv1.NodeUsage{CollectionsTotal: 5}, moved, &meridianv1.GroupStatus{Id: 2, Leader: 2, Term: 1})
	addReading(5, &meridianv1.NodeUsage{CollectionsTotal: 6}, moved)
	report := Report{LatencyLimitMs: 50, Events: meter.events, Timeline: Timeline{P99Ms: []float64{60, 70, 80, 90, 50}}}
	var output strings.Builder
	report.printSlowSeconds(&output)
	const expected = `Second 0 had a p99 of 60.0 ms; node 1 collected garbage
Second 1 had a p99 of 70.0 ms
Second 2 had a p99 of 80.0 ms; the leader of shard 1 changed from node 1 to node 2; node 1 is slow by its sync time
Second 3 had a p99 of 90.0 ms; shard 2 was created by a split or a merge; node 1 is no longer slow
`
	if output.String() != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", output.String(), expected)
	}
}
