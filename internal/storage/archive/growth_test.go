package archive

import (
	"math"
	"testing"
	"time"
)

func TestDaysLeftFollowTheLastDayAndIgnoreBurstsAndNewReplicas(t *testing.T) {
	const bytesPerMinute, availableBytes = 1000, 30 * 24 * 60 * 1000
	var meter GrowthMeter
	var now time.Duration
	var sizeBytes, newReplicaBytes uint64
	expectDaysLeft := func(minuteCount int, addedBytes uint64, expected float64) {
		t.Helper()
		var actual float64
		for range minuteCount {
			now, sizeBytes = now+time.Minute, sizeBytes+addedBytes
			sizes := map[uint32]uint64{1: sizeBytes}
			if newReplicaBytes > 0 {
				sizes[2] = newReplicaBytes
			}
			actual = meter.EstimateDaysLeft(now, sizes, availableBytes)
		}
		if math.Abs(actual-expected) > 0.01 {
			t.Fatalf("%.2f days are left after %v, expected %.2f", actual, now, expected)
		}
	}
	expectDaysLeft(5, 0, 0)
	expectDaysLeft(24*60, bytesPerMinute, 30)
	expectDaysLeft(60, 1000*bytesPerMinute, 30)
	newReplicaBytes = 1 << 40
	expectDaysLeft(24*60, 2*bytesPerMinute, 15)
}

func TestDaysLeftAreKnownTwoMinutesAfterTheFirstReplicaOpens(t *testing.T) {
	var meter GrowthMeter
	daysLeft := meter.EstimateDaysLeft(0, map[uint32]uint64{}, 1)
	for second := range uint64(121) {
		daysLeft = meter.EstimateDaysLeft(time.Duration(second+1)*time.Second, map[uint32]uint64{1: second}, 24*60*60)
	}
	if daysLeft != 1 {
		t.Errorf("%v days are left, expected 1", daysLeft)
	}
}
