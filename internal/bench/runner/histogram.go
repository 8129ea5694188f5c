package runner

import (
	"math"
	"math/bits"
	"time"
)

const (
	// subBucketBits gives 128 buckets for each power of two, so a bucket is less than 0.8% wide.
	subBucketBits = 7
	// InfiniteMilliseconds stands for the latency of a refused or unanswered call, since JSON has no infinity.
	InfiniteMilliseconds = 1e9
)

// histogram is a mergeable log-linear histogram of latencies in microseconds. The zero value is empty.
type histogram struct {
	Buckets []int64
	// Count includes the calls with infinite latency, which are in no bucket.
	Count int64
}

func (h *histogram) add(latency time.Duration) {
	value := uint64(max(0, latency.Microseconds()))
	shift := max(0, bits.Len64(value)-subBucketBits-1)
	index := shift<<subBucketBits + int(value>>shift)
	h.Buckets = extend(h.Buckets, index+1)
	h.Buckets[index]++
	h.Count++
}

func (h *histogram) addInfinite() { h.Count++ }

func (h *histogram) merge(other *histogram) {
	h.Buckets = extend(h.Buckets, len(other.Buckets))
	for index, count := range other.Buckets {
		h.Buckets[index] += count
	}
	h.Count += other.Count
}

// findQuantile returns the upper bound in milliseconds of the bucket that holds the quantile, or 0
// if the histogram is empty.
func (h *histogram) findQuantile(quantile float64) float64 {
	if h.Count == 0 {
		return 0
	}
	remainingCount := int64(math.Ceil(quantile * float64(h.Count)))
	for index, count := range h.Buckets {
		if remainingCount -= count; remainingCount <= 0 {
			shift := max(0, index>>subBucketBits-1)
			return float64((index-shift<<subBucketBits+1)<<shift-1) / 1000
		}
	}
	return InfiniteMilliseconds
}

// extend returns list with at least length elements.
func extend[Element any](list []Element, length int) []Element {
	if len(list) >= length {
		return list
	}
	return append(list, make([]Element, length-len(list))...)
}
