package node

import (
	"math"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestNodeIsBusyOnlyWithItsOwnWork(t *testing.T) {
	for _, test := range []struct {
		busyCores, unavailableCores float32
		expected                    bool
	}{{7, 0, true}, {5, 0, false}, {5, 2, true}, {2, 6, false}, {0, 0, false}} {
		if actual := isBusy(&meridianv1.NodeUsage{CoreCount: 8, BusyCores: test.busyCores, UnavailableCores: test.unavailableCores}); actual != test.expected {
			t.Errorf("%+v of 8 cores: isBusy returned %t", test, actual)
		}
	}
}

func TestStealFractionFollowsLastingStealButNotOnePause(t *testing.T) {
	const interval = 300 * time.Millisecond
	var meter cpuMeter
	total := time.Hour
	meter.recordStealTime(total, interval)
	total += time.Minute
	if meter.recordStealTime(total, time.Minute); meter.getStealFraction() >= 0.2 {
		t.Errorf("the steal fraction is %.2f after one pause, expected less than 0.2", meter.getStealFraction())
	}
	for range 30 {
		total += interval * 2 / 5
		meter.recordStealTime(total, interval)
	}
	if meter.recordStealTime(0, interval); math.Abs(meter.getStealFraction()-0.4) > 0.01 {
		t.Errorf("the steal fraction is %.2f, expected 0.4", meter.getStealFraction())
	}
}

func TestNodeLeadsBusyShardsOnlyIfHalfAreBusyWithCommands(t *testing.T) {
	busy := &meridianv1.ReplicaReport{Load: &meridianv1.ShardLoad{BusyFraction: 0.9, CommandRate: 40_000}}
	starved := &meridianv1.ReplicaReport{Load: &meridianv1.ShardLoad{BusyFraction: 0.9, CommandRate: 4000}}
	idle, followed := &meridianv1.ReplicaReport{Load: &meridianv1.ShardLoad{}}, &meridianv1.ReplicaReport{}
	for _, test := range []struct {
		replicas []*meridianv1.ReplicaReport
		expected bool
	}{
		{[]*meridianv1.ReplicaReport{busy, idle, followed, followed}, true}, {[]*meridianv1.ReplicaReport{busy, idle, idle}, false},
		{[]*meridianv1.ReplicaReport{starved}, false}, {[]*meridianv1.ReplicaReport{followed}, false},
	} {
		if actual := leadsBusyShards(&meridianv1.NodeReport{Replicas: test.replicas}); actual != test.expected {
			t.Errorf("%v: leadsBusyShards returned %t", test.replicas, actual)
		}
	}
}

func TestUtilizationIsThatOfTheAvailableCores(t *testing.T) {
	for _, test := range []struct {
		busyCores, unavailableCores float32
		expected                    float64
	}{{4, 0, 0.5}, {4, 3, 0.8}, {1, 7, 0.25}, {9, 0, 1}} {
		if actual := computeUtilization(&meridianv1.NodeUsage{CoreCount: 8, BusyCores: test.busyCores, UnavailableCores: test.unavailableCores}); actual != test.expected {
			t.Errorf("%+v of 8 cores: computeUtilization returned %v", test, actual)
		}
	}
}
