package node

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestSaturationExcusesDelaysOnlyAfterAJoin(t *testing.T) {
	var existing, joined growthTracker
	expect := func(tracker *growthTracker, busyCores float32, now time.Duration, expected bool) {
		t.Helper()
		if tracker.recordUsage(&meridianv1.NodeUsage{CoreCount: 8, BusyCores: busyCores}); tracker.isSaturatedDuringGrowth(now) != expected {
			t.Errorf("%v busy cores at %v: isSaturatedDuringGrowth is %t, expected %t", busyCores, now, !expected, expected)
		}
	}
	existing.recordNodeCount(3, true, 0)
	expect(&existing, 8, time.Second, false)
	existing.recordNodeCount(4, true, time.Hour)
	joined.recordNodeCount(4, false, time.Hour)
	for _, tracker := range []*growthTracker{&existing, &joined} {
		tracker.recordNodeCount(4, true, time.Hour+time.Minute)
		expect(tracker, 8, time.Hour+time.Minute, true)
		expect(tracker, 4, time.Hour+time.Minute, false)
		expect(tracker, 8, time.Hour+growthTime, false)
	}
}

func TestNodeThatSharesItsCoresIsSaturatedBelowTheirCount(t *testing.T) {
	var tracker growthTracker
	tracker.recordNodeCount(4, false, 0)
	if tracker.recordUsage(&meridianv1.NodeUsage{CoreCount: 8, BusyCores: 6, UnavailableCores: 2}); !tracker.isSaturatedDuringGrowth(time.Second) {
		t.Error("a node that uses all 6 of its available cores is not saturated")
	}
}
