package pacing

import (
	"runtime/metrics"
	"sync"
)

// CollectionDetector tells whether the garbage collector is marking. The runtime does not say so, but it counts the pauses
// with which a collection starts and ends, and the collections that have ended. It is safe for concurrent use.
type CollectionDetector struct {
	mutex   sync.Mutex
	samples []metrics.Sample
	// idleSurplus is the pauses beyond two for each of cycleCount collections. An attempt to end one may add a pause.
	cycleCount, idleSurplus int64
}

// IsCollecting may miss a collection if no call came since the end of the previous one.
func (d *CollectionDetector) IsCollecting() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.samples == nil {
		d.samples = []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/pauses/total/gc:seconds"}}
	}
	metrics.Read(d.samples)
	var pauseCount uint64
	for _, count := range d.samples[1].Value.Float64Histogram().Counts {
		pauseCount += count
	}
	return d.addReading(int64(d.samples[0].Value.Uint64()), int64(pauseCount))
}

func (d *CollectionDetector) addReading(cycleCount, pauseCount int64) (isCollecting bool) {
	surplus := pauseCount - 2*cycleCount
	if cycleCount != d.cycleCount {
		// The last pause of a collection is counted just after the collection is.
		d.cycleCount, d.idleSurplus = cycleCount, max(d.idleSurplus, surplus)
	} else {
		d.idleSurplus = min(d.idleSurplus, surplus)
	}
	return surplus > d.idleSurplus
}
