package health

import "time"

// All times derive from windowDuration. journal/design/slow-nodes.md and stable-verdicts.md have the measurements behind the values.
const (
	// windowDuration is the least time between two reports. Each window yields one sample of every Signal.
	windowDuration = 100 * time.Millisecond
	// meanProbeInterval is the mean period of the timer. The period is random, so that a periodic pause cannot hide between two probes.
	meanProbeInterval = windowDuration / 5
	// historyWindowCount is the number of windows from which a node computes the Delays that it reports.
	historyWindowCount = 5
	// reportTimeout is the age at which a peer's report no longer counts.
	reportTimeout = 5 * windowDuration

	// slowEvidence is the time in abnormal windows, less that in normal ones, at which a node becomes slow. One window counts
	// for at most maxWindowEvidence, so two pauses of any length give no verdict.
	slowEvidence      = 6 * windowDuration
	maxWindowEvidence = 2 * windowDuration

	// minMatchTime is how long a node that has started or come back must be normal before it gets leaders.
	minMatchTime = 10 * windowDuration

	// A slow node returns after it has been normal for minHoldTime. That grows by holdFactor, up to maxHoldTime, each time that it
	// becomes slow again within flapWindow of its return: a node that lacks CPU can look normal without leaders and clients.
	minHoldTime = 90 * windowDuration
	holdFactor  = 4
	maxHoldTime = holdFactor * holdFactor * holdFactor * minHoldTime
	flapWindow  = 12 * minHoldTime
	// If the delays recur during the hold, the fault is intermittent, and the hold becomes at least gapFactor times that normal interval.
	gapFactor = 4

	// A node is needed while its peers use more than maxSparePercent of their CPU time, since its leaders and clients would add a
	// quarter, or more than maxCoveringPercent with those. It stays so for neededHoldTime, because its return lowers their load.
	maxSparePercent, maxCoveringPercent = 60, 75
	neededHoldTime                      = holdFactor * minHoldTime
	// A needed node is slow only with severeFactor times the minExcess of a signal.
	severeFactor = 4

	// baselineDriftDivisor divides the elapsed time to give the rise of a link's baseline. A lasting change of a route by 50 ms
	// thus becomes the new distance within 9 minutes.
	baselineDriftDivisor = 10_000
)

// A delay is abnormal if it is above outlierFactors times that of a peer, and exceeds it by minExcess. SyncTime and StealTime are
// averages, so they vary less than the others. ApplyDelay varies most, because followers apply in batches.
var outlierFactors = [SignalCount]time.Duration{SchedulingDelay: 4, SyncTime: 3, ApplyDelay: 4, RoundTripDelay: 4, StealTime: 3}

var minExcess = Delays{
	SchedulingDelay: windowDuration / 10, SyncTime: windowDuration * 3 / 20, ApplyDelay: windowDuration / 2, RoundTripDelay: windowDuration / 5,
	StealTime: windowDuration / 5,
}
