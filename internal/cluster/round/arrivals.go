package round

import (
	"math"
	"sync/atomic"
)

const (
	arrivalBinCount = 32
	// arrivalDecay is the weight that earlier arrivals keep at each choice of an offset.
	arrivalDecay = 0.875
)

// arrivalHistogram counts the frames that arrive in each part of a round. It thereby measures the network's delay, the
// lateness of the senders and the errors of the clocks together. Only addArrival is safe for concurrent use.
type arrivalHistogram struct {
	counts  [arrivalBinCount]atomic.Int32
	weights [arrivalBinCount]float64
}

// addArrival counts a frame that arrived offset after the start of a round of interval.
func (h *arrivalHistogram) addArrival(offset, interval int64) {
	h.counts[offset*arrivalBinCount/interval].Add(1)
}

// chooseOffset returns the time in a round of interval at which a proposal makes the recent frames wait least in total.
// A frame that arrives after the proposal waits for that of the next round.
func (h *arrivalHistogram) chooseOffset(interval int64) (offset int64, hasArrivals bool) {
	for bin := range h.weights {
		count := h.counts[bin].Swap(0)
		h.weights[bin] = h.weights[bin]*arrivalDecay + float64(count)
		hasArrivals = hasArrivals || count > 0
	}
	leastWait := math.Inf(1)
	for lastBin := range arrivalBinCount {
		wait := 0.0
		for bin, weight := range h.weights {
			wait += weight * float64((lastBin-bin+arrivalBinCount)%arrivalBinCount)
		}
		if wait < leastWait {
			leastWait, offset = wait, interval*int64(lastBin+1)/arrivalBinCount
		}
	}
	return offset, hasArrivals && interval != 0
}

func (h *arrivalHistogram) reset() { clear(h.weights[:]) }
