package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// One answer in ageSampleInterval, a prime so that batches of one size cause no bias, is counted. An estimate takes minAgeSampleCount.
	ageSampleInterval = 17
	minAgeSampleCount = 256
	ageBinWidth       = 500 * time.Microsecond
	ageBinCount       = int(maxBatchLatency/ageBinWidth) + 1
	// lastWriteFraction of the answers are assumed to precede a batch's last write.
	lastWriteFraction = 0.95
	// minEarlyWriteGain is the reduction of the mean latency that is worth another packet for each batch.
	minEarlyWriteGain = 2 * time.Millisecond
)

// earlyWritePlanner chooses the age at which the answers that a batch has so far are written, before the rest.
//
// Most calls take one consensus round and the others two, so the answers of a batch come in two groups. With one write, the
// first group would have the latency of the second. The planner counts the ages at which a node's answers arrive, and selects the
// one at which a write saves them the most waiting. See journal/aligned-rounds.md.
//
// addSample and getAge are safe for concurrent use, and calls of update must not overlap.
type earlyWritePlanner struct {
	counts [ageBinCount]atomic.Int32
	age    atomic.Int64
}

// addSample counts an answer that arrived batchAge after its batch.
func (p *earlyWritePlanner) addSample(batchAge time.Duration) {
	p.counts[min(int(batchAge/ageBinWidth), ageBinCount-1)].Add(1)
}

// getAge returns 0 if a batch gets no early write.
func (p *earlyWritePlanner) getAge() time.Duration { return time.Duration(p.age.Load()) }

// update plans from the samples since its last plan. isAffordable says whether the node may write twice for each batch.
func (p *earlyWritePlanner) update(isAffordable bool) {
	// totals[bin] is the number of answers up to the end of bin.
	var totals [ageBinCount]float64
	total := 0.0
	for bin := range p.counts {
		total += float64(p.counts[bin].Load())
		totals[bin] = total
	}
	if total < minAgeSampleCount {
		return
	}
	for bin := range p.counts {
		p.counts[bin].Store(0)
	}
	lastBin := 0
	for totals[lastBin] < lastWriteFraction*total {
		lastBin++
	}
	bestAge, bestGain := time.Duration(0), float64(minEarlyWriteGain)
	for bin := range lastBin {
		if gain := totals[bin] / total * float64(lastBin-bin) * float64(ageBinWidth); isAffordable && gain > bestGain {
			bestAge, bestGain = time.Duration(bin+1)*ageBinWidth, gain
		}
	}
	p.age.Store(int64(bestAge))
}
