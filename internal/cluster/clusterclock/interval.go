package clusterclock

import (
	"math"
	"slices"
	"time"
)

// interval bounds a time in nanoseconds, inclusively.
type interval struct{ low, high int64 }

var unbounded = interval{math.MinInt64, math.MaxInt64}

func (i interval) clamp(value int64) int64 { return max(i.low, min(value, i.high)) }

func (i interval) hasLowerBound() bool { return i.low != unbounded.low }

// extend returns the smallest interval that contains i and other.
func (i interval) extend(other interval) interval {
	return interval{min(i.low, other.low), max(i.high, other.high)}
}

// shift moves the ends of the interval that are bounded.
func (i interval) shift(distance time.Duration) interval {
	if i.hasLowerBound() {
		i.low += int64(distance)
	}
	if i.high != unbounded.high {
		i.high += int64(distance)
	}
	return i
}

// isNarrow reports whether the interval is at most maxUncertainty wide. The unsigned difference cannot overflow.
func (i interval) isNarrow() bool { return uint64(i.high)-uint64(i.low) <= uint64(maxUncertainty) }

// boundMedian bounds the lower median of clockCount clocks, of which those without a sample may show any time.
// If a majority of the clocks is correct, the median is between the lowest and the highest correct one.
func boundMedian(samples []interval, clockCount int) interval {
	lows, highs := make([]int64, len(samples)), make([]int64, len(samples))
	for index, sample := range samples {
		lows[index], highs[index] = sample.low, sample.high
	}
	slices.Sort(lows)
	slices.Sort(highs)
	median, medianIndex, missingCount := unbounded, (clockCount-1)/2, max(0, clockCount-len(samples))
	if medianIndex >= missingCount {
		median.low = lows[medianIndex-missingCount]
	}
	if medianIndex < len(samples) {
		median.high = highs[medianIndex]
	}
	return median
}
