package runner

import (
	"time"

	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// minOverloadFactor is the multiple of a workload's base rate from which a second counts as an overload.
const minOverloadFactor = 2

// computeOverloadRate returns the mean of commitCounts over the whole seconds in which w offers an overload, or nil if it has none.
func computeOverloadRate(w *workload.Workload, commitCounts []int64) *float64 {
	isOverload := func(elapsed time.Duration) bool {
		factorSum := 0.0
		for _, stream := range w.Streams {
			factorSum += stream.ComputeRate(1, elapsed) - stream.ComputeRate(0, elapsed)
		}
		return elapsed < w.Duration && factorSum >= minOverloadFactor
	}
	var commitCount, secondCount int64
	for second, count := range commitCounts {
		if start := time.Duration(second) * time.Second; isOverload(start) && isOverload(start+time.Second-1) {
			commitCount, secondCount = commitCount+count, secondCount+1
		}
	}
	if secondCount == 0 {
		return nil
	}
	return new(divide(commitCount, secondCount))
}
