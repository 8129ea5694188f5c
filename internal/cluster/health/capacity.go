package health

import (
	"slices"
	"time"
)

// capacityJudge decides whether the peers of a node could do its work. If they could not, a node that is only mildly slow delays
// fewer calls than its absence would. The zero value is a node that is not needed.
type capacityJudge struct {
	// loadEvidence is the time in which the peers lacked spare capacity, less the other time. severeEvidence is the same for isSevere.
	loadEvidence, severeEvidence time.Duration
	// neededTime is what remains of neededHoldTime.
	neededTime time.Duration
	// isSevere describes the latest window.
	isSevere bool
}

func (c *capacityJudge) isNeeded() bool { return c.neededTime > 0 }

// addWindow is like judge.addWindow. With isAvoided, the utilization of peers already includes the node's work.
func (c *capacityJudge) addWindow(duration time.Duration, own Delays, peers []peerView, isAvoided bool) {
	maxPercent := uint8(maxSparePercent)
	if isAvoided {
		maxPercent = maxCoveringPercent
	}
	c.isSevere = hasSevereDelay(own, peers)
	c.severeEvidence = addEvidence(c.severeEvidence, duration, c.isSevere)
	c.loadEvidence = addEvidence(c.loadEvidence, duration, arePeersLoaded(peers, maxPercent))
	if c.neededTime = max(0, c.neededTime-duration); c.loadEvidence == slowEvidence {
		c.neededTime = neededHoldTime
	}
}

// addEvidence returns evidence after a window of duration, from 0 to slowEvidence.
func addEvidence(evidence, duration time.Duration, isAbnormal bool) time.Duration {
	if isAbnormal {
		return min(evidence+duration, slowEvidence)
	}
	return max(evidence-duration, 0)
}

// arePeersLoaded reports whether at least half of the peers that have leaders and clients use more than maxPercent.
func arePeersLoaded(peers []peerView, maxPercent uint8) bool {
	servingCount, loadedCount := 0, 0
	for _, peer := range peers {
		if peer.hasReport && peer.state == StateNormal {
			if servingCount++; peer.utilizationPercent > maxPercent {
				loadedCount++
			}
		}
	}
	return loadedCount > 0 && 2*loadedCount >= servingCount
}

// getSevereExcess returns the excess in signal above which a node with the delays own is severely slow. A RoundTripDelay that its
// SchedulingDelay does not explain is a full queue on its link. That queue's size bounds the delay, however much the link lacks.
func getSevereExcess(signal Signal, own Delays) time.Duration {
	excess := severeFactor * minExcess[signal]
	if signal == RoundTripDelay {
		return min(excess, minExcess[signal]+own[SchedulingDelay])
	}
	return excess
}

// hasSevereDelay reports whether a delay in own exceeds the lower median of the peers by getSevereExcess.
func hasSevereDelay(own Delays, peers []peerView) bool {
	var delays []time.Duration
	for signal := range Signal(SignalCount) {
		delays = delays[:0]
		for _, peer := range peers {
			if peer.hasReport {
				delays = append(delays, peer.delays[signal])
			}
		}
		if slices.Sort(delays); len(delays) > 0 && own[signal] > delays[(len(delays)-1)/2]+getSevereExcess(signal, own) {
			return true
		}
	}
	return false
}

// areTooManyAvoided reports whether a node that is avoided and its avoided peers are more than a third of them all. The others
// then have more than 1.5 times their share of the leaders, which a burst would find before they could move.
func areTooManyAvoided(peers []peerView) bool {
	avoidedCount := 1
	for _, peer := range peers {
		if peer.state != StateNormal {
			avoidedCount++
		}
	}
	return avoidedCount > 1 && 3*avoidedCount > len(peers)+1
}
