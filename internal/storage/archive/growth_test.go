package archive

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestDaysLeftFollowTheLastDayAndIgnoreBurstsAndNewReplicas(t *testing.T) {
	const bytesPerMinute, availableBytes = 1000, 30 * 24 * 60 * 1000
	var meter growthMeter
	var now time.Duration
	var sizeBytes, newReplicaBytes uint64
	expectDaysLeft := func(minuteCount int, addedBytes uint64, expected float64) {
		t.Helper()
		for range minuteCount {
			now, sizeBytes = now+time.Minute, sizeBytes+addedBytes
			sizes := map[uint32]uint64{1: sizeBytes}
			if newReplicaBytes > 0 {
				sizes[2] = newReplicaBytes
			}
			meter.observeSizes(now, sizes)
		}
		if actual := meter.estimateDaysLeft(availableBytes); math.Abs(actual-expected) > 0.01 {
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
	synctest.Test(t, func(t *testing.T) {
		const openDelay, secondsPerDay = 5 * time.Second, 24 * 60 * 60
		archiver, startTime := &Archiver{}, time.Now()
		go archiver.MeasureGrowth(t.Context(), func() map[uint32]uint64 {
			if age := time.Since(startTime); age >= openDelay {
				return map[uint32]uint64{1: uint64(age / time.Second)}
			}
			return nil
		})
		time.Sleep(openDelay + 2*time.Minute + time.Second)
		if daysLeft := archiver.EstimateDaysLeft(secondsPerDay); daysLeft != 1 {
			t.Errorf("%v days are left at a byte a second, expected 1", daysLeft)
		}
	})
}
