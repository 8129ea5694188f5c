package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

const (
	growthSampleInterval = time.Minute
	// maxGrowthSampleCount covers a day, and so the daily peak.
	maxGrowthSampleCount = int(day / growthSampleInterval)
	minGrowthSampleCount = 2
	// burstDivisor leaves the fastest twentieth of the samples, and at least one, to imports and other bursts.
	burstDivisor = 20
	day          = 24 * time.Hour
)

// MeasureGrowth samples the sizes of the node's histories, by shard, until ctx ends.
func (a *Archiver) MeasureGrowth(ctx context.Context, measureSizes func() map[uint32]uint64) {
	for startTime := time.Now(); monotonic.Sleep(ctx, pollInterval) == nil; {
		a.growth.observeSizes(time.Since(startTime), measureSizes())
	}
}

// EstimateDaysLeft returns the days in which the histories grow by availableBytes. It returns 0 if they do not grow, before
// there are enough samples, and while a redundant archive takes them.
func (a *Archiver) EstimateDaysLeft(availableBytes uint64) float64 {
	if a.Archive != nil && a.Archive.IsRedundant && a.GetLastError() == "" {
		return 0
	}
	return a.growth.estimateDaysLeft(availableBytes)
}

// growthMeter holds the growth of the last day. The zero value is ready, and is safe for concurrent use.
type growthMeter struct {
	mutex      sync.Mutex
	sampleTime time.Duration
	// sizes has the size of each replica's history at sampleTime, by shard.
	sizes map[uint32]uint64
	// rates has the growth between consecutive samples, the oldest first. Those and bytesPerDay are in bytes a day.
	rates       []float64
	bytesPerDay float64
}

// observeSizes takes the sizes at the monotonic time now, and keeps that map.
func (m *growthMeter) observeSizes(now time.Duration, sizes map[uint32]uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A node that starts has no replica yet.
	if len(m.sizes) == 0 {
		m.sampleTime, m.sizes = now, sizes
	} else if now-m.sampleTime >= growthSampleInterval {
		m.addSample(now, sizes)
	}
}

func (m *growthMeter) estimateDaysLeft(availableBytes uint64) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.bytesPerDay == 0 {
		return 0
	}
	return float64(max(availableBytes, 1)) / m.bytesPerDay
}

func (m *growthMeter) addSample(now time.Duration, sizes map[uint32]uint64) {
	var addedBytes uint64
	for shard, sizeBytes := range sizes {
		// The size of a new replica is not growth.
		if previousBytes, isKnown := m.sizes[shard]; isKnown {
			addedBytes += sizeBytes - min(sizeBytes, previousBytes)
		}
	}
	m.rates = append(m.rates[max(0, len(m.rates)+1-maxGrowthSampleCount):], float64(addedBytes)*float64(day)/float64(now-m.sampleTime))
	if m.sampleTime, m.sizes = now, sizes; len(m.rates) < minGrowthSampleCount {
		return
	}
	ordinaryRates, sum := slices.Sorted(slices.Values(m.rates))[:len(m.rates)-max(1, len(m.rates)/burstDivisor)], 0.0
	for _, rate := range ordinaryRates {
		sum += rate
	}
	m.bytesPerDay = sum / float64(len(ordinaryRates))
}
