package gateway

import (
	"testing"
	"time"
)

func TestEarlyWritesUseTheLimitOfBatches(t *testing.T) {
	const limit = 10_000
	for name, test := range map[string]struct {
		batchesPerSecond int64
		// Each batch gets one write, and another for each time that the threshold fits into its batchWait.
		batchWait, minExpected, maxExpected time.Duration
	}{
		"large batches":              {3000, 200 * time.Millisecond, 70 * time.Millisecond, 140 * time.Millisecond},
		"small batches":              {3000, 10 * time.Millisecond, minTotalWait, minTotalWait},
		"stalled batches":            {3000, time.Minute, maxTotalWait, maxTotalWait},
		"half of the limit":          {5000, 200 * time.Millisecond, 175 * time.Millisecond, 350 * time.Millisecond},
		"too many batches to afford": {9500, 200 * time.Millisecond, maxTotalWait, maxTotalWait},
	} {
		rate, totals := messageRate{getLimit: func() float64 { return limit }}, &counters{}
		for now := resumeInterval; now < 20*time.Second; now += resumeInterval {
			batchCount, writesPerBatch := float64(test.batchesPerSecond)*resumeInterval.Seconds(), 1.0
			if totalWait := rate.earlyWrite.getTotalWait(); totalWait != 0 {
				writesPerBatch += float64(test.batchWait) / float64(totalWait)
			}
			totals.requestBatchCount.Add(int64(batchCount))
			totals.requestCount.Add(int64(20 * batchCount))
			totals.responseBatchCount.Add(int64(writesPerBatch * batchCount))
			rate.update(now, totals)
		}
		if totalWait := rate.earlyWrite.getTotalWait(); totalWait < test.minExpected || totalWait > test.maxExpected {
			t.Errorf("%s: a threshold of %v, expected %v to %v", name, totalWait, test.minExpected, test.maxExpected)
		}
	}
}

func TestEachAnswerAdvancesTheWrite(t *testing.T) {
	const totalWait, startTime = 16 * time.Millisecond, time.Hour
	waiting := waitingAnswers{firstTime: startTime, dueOffset: 12 * time.Millisecond}
	for index, answer := range []struct{ offset, expectedDueOffset time.Duration }{
		{0, 12 * time.Millisecond},
		{2 * time.Millisecond, 9 * time.Millisecond},
		{3 * time.Millisecond, 7 * time.Millisecond},
		// The gain would be a quarter of a millisecond.
		{6 * time.Millisecond, 7 * time.Millisecond},
	} {
		previousDueOffset := waiting.dueOffset
		delay, isEarlier := waiting.addAnswer(startTime+answer.offset, totalWait)
		if isEarlier != (answer.expectedDueOffset < previousDueOffset) || isEarlier && answer.offset+delay != answer.expectedDueOffset {
			t.Fatalf("answer %d: a delay of %v and isEarlier %t, expected a write at %v", index, delay, isEarlier, answer.expectedDueOffset)
		}
	}
}
