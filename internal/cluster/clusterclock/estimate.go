package clusterclock

import "time"

// median bounds the median of the system clocks, minus this node's monotonic time.
type median struct {
	bounds interval
	// time is at most the monotonic time at which a node computed the bounds.
	time time.Duration
}

func (m median) isRecent(now time.Duration) bool { return now-m.time <= serverTimeout }

// isPrecise reports whether m may confirm a time.
func (m median) isPrecise(now time.Duration) bool { return m.bounds.isNarrow() && m.isRecent(now) }

// estimate is what a node knows of the cluster's time. Its times are origins: Unix nanoseconds minus the monotonic time.
//
//	state      bounds                          ends with
//	no origin  the median                      a narrow median, or the origin of a peer
//	exact      origin                          a median that is over maxUncertainty from origin, a suspend, or addUnsupportedOrigin
//	disputed   from origin to the median       a narrow median near origin, a later confirmation of a peer, or acceptStep
//
// A dispute is not resolved in favor of either side, because clocks that step away from the true time look the same
// as clocks that are corrected.
type estimate struct {
	origin    int64
	hasOrigin bool
	// confirmTime is when a narrow median last agreed with origin, on any node.
	confirmTime time.Duration
	isDisputed  bool
	disputeTime time.Duration
	slewTime    time.Duration
	// median is the best that this node has computed or received. It is unbounded until there is one.
	median median
	// peerOrigin bounds the origin of a peer whose frames were too slow to adopt it. It is unbounded if there was none.
	peerOrigin interval
}

// newEstimate returns an estimate without an origin, which is at least minOrigin.
func newEstimate(minOrigin int64) estimate {
	return estimate{confirmTime: distantPast, median: median{interval{minOrigin, unbounded.high}, distantPast}, peerOrigin: unbounded}
}

func (e *estimate) getBounds() interval {
	switch origin := (interval{e.origin, e.origin}); {
	case e.isDisputed && e.median.bounds.hasLowerBound():
		return origin.extend(e.median.bounds)
	case e.isDisputed:
		return interval{e.origin, unbounded.high}
	case e.hasOrigin:
		return origin
	case e.peerOrigin.hasLowerBound():
		return e.peerOrigin.extend(e.median.bounds)
	default:
		return e.median.bounds
	}
}

// getDistance returns the shortest step that takes origin into bounds.
func (e *estimate) getDistance(bounds interval) time.Duration {
	return time.Duration(bounds.clamp(e.origin) - e.origin)
}

// addMedian records a median, and starts a dispute if that contradicts origin.
func (e *estimate) addMedian(added median, now time.Duration) {
	if !added.bounds.hasLowerBound() || added.time < e.confirmTime {
		return
	}
	if isPrecise := added.isPrecise(now); isPrecise == e.median.isPrecise(now) && added.time < e.median.time || !isPrecise && e.median.isPrecise(now) {
		return
	}
	if e.median = added; e.hasOrigin && e.getDistance(added.bounds).Abs() > maxUncertainty {
		e.startDispute(now)
	}
}

func (e *estimate) startDispute(now time.Duration) {
	if !e.isDisputed {
		e.isDisputed, e.disputeTime = true, now
	}
}

// addUnsupportedOrigin takes the origin of a peer that contradicts origin. One of the two monotonic clocks has jumped or stood still.
// If it is the peer's, its confirmations may rest on samples from before that, which count for SampleLifetime. So only a later
// one ends the dispute, and an origin that was confirmed recently is not disputed at all.
func (e *estimate) addUnsupportedOrigin(bounds interval, confirmTime, now time.Duration) {
	if now-e.confirmTime > serverTimeout && now-confirmTime <= serverTimeout {
		e.median = median{bounds, confirmTime}
		e.startDispute(now + SampleLifetime)
	}
}

// addMissedTime follows a suspend of the known length missedTime.
func (e *estimate) addMissedTime(missedTime time.Duration) {
	e.origin, e.confirmTime = e.origin+int64(missedTime), distantPast
	e.median, e.peerOrigin = median{e.median.bounds.shift(missedTime), distantPast}, e.peerOrigin.shift(missedTime)
}

// addOwnMedian is addMedian for bounds that this node has just computed. It reports whether they confirm origin.
// The first origin is systemOrigin if that is within them.
func (e *estimate) addOwnMedian(bounds interval, systemOrigin int64, now time.Duration) (isConfirmed bool) {
	if bounds.isNarrow() && !e.hasOrigin {
		e.origin, e.hasOrigin = e.peerOrigin.clamp(bounds.clamp(systemOrigin)), true
	}
	e.addMedian(median{bounds, now}, now)
	if isConfirmed = bounds.isNarrow() && e.getDistance(bounds).Abs() <= maxUncertainty; isConfirmed {
		e.confirmTime, e.isDisputed = now, false
	}
	return isConfirmed
}

// slewOrigin moves origin toward a recent median that is at most MaxSlewDistance away.
func (e *estimate) slewOrigin(now time.Duration) {
	maxChange := min(now-e.slewTime, pollInterval) / slewDivisor
	e.slewTime = now
	if distance := e.getDistance(e.median.bounds); e.hasOrigin && e.median.isRecent(now) && distance.Abs() <= MaxSlewDistance {
		e.origin += int64(max(-maxChange, min(distance, maxChange)))
	}
}

// adoptOrigin moves origin into bounds, in which a median confirmed it at confirmTime. The first origin is systemOrigin if that is within them.
func (e *estimate) adoptOrigin(bounds interval, systemOrigin int64, confirmTime time.Duration) {
	if !e.hasOrigin {
		e.origin = systemOrigin
	}
	e.origin, e.hasOrigin, e.isDisputed, e.confirmTime = bounds.clamp(e.origin), true, false, max(e.confirmTime, confirmTime)
	if e.getDistance(e.median.bounds) != 0 && e.median.time <= e.confirmTime {
		e.median = median{unbounded, distantPast}
	}
}

// getPendingStep returns the step to the median if that is precise and too far for slewOrigin, and otherwise 0.
func (e *estimate) getPendingStep(now time.Duration) time.Duration {
	if step := e.getDistance(e.median.bounds); e.isDisputed && e.median.isPrecise(now) && step.Abs() > MaxSlewDistance {
		return step
	}
	return 0
}

// acceptStep ends a dispute in favor of the median. getPendingStep must not be 0.
func (e *estimate) acceptStep(now time.Duration) { e.adoptOrigin(e.median.bounds, 0, now) }
